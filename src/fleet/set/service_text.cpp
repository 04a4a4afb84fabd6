#include "fleet/set/service_text.hpp"

#include <fmt/ranges.h>

#include <charconv>
#include <set>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/policy.hpp"

namespace hover {
namespace {

constexpr uint16_t whole_split = 100;

std::string split_text(const std::vector<PoolShare>& split) {
  if (split.size() == 1) return split.front().pool;
  std::vector<std::string> shares;
  shares.reserve(split.size());
  for (const auto& [pool, parts] : split) shares.push_back(fmt::format("{}={}", pool, parts));
  return fmt::to_string(fmt::join(shares, " "));
}

// Takes away the leading characters that are among `these`.
void skip(std::string_view& text, std::string_view these) {
  text.remove_prefix(std::min(text.find_first_not_of(these), text.size()));
}

// Takes away and returns what comes before the next separator.
std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find_first_of(" \t,=%"));
  text.remove_prefix(word.size());
  skip(text, " \t,%");
  return word;
}

}  // namespace

const char* to_string(ServiceStage stage) {
  constexpr std::array names = {"open", "draining", "closing", "gone"};
  return names.at(static_cast<size_t>(stage));
}

std::string ports_text(const ServiceEntry& service) {
  std::vector<ServicePort> ports;
  for (const ServiceListener& listener : service.listeners) {
    if (listener.is_open) ports.push_back(listener.service_port());
  }
  return fmt::to_string(fmt::join(ports, " "));
}

std::string pools_text(const ServiceEntry& service) {
  std::set<std::string> splits;
  std::vector<std::string> by_port;
  for (const ServiceListener& listener : service.listeners) {
    if (!listener.is_open && service.stage == ServiceStage::open) continue;
    by_port.push_back(fmt::format("{}: {}", listener.service_port(), *splits.insert(split_text(listener.split)).first));
  }
  return splits.size() == 1 ? *splits.begin() : fmt::to_string(fmt::join(by_port, " / "));
}

std::string checked_name(const std::string& name) {
  if (name.empty() || !is_zone_name(name)) {
    throw Error("must be 1 to {} letters, digits, dots, hyphens and underscores", max_name);
  }
  return name;
}

std::vector<PoolShare> checked_split(std::vector<PoolShare> split) {
  if (split.size() > ServiceListener::max_pools) throw Error("{} pools at most", ServiceListener::max_pools);
  unsigned total = 0;
  for (const auto& [pool, parts] : split) {
    if (pool.empty() || !is_zone_name(pool)) throw Error("a pool needs a name, which {}", zone_rule);
    if (std::ranges::count(split, pool, &PoolShare::pool) > 1) throw Error("{} is listed twice; keep one", pool);
    total += parts;
  }
  if (total != whole_split) throw Error("the percentages add up to {}, and must make 100", total);
  std::ranges::sort(split, {}, &PoolShare::pool);
  return split;
}

std::vector<PoolShare> parse_split(const std::string& text) {
  std::vector<PoolShare> split;
  std::string_view rest = text;
  for (skip(rest, " \t"); !rest.empty() && split.size() <= ServiceListener::max_pools;) {
    PoolShare& share = split.emplace_back(std::string(take_word(rest)), whole_split);
    if (!rest.starts_with('=')) continue;
    skip(rest, "= \t");
    const std::string_view number = take_word(rest);
    const auto [end, error] = std::from_chars(number.begin(), number.end(), share.parts);
    if (error != std::errc{} || end != number.end()) throw Error("give whole percentages, such as stable=95 canary=5");
  }
  return checked_split(std::move(split));
}

}  // namespace hover
