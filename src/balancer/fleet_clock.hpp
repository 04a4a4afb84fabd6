#pragma once

#include "fleet/base/time.hpp"
#include "fleet/messages/fleet_time.hpp"

namespace hover {

// Follows the controllers' time. It believes only a signed answer to a question that it has just asked, so no other
// node can lift a block or bring one back.
class FleetClock {
 public:
  explicit FleetClock(uint64_t secret) : secret_(secret) {}

  // The nonce to send to the controllers, unless they have answered it.
  [[nodiscard]] std::optional<Digest> question(Instant now) {
    if (now >= expires_at_) {
      nonce_ = digest(encode(std::array{secret_, ++asked_}));
      expires_at_ = now + question_life;
    }
    return nonce_;
  }

  void hear(const Signed<FleetTime>& answer, std::span<const VerifyingKey> keys, Instant now) {
    if (!nonce_ || now >= expires_at_) return;
    const std::optional<FleetTime> time = answer.open(keys);
    if (!time || time->nonce != nonce_) return;
    offset_ = time->unix_ms * 1ms - now.time_since_epoch();
    nonce_.reset();
  }

  // The time since 1970, less this host's Instant. Nothing until a controller has told it.
  [[nodiscard]] std::optional<Duration> offset() const { return offset_; }

 private:
  static constexpr Duration question_life = 2s;

  uint64_t secret_;
  uint64_t asked_ = 0;
  std::optional<Digest> nonce_;
  Instant expires_at_;
  std::optional<Duration> offset_;
};

}  // namespace hover
