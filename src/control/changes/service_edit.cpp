#include "control/changes/service_edit.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "control/changes/guards.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/service_text.hpp"

namespace hover {
namespace {

// The log keeps each description, so one change must not make it much longer.
constexpr size_t max_described = 20;

bool lists(const std::vector<ServicePort>& ports, ServicePort port) { return std::ranges::count(ports, port) > 0; }

class ServiceRows {
 public:
  ServiceRows(const SignedSet& before, const Change& change, const Date& date, uint64_t serial)
      : before_(before), records_(before.copy->records), change_(change), date_(date), serial_(serial) {}

  std::vector<Row> make(const std::vector<ServiceEdit>& edits) && {
    for (const ServiceEdit& edit : edits) {
      if (change_.op == Op::add_service || change_.op == Op::apply) define(edit);
      if (change_.op == Op::split) split(edit);
      if (change_.op == Op::remove_service) remove(edit.name);
      if (change_.op == Op::close_service) advance(edit);
    }
    if (change_.op == Op::apply && !change_.pool) remove_unlisted(edits);
    return std::move(rows_);
  }

 private:
  [[nodiscard]] ServiceSettings existing(const std::string& name) const {
    if (auto settings = settings_of(records_, name)) return std::move(*settings);
    throw Refusal(Ruling::unknown_backend, Error("service: there is none named {}; see `hover service list`", name));
  }

  // A list, or a request for a new service, gives every address. Whatever else is left out stays as it is.
  void define(const ServiceEdit& edit) {
    const std::optional<ServiceEntry> entry = entry_of(records_, edit.name);
    const ServiceSettings old = entry ? existing(edit.name) : ServiceSettings{};
    const bool says_all = !entry || change_.op == Op::apply;
    SettingsEdit settings{.ipv4 = says_all ? edit.ipv4.value_or(Address{}) : edit.ipv4,
                          .ipv6 = says_all ? edit.ipv6.value_or(Address{}) : edit.ipv6,
                          .add_ports = edit.ports};
    const auto is_left_out = [&](ServicePort port) { return !edit.ports.empty() && !lists(edit.ports, port); };
    std::ranges::copy_if(old.ports, std::back_inserter(settings.remove_ports), is_left_out);
    const ServiceSettings wanted = edited_service(edit.name, old, settings);

    ServiceRecord service{.exists = {true, date_}, .removal = {{}, date_}};
    if (settings.ipv4) service.ipv4 = {wanted.ipv4, date_};
    if (settings.ipv6) service.ipv6 = {wanted.ipv6, date_};
    if (!edit.ports.empty()) service.listed = {true, date_};
    rows_.push_back(service_key(edit.name).row(service));
    std::ranges::move(port_rows(edit.name, old, wanted, settings, date_), std::back_inserter(rows_));
    if (!entry) forget_other_ports(edit.name, wanted.ports);
    if (change_.force) take_dropped_ports(edit.name, wanted);

    for (const ServicePort port : wanted.ports) {
      if (!entry || !edit.split.empty()) {
        set_split(edit.name, port, edit.split);
      } else if (!lists(old.ports, port) && !entry->listeners.empty()) {
        set_split(edit.name, port, entry->listeners.front().split);
      }
    }
  }

  [[nodiscard]] ServiceSettings edited_service(const std::string& name, const ServiceSettings& old,
                                               const SettingsEdit& edit) const {
    try {
      return edited(old, edit, change_.force);
    } catch (const Error& error) {
      throw Error("service {}: {}", name, error.what());
    }
  }

