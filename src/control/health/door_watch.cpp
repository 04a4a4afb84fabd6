#include "control/health/door_watch.hpp"

#include <fmt/ranges.h>

#include <map>
#include <utility>

#include "fleet/base/text.hpp"

namespace hover {

void DoorWatch::hear(const Checkup& checkup, std::span<const Door> doors, Instant now) {
  checkup_ = checkup;
  for (const Door door : doors) {
    if (ails(checkup_.ailments, door)) continue;
    if (std::erase_if(served_, [&](const Served& served) { return served.door == door; }) == 0) has_new_door_ = true;
    served_.push_back({door, now});
  }
}

void DoorWatch::forget_moved_doors(Instant in_service_since, Instant now) {
  std::erase_if(served_,
                [&](const Served& served) { return now - std::max(served.at, in_service_since) > expected_for; });
}

std::vector<Door> DoorWatch::served() const {
  std::vector<Door> doors(served_.size());
  std::ranges::transform(served_, doors.begin(), &Served::door);
  return doors;
}

void DoorWatch::recall(std::span<const Door> served, Instant at) {
  for (const Door door : served) served_.push_back({door, at});
}

std::vector<ServedDoors::Entry> DoorWatch::take_news(Instant now) {
  std::vector<ServedDoors::Entry> doors;
  if (!std::exchange(has_new_door_, false) && !has_fault()) return doors;
  size_t most = ServedDoors::max_doors;
  for (const auto& [door, at] : served_) most = door.protocol == Protocol::tcp ? most : ServedDoors::max_doors_with_udp;
  for (const auto& [door, at] : std::span(served_).last(std::min(served_.size(), most))) {
    doors.push_back({door, static_cast<uint32_t>((now - at) / 1s)});
  }
  return doors;
}

// A door that is known keeps its time, so controllers cannot keep one another from forgetting it.
void DoorWatch::hear(std::span<const ServedDoors::Entry> served, Instant now) {
  for (const auto& [door, served_s_ago] : served) {
    if (std::ranges::count(served_, door, &Served::door) == 0) served_.push_back({door, now - served_s_ago * 1s - 1s});
  }
}

bool DoorWatch::has_fault() const {
  return std::ranges::any_of(checkup_.ailments, [&](const Ailment& ailment) {
    return ailment.ill != Ill::no_listener || std::ranges::count(served_, ailment.door, &Served::door) > 0;
  });
}

bool ails(std::span<const Ailment> ailments, Door door) {
  return std::ranges::count(ailments, door, &Ailment::door) > 0;
}

const char* to_string(GateHealth health) {
  constexpr std::array names = {"unknown", "up", "not-listening", "silent", "ailing"};
  return names.at(static_cast<size_t>(health));
}

std::string describe(std::span<const Ailment> ailments) {
  std::map<Ill, std::vector<std::string>> doors;
  for (const Ailment& ailment : ailments) doors[ailment.ill].push_back(to_string(ailment.door));
  std::vector<std::string> parts;
  parts.reserve(doors.size());
  for (const auto& [ill, names] : doors) parts.push_back(fmt::format("{}: {}", fmt::join(names, ", "), explain(ill)));
  return fmt::to_string(fmt::join(parts, ". "));
}

std::string to_string(Door door) { return fmt::format("IPv{} port {}", door.ipv6 ? 6 : 4, door.service_port()); }

}  // namespace hover
