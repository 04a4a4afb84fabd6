#pragma once

#include "gate/state.hpp"
#include "packet/stamp.hpp"

namespace hover {

// Follows this gate's entry in the backend set, and times its drain on the host's own monotonic clock.
class Membership {
 public:
  Membership(Ipv4 self, Duration drain_deadline, Standing& standing)
      : self_(self), drain_deadline_(drain_deadline), standing_(standing) {}

  // Acts on `set` if it is newer than the last one acted on, by this process or an earlier one.
  void apply(const SignedSet& set, Instant now);

  void hear(const Poll& poll, Instant now);

  // Whether the poller holds a change that concerns this gate.
  [[nodiscard]] bool is_behind(const Poll& poll) const;

  [[nodiscard]] const Standing& standing() const { return standing_; }
  [[nodiscard]] bool is_active() const { return standing_.entry.state == BackendState::active; }
  [[nodiscard]] bool is_draining() const { return standing_.entry.drain != 0; }
  // Only while it is in touch and up to date: the drain may have been called off without its knowing.
  [[nodiscard]] bool must_close(Instant now) const;
  [[nodiscard]] StampChoice stamp() const {
    return standing_.stamps != 0 && standing_.entry.is_member() ? StampChoice::of(standing_.entry.id) : StampChoice{};
  }
  [[nodiscard]] DrainAge drain_age(Instant now) const;

 private:
  Ipv4 self_;
  Duration drain_deadline_;
  Standing& standing_;
  Poll newest_poll_;
  Instant in_touch_until_;
};

}  // namespace hover
