// The passive half of BFD (RFC 5880, 5881, 5883), by which a balancer tells routers whether it can forward.
// Freestanding, so that XDP and the process give the same answers.
#pragma once

#include "packet/bytes.hpp"

namespace hover::bfd {

inline constexpr uint16_t one_hop_port = 3784;
inline constexpr uint16_t multihop_port = 4784;
inline constexpr uint16_t answering_port = 63784;  // In the standard's range, and above Linux's ephemeral ports.
inline constexpr uint8_t neighbours_ttl = 255;
inline constexpr uint32_t control_size = 24;
inline constexpr uint32_t balancers_discriminator = 0x686f7672;

enum class State : uint8_t { admin_down, down, init, up };

// A control packet without authentication.
struct Control {
  State state = State::down;
  bool poll = false;
  bool final = false;
  uint8_t multiplier = 0;
  uint32_t sender = 0;  // The discriminators.
  uint32_t receiver = 0;
  uint32_t sends_every_us = 0;
  uint32_t accepts_every_us = 0;
};

namespace detail {

inline constexpr uint8_t version = 1;
inline constexpr uint8_t poll_flag = 0x20, final_flag = 0x10, authenticated_flag = 0x04, multipoint_flag = 0x01;

HOVER_INLINE uint32_t larger(uint32_t one, uint32_t other) { return one > other ? one : other; }

}  // namespace detail

HOVER_INLINE State state_in(const uint8_t* at) { return static_cast<State>(at[1] >> 6); }

// The other end gives the session up after `multiplier` intervals without a packet.
struct Timing {
  uint32_t interval_us;
  uint32_t multiplier;
};
HOVER_INLINE Timing timing_in(const uint8_t* at) { return {load32(at + 12), at[2]}; }

// A client that speaks as its balancer dies tries again after about 3 s and 6.5 s, and then not until 13 s.
inline constexpr uint32_t longest_detection_us = 3'000'000;

// The router goes by our multiplier, not by its own (RFC 5880, 6.8.4). So a slow one gets a smaller one, though never
// so small that one lost packet would end the session.
HOVER_INLINE uint8_t multiplier_for(const Timing& routers) {
  const uint32_t most = detail::larger(longest_detection_us / detail::larger(routers.interval_us, 1), 2);
  return routers.multiplier < most ? routers.multiplier : most;
}

// Reads control_size bytes. Returns false for what section 6.8.6 of RFC 5880 discards.
[[nodiscard]] HOVER_INLINE bool read(const uint8_t* at, Control& control) {
  using namespace detail;
  control = {state_in(at),   (at[1] & poll_flag) != 0, (at[1] & final_flag) != 0, at[2],
             load32(at + 4), load32(at + 8),           load32(at + 12),           load32(at + 16)};
  return at[0] >> 5 == version && (at[1] & (authenticated_flag | multipoint_flag)) == 0 && control.multiplier != 0 &&
         at[3] == control_size && control.sender != 0 && (control.receiver != 0 || control.state <= State::down);
}

HOVER_INLINE void write(uint8_t* at, const Control& control) {
  using namespace detail;
  constexpr uint8_t path_down = 5;  // A diagnostic code.
  at[0] = version << 5 | (control.state == State::down ? path_down : 0);
  at[1] = static_cast<uint8_t>(control.state) << 6 | (control.poll ? poll_flag : 0) | (control.final ? final_flag : 0);
  at[2] = control.multiplier;
  at[3] = control_size;
  store32(at + 4, control.sender);
  store32(at + 8, control.receiver);
  store32(at + 12, control.sends_every_us);
  store32(at + 16, control.accepts_every_us);
  store32(at + 20, 0);
}

// "Administratively down" would be wrong for a balancer that is not ready: it asks the other end to keep its routes.
HOVER_INLINE State state_after(State theirs, bool ready) {
  if (!ready || theirs == State::admin_down) return State::down;
  return theirs == State::down ? State::init : State::up;
}

// Turns the hello of control_size bytes at `at` into its answer. Returns false, and changes nothing, if it gets none.
//
// Each hello gets one answer, so there is no state and no timer. The session comes up while the balancer is `ready`,
// and is held down while it is not. The asker's own interval and multiplier_for() say how soon it gives up when the
// answers stop, but it is asked to wait `least_patience_us`.
[[nodiscard]] HOVER_INLINE bool answer(uint8_t* at, bool ready, uint32_t least_patience_us = 0) {
  using detail::larger;
  Control hello;
  if (!read(at, hello) || (hello.receiver != 0 && hello.receiver != balancers_discriminator)) return false;
  // Two balancers would answer each other for ever.
  if (hello.sender == balancers_discriminator) return false;
  if (hello.accepts_every_us == 0 && !hello.poll) return false;
  const uint32_t interval_us = larger(hello.sends_every_us, hello.accepts_every_us);
  const uint8_t multiplier = multiplier_for({interval_us, hello.multiplier});
  write(at, {.state = state_after(hello.state, ready),
             .final = hello.poll,
             .multiplier = multiplier,
             .sender = balancers_discriminator,
             .receiver = hello.sender,
             .sends_every_us = larger(interval_us, least_patience_us / multiplier),
             .accepts_every_us = hello.accepts_every_us});
  return true;
}

}  // namespace hover::bfd
