#include "cli/doctor/scrape.hpp"

#include <atomic>
#include <boost/algorithm/string.hpp>
#include <thread>

#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/http/http.hpp"

namespace hover {
namespace {

constexpr Duration peer_patience = 700ms;
constexpr size_t most_at_once = 256;

}  // namespace

std::optional<std::string> scrape(Ipv4 node) {
  try {
    return HttpClient(to_string(node), metrics_port).send({.path = "/metrics"}, peer_patience).body;
  } catch (const HttpFailure&) {
    return std::nullopt;
  }
}

bool shows_key(const std::string& metrics, std::string_view use, std::string_view key) {
  return boost::contains(metrics, fmt::format(R"(use="{}",fingerprint="{}")", use, key));
}

std::vector<std::optional<std::string>> scrape_each(std::span<const Ipv4> nodes) {
  std::vector<std::optional<std::string>> answers(nodes.size());
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> askers(std::min(nodes.size(), most_at_once));
  for (std::jthread& asker : askers) {
    asker = std::jthread([&] {
      for (size_t turn = next++; turn < nodes.size(); turn = next++) answers[turn] = scrape(nodes[turn]);
    });
  }
  askers.clear();
  return answers;
}

bool runs_on(const std::string& metrics, const NodeKeys& keys) {
  std::vector<std::string> accepted;
  boost::find_all(accepted, metrics, R"(use="accepts")");
  const auto accepts = [&](const ControlKey& key) { return shows_key(metrics, "accepts", fingerprint(key)); };
  return shows_key(metrics, "signs", fingerprint(keys.control.front())) && accepted.size() == keys.control.size() &&
         std::ranges::all_of(keys.control, accepts);
}

}  // namespace hover
