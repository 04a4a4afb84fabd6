// The times on which two roles must agree, and how they depend on each other. A time that matters to only one part of
// one node stands beside its code.
#pragma once

#include "fleet/base/time.hpp"

namespace hover::times {

// ---- Greetings and reports ----

inline constexpr Duration router_greeting_interval = 100ms;  // A balancer greets the controllers with the routers.
inline constexpr Duration peer_greeting_interval = 250ms;    // Between balancers, and between controllers.
inline constexpr Duration peer_greeting_overdue = 400ms;     // A router gives a balancer up at about this time.
inline constexpr Duration peer_greeting_life = 800ms;
inline constexpr Duration controller_settling = 1500ms;  // One that has started waits so long to hear the balancers.
inline constexpr Duration node_down_after = 2s;          // At a controller.
inline constexpr Duration balancer_report_interval = 1s;
inline constexpr Duration reach_life = 5s;  // Of a balancer's report on the gates that it reaches.

static_assert(peer_greeting_interval < peer_greeting_overdue && peer_greeting_overdue < peer_greeting_life);
static_assert(peer_greeting_life > 3 * peer_greeting_interval, "two lost greetings do not make a peer look dead");
static_assert(controller_settling > 10 * router_greeting_interval, "a store is not judged before the fleet is heard");
static_assert(node_down_after > peer_greeting_life, "a balancer's peers miss it before the controllers do");
static_assert(reach_life > 3 * balancer_report_interval);

// ---- Polls ----

// Between one balancer's polls of a healthy gate. That is how long a cut between the two can go unnoticed.
inline constexpr Duration longest_poll_round = 3200ms;
inline constexpr Duration longest_controller_round = 2s;  // Each controller polls every gate in this time.
inline constexpr Duration gate_forsaken_after = 5s;    // Nobody has polled it, so it asks whether it has left the set.
inline constexpr Duration gate_unwatched_after = 10s;  // No controller has.
inline constexpr Duration gate_outdated_after = 4s;    // It has not taken the set that concerns it.
inline constexpr Duration dead_gate_noticed_after = 15s;  // By the balancers of any fleet.
inline constexpr Duration connection_bound_life = 5s;     // Of the bound in a controller's poll.

static_assert(gate_forsaken_after > longest_poll_round && gate_forsaken_after > longest_controller_round);
static_assert(gate_unwatched_after > 4 * longest_controller_round);
static_assert(gate_outdated_after >= 2 * longest_controller_round, "a gate fetches the set after a poll");
static_assert(dead_gate_noticed_after > 4 * longest_poll_round);
static_assert(connection_bound_life > 2 * longest_controller_round, "one lost poll does not lift a bound");

// ---- Ending connections ----

// A quorum's permit to reset connections. It counts from when the gate asked, on the gate's own clock.
inline constexpr Duration permit_life = 3s;
// A drain counts as called off only after this. The margin is for a slow clock, and for resets that are just leaving.
inline constexpr Duration permit_lapse = permit_life + 50ms;
// Gates and balancers remember a lost connection for so long, so that its client is told when it next speaks.
inline constexpr Duration time_to_tell_client = 1h;
// A crashed backend's id is not given again sooner. TCP retransmits for less, and by default its keepalives fail
// sooner.
inline constexpr Duration id_rest = 3h;

static_assert(permit_lapse > permit_life + permit_life / 1000, "NTP slews a clock by at most 0.05%");
static_assert(id_rest > time_to_tell_client, "a client that can still be told must not reach a new holder of its id");

}  // namespace hover::times
