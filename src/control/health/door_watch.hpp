#pragma once

#include <span>

#include "control/view.hpp"

namespace hover {

// What one gate's checkups say of its doors.
//
// Backends need not all serve the same ports, so a door with no listener is a fault only if it has lately been served.
class DoorWatch {
 public:
  // After this, a door is taken to have been moved to other backends on purpose.
  static constexpr Duration expected_for = 1h;

  // The answer to a poll. `doors` are those that the gate is known to have checked.
  void hear(const Checkup& checkup, std::span<const Door> doors, Instant now);
  // Time spent out of service does not count, so that a deploy must bring back every door.
  void forget_moved_doors(Instant in_service_since, Instant now);

  [[nodiscard]] std::vector<Door> served() const;
  void recall(std::span<const Door> served, Instant at);
  // What the other controllers should be told, if anything.
  [[nodiscard]] std::vector<ServedDoors::Entry> take_news(Instant now);
  void hear(std::span<const ServedDoors::Entry> served, Instant now);
  // Forgets all but the doors that were served.
  void start_over() { checkup_ = {}; }

  [[nodiscard]] const std::string& release() const { return checkup_.release; }
  [[nodiscard]] const std::vector<Ailment>& ailments() const { return checkup_.ailments; }
  [[nodiscard]] bool has_fault() const;

 private:
  struct Served {
    Door door;
    Instant at;
  };

  Checkup checkup_;
  std::vector<Served> served_;  // Those that were seen last come last.
  bool has_new_door_ = false;
};

[[nodiscard]] bool ails(std::span<const Ailment> ailments, Door door);
[[nodiscard]] const char* to_string(GateHealth health);
// Such as "IPv4 port 443, IPv6 port 443: no server listens".
[[nodiscard]] std::string describe(std::span<const Ailment> ailments);
[[nodiscard]] std::string to_string(Door door);

}  // namespace hover
