#include "cli/backend_wait.hpp"

#include <fmt/ranges.h>

#include <iostream>
#include <thread>

#include "cli/api_command.hpp"
#include "cli/views/json_text.hpp"
#include "cli/views/text_table.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr Duration poll_interval = 250ms;
constexpr Duration report_interval = 1s;
constexpr Duration longest_confirmation = 15s;
constexpr size_t most_in_query = 100;

// What the backends that have not finished still hold.
struct Remainder {
  size_t backends = 0;
  size_t silent = 0;
  std::vector<std::string> stuck;  // Their gates answer, but have not confirmed the drain.
  uint64_t connections = 0;
  uint64_t handshakes = 0;
  std::set<std::string> unconfirmed;
  std::set<std::string> confirmed;
  std::optional<uint64_t> deadline_s;

  [[nodiscard]] std::string text() const {
    std::string line =
        fmt::format("Connections left: {}, on {} backend{}", connections, backends, backends == 1 ? "" : "s");
    if (silent > 0) line += fmt::format(" ({} not answering)", silent);
    if (handshakes > 0) line += fmt::format("; unanswered handshakes, which may be real phones': {}", handshakes);
    if (!unconfirmed.empty()) line += fmt::format("; gates yet to confirm the drain: {}", unconfirmed.size());
    if (deadline_s) line += *deadline_s > 0 ? fmt::format("; deadline in {} s", *deadline_s) : "; past the deadline";
    return line;
  }
};

Remainder remainder_of(const json::object& listing, const std::set<std::string>& wanted) {
  Remainder left;
  for (const json::value& backend : listing.at("backends").as_array()) {
    const std::string address(backend.at("address").as_string());
    if (!wanted.contains(address)) continue;
    if (backend.at("state") == "active") throw Error("{} has been made active again; see `hover log`", address);
    (backend.at("drain_left_s").is_null() ? left.unconfirmed : left.confirmed).insert(address);
    if (backend.at("state") == "draining" && backend.at("drained") == true) continue;
    ++left.backends;
    if (backend.at("health") == "silent") {
      ++left.silent;
    } else if (backend.at("drain_left_s").is_null()) {
      left.stuck.push_back(address);
    }
    if (const auto& held = backend.at("connections"); !held.is_null()) left.connections += held.to_number<uint64_t>();
    if (const auto& held = backend.at("handshakes"); !held.is_null()) left.handshakes += held.to_number<uint64_t>();
    if (const auto& seconds = backend.at("drain_left_s"); !seconds.is_null()) {
      left.deadline_s = std::max(left.deadline_s.value_or(0), seconds.to_number<uint64_t>());
    }
  }
  return left;
}

// Nothing while the control plane has no quorum: an old listing may not show the drain at all.
std::optional<json::object> list(ApiClient& api, const std::set<std::string>& backends) {
  std::map<std::string, std::string> query;
  if (backends.size() <= most_in_query) query["address"] = fmt::to_string(fmt::join(backends, ","));
  std::optional<json::object> listing = api.get_if_current("/v1/backends", query);
  const auto is_unheard = [&](const json::value& backend) {
    return backend.at("health") == "silent" && backends.contains(std::string(backend.at("address").as_string()));
  };
  if (listing && std::ranges::any_of(listing->at("backends").as_array(), is_unheard)) api.prefer_next_controller();
  return listing;
}

std::optional<Remainder> ask(ApiClient& api, const std::set<std::string>& backends) {
  const auto listing = list(api, backends);
  if (!listing) return std::nullopt;
  return remainder_of(*listing, backends);
}

// The backends that do not serve, each with the reason.
std::vector<std::string> not_serving(const json::object& listing, std::set<std::string> wanted) {
  std::vector<std::string> reasons;
  for (const json::value& entry : listing.at("backends").as_array()) {
    const json::object& backend = entry.as_object();
    const std::string address(backend.at("address").as_string());
    if (wanted.erase(address) == 0) continue;
    if (backend.at("state") != "active") throw Error("{} has been taken out again; see `hover log`", address);
    if (backend.at("serving") == true) continue;
    if (field(entry, "spare") == true) {
      throw Error(
          "--wait: no service names the pool of {}, so its server cannot be tried. The change stands. Add the service, "
          "or give the pool 0% of one, and run this again",
          address);
    }
    std::string_view why = "it has yet to take connections for 3 s without a fault, in reach of a balancer";
    if (backend.at("health") == "silent") why = "its gate does not answer";
    if (backend.at("health") == "not-listening") why = "no server listens";
    if (backend.at("health") != "up" && backend.at("why").is_string()) why = backend.at("why").get_string();
    reasons.push_back(fmt::format("{} ({})", address, why));
  }
  if (!wanted.empty()) throw Error("{} has been removed again; see `hover log`", *wanted.begin());
  return reasons;
}

}  // namespace

