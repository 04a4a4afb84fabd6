#pragma once

#include <deque>
#include <optional>

#include "balancer/floods/budget.hpp"
#include "balancer/peers.hpp"
#include "fleet/channel/channel.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Holds a SYN whose gate has just been lost, while the peers are asked whether they have placed a copy of it. A
// router can move a flow at any time, and that gate cannot say that it has answered (journal/syn-copies.md).
class SynSearch {
 public:
  struct Held {
    Arrival arrival;
    Bytes bytes;
  };

  SynSearch(const Tables& tables, const Peers& peers, Channel& channel, DropCounts& drops)
      : tables_(tables), peers_(peers), channel_(channel), drops_(drops) {}

  // Returns false if too many are asked about.
  [[nodiscard]] bool hold(const Arrival& syn, ByteView bytes, Instant now);

  // Whether a peer's recall is about a SYN. The reply is `half_open` if a gate's answer to it is awaited here.
  [[nodiscard]] static bool is_about_syn(const Lookup& question) { return question.proof == Proof::none; }
  void answer(const Received& message, const Lookup& question);
  // Returns the SYN if this is the last peer to deny it.
  [[nodiscard]] std::optional<Held> take(const LookupAnswer& reply, Instant now);

  // Returns the SYNs that have waited long enough for a peer that is down, or of an earlier release.
  [[nodiscard]] std::vector<Held> tick(Duration elapsed, Instant now);

 private:
  struct Search {
    Held syn;
    Instant ends_at;
    size_t replies_due = 0;  // None once it has ended.
  };

  const Tables& tables_;
  const Peers& peers_;
  Channel& channel_;
  DropCounts& drops_;
  Budget questions_{10'000};
  std::deque<Search> searches_;
  uint64_t first_serial_ = uint64_t{3} << 62;  // Of the first search. The rest follow in order.
};

}  // namespace hover
