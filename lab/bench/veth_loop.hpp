#pragma once

#include <span>

#include "lab/bench/contender.hpp"

namespace hover::lab {

// How often a packet crosses the veth for each time that it is balanced.
enum class Crossings : uint8_t {
  two,  // Out to a reflector at the far end, and back.
  one,  // Each end checks the frame and then balances it: one receive and one transmit, as on a network card.
};

// Forwards over a veth pair for each of `cpus`, in a network namespace of its own, and returns the packets a second on
// all of them together. A core does all of its pair's work, the far end's too. Throws Error if a packet goes astray.
[[nodiscard]] double forward_over_veth(Contender& contender, const Workload& workload, std::span<const unsigned> cpus,
                                       Crossings crossings, Duration time);

}  // namespace hover::lab
