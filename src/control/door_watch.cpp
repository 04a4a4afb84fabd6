#include "control/door_watch.hpp"

#include <fmt/ranges.h>

#include <map>

namespace hover {
namespace {

constexpr uint32_t well_after_answers = 3;  // One lost checkup cures nothing.

}  // namespace

void DoorWatch::hear(const Checkup& checkup) {
  if (checkup.serial > checkup_.serial) checkup_ = checkup;
}

void DoorWatch::hear_answer(uint32_t serial, std::span<const Door> doors, Instant now) {
  if (serial != checkup_.serial) {
    if (++answers_without_ >= well_after_answers) checkup_.ailments.clear();
    return;
  }
  answers_without_ = 0;
  for (const Door door : doors) {
    if (ails(checkup_.ailments, door)) continue;
    std::erase_if(served_, [&](const Served& served) { return served.door == door; });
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

std::string to_string(Door door) { return fmt::format("IPv{} port {}", door.ipv6 ? 6 : 4, door.port); }

}  // namespace hover
