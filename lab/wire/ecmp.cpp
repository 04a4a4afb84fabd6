#include "lab/wire/ecmp.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "fleet/base/text.hpp"
#include "packet/hash.hpp"

namespace hover::lab {
namespace {

std::filesystem::path ecmp_file(const Folder& folder, int router) {
  return folder.root / fmt::format("ecmp-{}", router);
}

}  // namespace

uint32_t EcmpGroup::pick(FlowId flow) const {
  if (members.empty()) return 0;
  const uint64_t hash = remix(remix(seed) ^ flow);
  if (kind == Ecmp::modulo) return members[hash % members.size()];
  // Rendezvous hashing moves only the flows of the member that came or went, and needs no history.
  return std::ranges::max(members, {}, [hash](uint32_t member) { return remix(hash ^ member); });
}

Neighbours::Neighbours(Duration hello_interval) : hello_interval_(hello_interval) {}

void Neighbours::heard(uint32_t balancer, bool ready) {
  Silence& silence = neighbours_[balancer].since_ready_greeting;
  if (ready) return silence.end();
  silence = {};
}

// RFC 5880, section 6.8.6, for a far end that is never the first to speak.
void Neighbours::heard(uint32_t balancer, const bfd::Control& answer) {
  if (!neighbours_.contains(balancer)) return;
  Neighbour& neighbour = neighbours_[balancer];
  neighbour.since_answer.end();
  neighbour.discriminator = answer.sender;
  if (answer.state <= bfd::State::down) neighbour.state = bfd::State::down;
  if (answer.state == bfd::State::init) neighbour.state = bfd::State::up;
}

std::vector<std::pair<uint32_t, bfd::Control>> Neighbours::tick(Instant now) {
  // A longer gap between ticks means that the router itself was not running, and perhaps the balancers neither.
  const Duration longest_tick = std::min<Duration>(50ms, hello_interval_ / 2);
  const Duration passed = std::min(now - std::exchange(last_tick_, now), longest_tick);
  const bool due = now >= next_hellos_;
  // The standard takes up to a quarter off each interval, so that the third hello is answered in time.
  if (due) next_hellos_ = now + hello_interval_ * 7 / 8;

  std::vector<std::pair<uint32_t, bfd::Control>> hellos;
  for (auto& [address, neighbour] : neighbours_) {
    neighbour.since_ready_greeting.add(passed);
    neighbour.since_answer.add(passed);
    if (neighbour.since_answer.length > multiplier * hello_interval_) neighbour.state = bfd::State::down;
    if (!due) continue;
    const auto interval_us = static_cast<uint32_t>(hello_interval_ / 1us);
    hellos.push_back({address,
                      {.state = neighbour.state,
                       .multiplier = multiplier,
                       .sender = address,
                       .receiver = neighbour.discriminator,
                       .sends_every_us = interval_us,
                       .accepts_every_us = interval_us}});
  }
  return hellos;
}

std::vector<uint32_t> Neighbours::members() const {
  std::vector<uint32_t> addresses;
  for (const auto& [address, neighbour] : neighbours_) {
    const bool speaks_bfd = neighbour.since_answer.length <= multiplier * hello_interval_ + 1s;
    const bool greeted = neighbour.since_ready_greeting.length <= greeting_hold_time;
    if (speaks_bfd ? neighbour.state == bfd::State::up : greeted) addresses.push_back(address);
  }
  return addresses;
}

void write_ecmp(const Folder& folder, int router, const std::vector<uint32_t>& members) {
  const auto path = ecmp_file(folder, router);
  const auto draft = std::filesystem::path(path) += ".new";
  {
    std::ofstream file(draft);
    for (const uint32_t member : members) file << ipv4_text(member) << '\n';
  }
  std::filesystem::rename(draft, path);
}

std::vector<uint32_t> read_ecmp(const Folder& folder, int router) {
  std::vector<uint32_t> members;
  std::ifstream file(ecmp_file(folder, router));
  for (std::string line; std::getline(file, line);) members.push_back(parse_ipv4(line).value().value);
  return members;
}

}  // namespace hover::lab
