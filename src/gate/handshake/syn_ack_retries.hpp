#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <queue>

#include "fleet/base/time.hpp"
#include "gate/host.hpp"

namespace hover {

// Repeats the SYN-ACKs that have drawn no ACK, for the sake of clients that wait for their server to speak first.
//
// Repeats are earned by handshakes that finish, and one that is answered costs nothing, so a flood's fakes draw almost
// none. One that cannot be paid for waits its turn, which comes sooner if its SYN is unlike the flood's in its options
// or its source. It also clears from the SYN cache the handshakes of sockets that say nothing, which the programs never
// see again.
class SynAckRetries {
 public:
  // It begins with the handshakes that an earlier process left in the waiting room.
  SynAckRetries(const GateView& gate, Host& host);

  // Takes a notice of a SYN that was answered, or of a socket that is being opened.
  // One socket may take several tries, of which only the first `earns` repeats.
  void take(const Notice& notice, Instant now, bool earns = true);
  void tick(Duration elapsed, Instant now);

  [[nodiscard]] uint64_t sent() const { return sent_; }
  // The flows since the last call whose last ACK the kernel has dropped.
  [[nodiscard]] std::vector<Flow> take_dropped() { return std::exchange(dropped_, {}); }

 private:
  static constexpr double most_saved = 500;

  enum class Source : uint8_t {
    familiar,  // A handshake from its network has finished, and that is sending no flood.
    strange,
    crowded,  // Its address has many handshakes unfinished, whatever its network.
  };

  // All that can tell one SYN from another. A flood's fakes share a few looks, and those wait longest.
  struct Look {
    uint8_t offer;
    Source source;

    friend auto operator<=>(const Look&, const Look&) = default;
  };

  struct Due {
    Instant at;
    Duration next_wait{};  // Zero if it is only to be checked.
    Flow flow;
    Syn syn;
    bool has_earned = false;
    Look look{};
    Instant rank = Instant::min();  // When it began, unless its first repeat was late, as in a flood.
    Handshake known;                // In case the cache loses it.
    Seat* seat = nullptr;
    bool has_waited = false;  // For a lull, since its last repeat.

    bool operator<(const Due& other) const { return at > other.at; }
  };

  // A door that has had no listener at any tick for some time.
  struct Vacancy {
    Flow flow;
    Duration lasted{};
  };

  using Backlog = absl::btree_multimap<Instant, Due>;  // By rank.
  using Backlogs = absl::btree_map<Look, Backlog>;

  [[nodiscard]] uint32_t network_of(const Flow& flow) const;
  [[nodiscard]] bool is_familiar(const Flow& flow) const;
  [[nodiscard]] Seat seat_for(const Notice& notice);
  [[nodiscard]] Due admit(const Seat& waiting, Seat* seat, Instant began);
  void carry_on(Due due, uint8_t repeats);
  void dismiss(const Due& due);
  [[nodiscard]] Seat* take_seat(const Seat& waiting);

  [[nodiscard]] bool waits_for_lull(Due due, Instant now);
  void attend_to(const Due& due, Instant now);
  void put_off(Due due);
  void drop_oldest_of_longest();
  [[nodiscard]] Backlogs::iterator shortest_backlog();
  [[nodiscard]] Due take_overdue(Backlogs::iterator backlog, Backlog::iterator which);
  void repeat_youngest(Backlogs::iterator backlog, Instant now);
  void repeat_one_familiar(Instant now);

  void find_floods();
  void allow_notices(double seconds, double opened) const;
  [[nodiscard]] Handshake unfinished(const Due& due);
  [[nodiscard]] Handshake pending(const Due& due);
  [[nodiscard]] bool has_lost_server(const Flow& flow, const SocketView& socket);
  void watch_vacancies(Duration elapsed);
  [[nodiscard]] bool was_pushed_out(const Handshake& known, FlowHash hash, uint64_t clock_ms) const;
  void repeat(Due due, const Handshake& cached, Instant now);

  GateView gate_;
  Host& host_;
  std::priority_queue<Due> queue_;
  Backlogs overdue_;  // None is empty.
  size_t overdue_count_ = 0;
  std::vector<Seat*> free_seats_;
  absl::btree_map<Look, uint32_t> fresh_;                 // The SYNs whose first repeat is not due yet.
  absl::btree_set<Look> floods_;                          // As of this tick.
  absl::flat_hash_map<uint64_t, uint32_t> unfinished_;    // By the client's address, or its /64.
  absl::flat_hash_map<uint32_t, uint32_t> by_network_;    // The same, by its network.
  absl::flat_hash_set<std::pair<Flow, uint32_t>> asked_;  // With the client's first number, until the next is due.
  absl::flat_hash_map<uint64_t, Vacancy> vacancies_;      // By door.
  std::vector<Flow> dropped_;
  double budget_ = most_saved;
  uint32_t opened_since_tick_ = 0;
  uint64_t sent_ = 0;
};

}  // namespace hover
