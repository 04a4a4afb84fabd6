#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "fleet/channel/channel.hpp"

namespace hover {

// Gives gates the quorum's word that their drains stand. It works in rounds: all the questions that have come share one
// read of the store, which begins after the last of them. So the reads are ten a second at most, however many ask.
//
// When begin_read() is true, read the store and then call end_read(). Call tick() to send the answers.
class PermitSigner {
 public:
  explicit PermitSigner(Channel& channel) : channel_(channel) {}

  void ask(const Received& message, const AskDrain& ask);

  [[nodiscard]] bool begin_read(Instant now);
  // `confirmed` holds every change that was acknowledged before the read began. It is null if the read failed.
  // A question that `is_spared` gets no word, whatever the gate's Permit scope allows.
  void end_read(const SignedSet* confirmed, Duration fleet_deadline,
                const std::function<bool(const AskDrain&)>& is_spared = nullptr);

  // `part_of` gives a gate's part in the rebalance that is running, if it has one.
  void tick(const SigningKey& key, const std::function<std::optional<Shedding>(Ipv4)>& part_of = nullptr);

 private:
  // A question may come by several ways, and any of them may be too slow for the answer.
  struct Copy {
    Ipv4 from;
    AskDrain ask;
  };
  using Questions = absl::btree_map<Ipv4, std::vector<Copy>>;  // By gate.

  Channel& channel_;
  Questions waiting_;
  Questions round_;  // Being read for, and then being answered.
  bool reading_ = false;
  Instant read_at_;
};

}  // namespace hover