  // Another service at one of its addresses has dropped them, and would carry their connections for ever.
  void take_dropped_ports(const std::string& name, const ServiceSettings& wanted) {
    for (const ServiceEntry& other : *before_.services) {
      const bool shares_address =
          (other.ipv4 && other.ipv4 == wanted.ipv4) || (other.ipv6 && other.ipv6 == wanted.ipv6);
      if (other.name == name || other.stage != ServiceStage::open || !shares_address) continue;
      for (const ServiceListener& listener : other.listeners) {
        const ServicePort port = listener.service_port();
        const bool is_wanted = std::ranges::count(wanted.ports, port.on_the_wire(), &ServicePort::on_the_wire) != 0;
        if (listener.is_open || !is_wanted || is_given(other.name, port)) continue;
        rows_.push_back(listener_key(other.name, port).row({.state = {Listening::forgotten, date_}}));
      }
    }
  }

  [[nodiscard]] bool is_given(const std::string& name, ServicePort port) const {
    return std::ranges::any_of(*change_.services,
                               [&](const ServiceEdit& edit) { return edit.name == name && lists(edit.ports, port); });
  }

  // An earlier service of the same name may have left these.
  void forget_other_ports(const std::string& name, const std::vector<ServicePort>& kept) {
    for (const Row& row : records_.rows(keys_of(service_document(name), RecordKind::listener))) {
      if (lists(kept, listener_in(row.key))) continue;
      rows_.push_back(RecordKey<ListenerRecord>{row.key}.row({.state = {Listening::forgotten, date_}}));
    }
  }

  void split(const ServiceEdit& edit) {
    const std::vector<ServicePort> open = existing(edit.name).ports;
    for (const ServicePort port : edit.ports.empty() ? open : edit.ports) {
      if (!lists(open, port)) throw Error("ports: {} has only {}", edit.name, fmt::join(open, ", "));
      set_split(edit.name, port, edit.split);
    }
  }

  void set_split(const std::string& name, ServicePort port, const std::vector<PoolShare>& split) {
    rows_.push_back(listener_key(name, port).row({.split = {split, date_}}));
  }

  // A removal that is asked for again keeps its deadline and its progress, unless it was held or has a new deadline.
  void remove(const std::string& name) {
    if (name == default_name) throw Error("service: the default one holds the fleet's settings, and cannot be removed");
    const ServiceRecord old = service_key(name).in(records_);
    if (!old.exists.value) std::ignore = existing(name);
    const uint32_t usual_s = before_.service.value_or(ServiceSettings{}).drain_deadline_s;
    DrainOrder order{serial_, change_.deadline_s.value_or(usual_s)};
    const DrainOrder running = old.removal.value;
    const bool has_same_deadline = change_.deadline_s.value_or(running.deadline_s) == running.deadline_s;
    if (running.serial != 0 && !is_held(old) && has_same_deadline) order = running;
    const bool is_forced = change_.force && change_.op == Op::remove_service;
    if (is_forced) order.deadline_s = 0;  // So that any deadline is a new one.
    const bool starts_afresh = !has_same_deadline && stage_of(old) != ServiceStage::gone;
    const ServiceStage stage = std::max(starts_afresh ? ServiceStage::open : stage_of(old),
                                        is_forced ? ServiceStage::closing : ServiceStage::draining);
    rows_.push_back(service_key(name).row(reaching(stage, date_, {.removal = {order, date_}})));
  }

  void remove_unlisted(const std::vector<ServiceEdit>& edits) {
    absl::flat_hash_set<std::string_view> listed = {default_name};
    for (const ServiceEdit& edit : edits) listed.insert(edit.name);
    for (const ServiceEntry& service : *before_.services) {
      if (!listed.contains(service.name)) remove(service.name);
    }
  }

  // The finding takes the date of the removal itself, so it cannot hasten a later one that a lost history holds.
  void advance(const ServiceEdit& edit) {
    const ServiceRecord old = service_key(edit.name).in(records_);
    if (old.removal.value.serial != edit.removal || is_held(old)) return;
    rows_.push_back(service_key(edit.name).row(reaching(edit.stage, old.removal.date, {})));
  }

