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
  // While the budget lasts each SYN is asked about at once. Then they gather, and share datagrams.
  void send_questions(Instant now);

  // Whether a peer's recall is about a SYN. The reply is `half_open` if a gate's answer to it is awaited here.
  [[nodiscard]] static bool is_about_syn(const Lookup& question) { return question.proof == Proof::none; }
  void answer(const Received& message, std::span<const Lookup> recalls);
  // Returns the SYN if this is the last peer to deny it.
  [[nodiscard]] std::optional<Held> take(const LookupAnswer& reply, Instant now);

  // Returns the SYNs that have waited long enough for a peer that is down, or of an earlier release.
  [[nodiscard]] std::vector<Held> tick(Duration elapsed, Instant now);

 private:
  static constexpr size_t datagrams_per_second = 10'000;

  struct Search {
    Held syn;
    Instant ends_at;
    size_t replies_due = 0;  // None until it is asked about, and once it has ended.
  };

  const Tables& tables_;
  const Peers& peers_;
  Channel& channel_;
  DropCounts& drops_;
  Budget datagrams_{datagrams_per_second};
  std::deque<Search> searches_;
  size_t unasked_ = 0;                         // They are the last.
  uint64_t first_serial_ = uint64_t{3} << 62;  // Of the first search. The rest follow in order.
};

}  // namespace hover