void check_in_force(const json::object& outcome) {
  const json::value& behind = outcome.at("balancers_behind");
  if (behind.as_array().empty()) return;
  const auto names = [](const json::value& list) { return some_of(json::value_to<std::vector<std::string>>(list)); };
  const Error doubt(
      "the change stands, but {} may still take new connections: neither its gate nor the balancer {} has confirmed "
      "it. Run this again once one of them answers",
      names(outcome.at("unconfirmed")), names(behind));
  throw PartlyDone(doubt, outcome);
}

void strike_confirmed(ApiClient& api, const std::set<std::string>& unconfirmed, json::object& outcome) {
  if (outcome.at("balancers_behind").as_array().empty()) return;
  const auto strike = [&](const char* list, const auto& is_done) {
    json::array& names = outcome.at(list).as_array();
    names.erase(std::remove_if(names.begin(), names.end(), is_done), names.end());
  };
  const auto counter = [](const json::value& of) { return of.at("version").at("counter").to_number<uint64_t>(); };
  const json::value balancers = api.get_if_current("/v1/status", {{"backends", "false"}})
                                    .value_or(json::object{{"balancers", json::array()}})
                                    .at("balancers");
  strike("unconfirmed", [&](const json::value& gate) { return !unconfirmed.contains(std::string(gate.as_string())); });
  strike("balancers_behind", [&](const json::value& address) {
    return outcome.at("unconfirmed").as_array().empty() ||
           std::ranges::any_of(balancers.as_array(), [&](const json::value& balancer) {
             return balancer.at("address") == address && !balancer.at("version").is_null() &&
                    counter(balancer) >= counter(outcome);
           });
  });
}

void wait_until_serving(ApiClient& api, const std::set<std::string>& backends, Duration timeout) {
  const Instant deadline = now() + timeout;
  for (Instant next_report = now() + report_interval;; std::this_thread::sleep_for(poll_interval)) {
    const auto listing = list(api, backends);
    const auto left = listing ? not_serving(*listing, backends) : std::vector<std::string>{"the control plane"};
    if (left.empty()) return;
    if (now() > deadline)
      throw Error("still waiting after {} s for {}. The change stands", timeout / 1s, some_of(left));
    if (now() < next_report) continue;
    std::cerr << printable("Waiting for " + some_of(left)) << '\n';
    next_report = now() + report_interval;
  }
}

std::set<std::string> wait_until_empty(ApiClient& api, const std::set<std::string>& backends) {
  std::set<std::string> unconfirmed = backends;
  Instant heard = now();
  Instant moved = now();
  Instant next_report = now();
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const std::optional<Remainder> left = ask(api, backends);
    if (left) std::erase_if(unconfirmed, [&](const std::string& address) { return left->confirmed.contains(address); });
    if (left && left->backends == 0) break;
    if (left && left->silent < left->backends) heard = now();
    if (!left || left->stuck.empty() || left->stuck.size() + left->silent < left->backends) moved = now();
    if (left && now() - moved > longest_confirmation) {
      throw Error(
          "the gate of {} answers, but has not confirmed the drain in {} s. It does so once that is on its disk, which "
          "may be full or faulty; see its log. The change stands",
          some_of(left->stuck), longest_confirmation / 1s);
    }
    if (now() - heard > longest_silence) {
      throw Error("{} not answered for {} s, so what is left is unknown. The change stands; see `hover status`",
                  left ? "the remaining gates have" : "the control plane has", longest_silence / 1s);
    }
    if (now() >= next_report) {
      std::cerr << (left ? left->text() : "Waiting for the control plane") << '\n';
      next_report = now() + report_interval;
    }
  }
  std::cerr << "Connections left: 0\n";
  return unconfirmed;
}

}  // namespace hover
