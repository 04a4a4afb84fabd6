#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <queue>

#include "fleet/time.hpp"
#include "gate/host.hpp"

namespace hover {

// Repeats the SYN-ACKs that have drawn no ACK, for the sake of phones that wait for their server to speak first.
//
// Repeats are earned by handshakes that finish, and one that is answered costs nothing, so a flood's fakes draw almost
// none. One that cannot be paid for waits its turn, which comes sooner if its SYN's options are unlike the flood's. It
// also clears from the SYN cache the handshakes of sockets that say nothing, which the programs never see again.
class Reminders {
 public:
  // It begins with the handshakes that an earlier process left in the tables.
  Reminders(const GateView& gate, Host& host);

  // Takes a notice of a SYN that was answered, or of a socket that is being opened.
  // One socket may take several tries, of which only the first `earns` repeats.
  void take(const Notice& notice, Instant now, bool earns = true);
  void tick(Duration elapsed, Instant now);

  [[nodiscard]] uint64_t sent() const { return sent_; }

 private:
  static constexpr double most_saved = 500;

  struct Due {
    Instant at;
    Duration next_wait;  // Zero if it is only to be checked.
    Flow flow;
    Syn syn;
    bool has_earned = false;
    Instant rank = Instant::min();  // When it began, unless its first repeat was late, as in a flood.
    Handshake known;                // In case the cache loses it.

    bool operator<(const Due& other) const { return at > other.at; }
  };

  using Backlog = absl::btree_multimap<Instant, Due>;  // By rank.

  void expect(const Notice& notice, Instant at, Instant rank);
  void put_off(const Due& due);
  [[nodiscard]] Due take_overdue();
  void allow_notices(double seconds, double opened);
  [[nodiscard]] Handshake pending(const Due& due);
  [[nodiscard]] bool was_pushed_out(const Handshake& known, FlowHash hash, uint64_t clock_ms) const;
  void repeat(const Due& due, const Handshake& cached, Instant now);

  GateView gate_;
  Host& host_;
  std::priority_queue<Due> queue_;
  absl::btree_map<uint8_t, Backlog> overdue_;  // By their SYNs' offer. None is empty.
  size_t overdue_count_ = 0;
  std::array<uint32_t, 256> fresh_{};                     // By offer: the SYNs whose first repeat is not due yet.
  absl::flat_hash_set<std::pair<Flow, uint32_t>> asked_;  // With the phone's first number, until the next is due.
  double budget_ = most_saved;
  uint32_t opened_since_tick_ = 0;
  uint64_t sent_ = 0;
};

}  // namespace hover
