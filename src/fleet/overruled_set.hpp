// After a loss of the store, a gate may be the only node that has a change. If it is away for the recovery, the new
// epoch replaces its set at the first poll. So it keeps the old one for a while and offers it to the controllers, which
// merge it. It travels as any set does, and its signature is checked. Older releases ignore the offer.
#pragma once

#include "fleet/set_exchange.hpp"

namespace hover {

// The gate's side.
class OverruledOffer {
 public:
  OverruledOffer(Channel& channel, SharedSet set) : exchange_(channel, {}) { exchange_.adopt(std::move(set)); }

  // Call it at each poll of a controller. Returns false once the offer has been made often enough.
  bool repeat(const Received& poll, Instant now);
  // Returns whether the request was for this set.
  bool serve(const Received& message, const SetRequest& request);

 private:
  SetExchange exchange_;
  Instant repeat_at_;
  int made_ = 0;
};

// The controller's side. It takes one set a second at most, however many gates offer theirs.
class OverruledFetch {
 public:
  explicit OverruledFetch(Channel& channel) : channel_(channel) {}

  // The set, if this part completes it.
  [[nodiscard]] SharedSet take(const Received& message, const SetPart& part, std::span<const VerifyingKey> keys,
                               Instant now);
  void tick(Instant now);

 private:
  Channel& channel_;
  std::optional<SetExchange> exchange_;
  Instant next_at_;
};

}  // namespace hover
