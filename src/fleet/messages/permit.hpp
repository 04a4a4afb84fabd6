// A quorum's word that a drain still stands, without which no gate ends a connection (journal/fresh-word.md).
#pragma once

#include "fleet/base/time.hpp"
#include "fleet/base/times.hpp"
#include "fleet/channel/crypto.hpp"

namespace hover {

inline constexpr Duration word_life = times::permit_life;
// The most balancers that a question may pass through.
inline constexpr size_t max_word_relays = 8;

// No entry has this drain. A gate that asks about it is asking for its part in a rebalance.
inline constexpr uint64_t rebalancing = UINT64_MAX - 1;

// "My drain closes connections from this age on. Does it still stand?"
struct DrainQuestion {
  // With this deadline, the question is an heir's: "is this boot of that gate over?" `drain` then names the boot.
  static constexpr uint32_t of_boot = UINT32_MAX;

  Ipv4 gate;
  uint64_t drain = 0;
  uint32_t deadline_s = 0;
  Digest nonce{};  // No other node can foresee it, so none can get the answer before the gate has asked.

  friend bool operator==(const DrainQuestion&, const DrainQuestion&) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.gate);
    field(2, self.drain);
    field(3, self.deadline_s);
    field(4, self.nonce);
  }
};

// A gate's part in a rebalance.
struct Shedding {
  uint32_t keep = 0;        // It closes connections only while it has more than these,
  uint64_t per_1000_s = 0;  // and at this rate.

  friend bool operator==(const Shedding&, const Shedding&) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.keep);
    field(2, self.per_1000_s);
  }
};

// What a controller signs to say yes. It is longer than a Version, which is all else that the key signs.
[[nodiscard]] inline Bytes word_for(const DrainQuestion& question, const Shedding& shedding = {}) {
  Bytes bytes = encode(std::string("this drain stands"));
  Writer(bytes).write(question);
  if (question.drain == rebalancing) Writer(bytes).write(shedding);
  return bytes;
}

}  // namespace hover
