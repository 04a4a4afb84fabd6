#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "fleet/base/time.hpp"
#include "lab/check/records.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/scenario/scenario.hpp"
#include "packet/balancer/paths/bfd.hpp"

namespace hover::lab {

// How a router spreads flows over balancers. Routers with equal groups choose alike.
struct EcmpGroup {
  Ecmp kind = Ecmp::modulo;
  uint64_t seed = 0;
  std::vector<uint32_t> members;  // Sorted.

  // The balancer's address, or 0 if there is none.
  [[nodiscard]] uint32_t pick(FlowId flow) const;

  friend bool operator==(const EcmpGroup&, const EcmpGroup&) = default;
};

// Which balancers want traffic. Each that has greeted is sent BFD hellos, and is dropped when it misses three. One that
// has lately answered none, as the rivals and release 0.3 never do, is judged by its greetings instead.
// In each round, pass on every greeting and answer that is waiting, and then call tick().
class Neighbours {
 public:
  static constexpr Duration greeting_hold_time = 300ms;

  explicit Neighbours(Duration hello_interval);

  void heard(uint32_t balancer, bool ready);
  void heard(uint32_t balancer, const bfd::Control& answer);

  // Returns the hellos that are due, by balancer.
  std::vector<std::pair<uint32_t, bfd::Control>> tick(Instant now);

  [[nodiscard]] std::vector<uint32_t> members() const;

 private:
  static constexpr int multiplier = 3;
  static constexpr Duration for_ever = 24h;

  struct Silence {
    Duration length = for_ever;
    bool just_broken = false;

    void end() { *this = {{}, true}; }
    void add(Duration passed) { length += std::exchange(just_broken, false) ? Duration{} : passed; }
  };

  struct Neighbour {
    Silence since_ready_greeting;
    Silence since_answer;
    bfd::State state = bfd::State::down;
    uint32_t discriminator = 0;
  };

  Duration hello_interval_;
  std::map<uint32_t, Neighbour> neighbours_;
  Instant last_tick_{};
  Instant next_hellos_{};
};

// Each router keeps a file with its members, so that the lab can wait for a fleet to serve.
void write_ecmp(const Folder& folder, int router, const std::vector<uint32_t>& members);
[[nodiscard]] std::vector<uint32_t> read_ecmp(const Folder& folder, int router);

}  // namespace hover::lab