  static ServiceRecord reaching(ServiceStage stage, const Date& date, ServiceRecord record) {
    if (stage == ServiceStage::closing) record.closing = {true, date};
    if (stage == ServiceStage::gone) record.ended = {true, date};
    return record;
  }

  const SignedSet& before_;
  const Records& records_;
  const Change& change_;
  Date date_;
  uint64_t serial_;
  std::vector<Row> rows_;
};

std::vector<std::string> differences(const ServiceEntry& before, const ServiceEntry& after) {
  std::vector<std::string> parts;
  const auto compare = [&](std::string_view name, const auto& text_of) {
    const std::string old = text_of(before);
    const std::string now = text_of(after);
    if (old != now)
      parts.push_back(fmt::format("{} {} -> {}", name, old.empty() ? "none" : old, now.empty() ? "none" : now));
  };
  compare("state", [](const ServiceEntry& one) { return one.stage == ServiceStage::gone ? "" : to_string(one.stage); });
  if (after.stage != ServiceStage::open && after.stage != before.stage) return parts;
  if (after.name != default_name) {
    compare("ipv4", [](const ServiceEntry& one) { return one.ipv4 ? to_string(one.ipv4) : ""; });
    compare("ipv6", [](const ServiceEntry& one) { return one.ipv6 ? to_string(one.ipv6) : ""; });
    compare("ports", ports_text);
  }
  compare("pools", pools_text);
  return parts;
}

}  // namespace

std::vector<Row> service_rows(const SignedSet& before, const Change& change, const Date& date, uint64_t serial) {
  if (!change.services) return {};
  if (!before.services) throw Error("service: give the default one an address first, with `hover settings`");
  return ServiceRows(before, change, date, serial).make(*change.services);
}

std::vector<Row> port_rows(std::string_view service, const ServiceSettings& old, const ServiceSettings& wanted,
                           const SettingsEdit& edit, const Date& date) {
  std::vector<Row> rows;
  const auto put = [&](ServicePort port, const ListenerRecord& listener) {
    rows.push_back(listener_key(service, port).row(listener));
  };
  uint64_t rank = date.clock * Service::max_ports;
  for (const ServicePort port : wanted.ports) {
    if (lists(edit.add_ports, port)) put(port, {.state = {Listening::open, date}});
    if (!lists(old.ports, port)) put(port, {.rank = {rank++, date}});
  }
  for (const ServicePort port : edit.remove_ports) {
    put(port, {.state = {lists(wanted.removed_ports, port) ? Listening::closed : Listening::forgotten, date}});
  }
  for (const ServicePort port : old.removed_ports) {
    const bool has_lost_its_place = !lists(wanted.removed_ports, port) && !lists(wanted.ports, port);
    if (has_lost_its_place) put(port, {.state = {Listening::forgotten, date}});
  }
  return rows;
}

std::string describe_difference(const SharedServices& before, const SharedServices& after, bool in_full) {
  if (!before || !after || before == after) return "";
  const ServiceEntry absent{.stage = ServiceStage::gone};
  std::map<std::string_view, std::pair<const ServiceEntry*, const ServiceEntry*>> pairs;
  for (const ServiceEntry& one : *before) pairs[one.name] = {&one, &absent};
  for (const ServiceEntry& one : *after) pairs.try_emplace(one.name, &absent, &absent).first->second.second = &one;

  std::vector<std::string> lines;
  for (const auto& [name, pair] : pairs) {
    if (*pair.first == *pair.second) continue;
    const std::vector<std::string> parts = differences(*pair.first, *pair.second);
    if (!parts.empty()) lines.push_back(fmt::format("service {}: {}", name, fmt::join(parts, ", ")));
  }
  if (const size_t count = lines.size(); count > max_described && !in_full) {
    lines.resize(max_described);
    lines.push_back(fmt::format("and {} more services", count - max_described));
  }
  return fmt::to_string(fmt::join(lines, "; "));
}

}  // namespace hover
