#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "balancer/claims/claim_index.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

// Keeps the index in step with every member's claims, which come as pages in the answers to polls. It says which gates
// to poll ahead of their turns, and Poller sends the polls.
class ClaimSync {
 public:
  explicit ClaimSync(ClaimIndex& index) : index_(index) {}

  // The id has become a member's, another member's or nobody's.
  void reset(BackendId id, bool is_member, bool keeps_claims);
  void forget(BackendId id) { index_.forget(id); }

  // Call for each poll that is sent, and for each answer that is newer than the last. `asked_at` is when that answer's
  // poll was sent, if that is known.
  void fill(BackendId id, Poll& poll);
  void take(BackendId id, const PollAnswer& answer, std::optional<Instant> asked_at);
  void take_early(BackendId id, const ClaimPage& page) { apply(id, page); }
  void tick(Instant now, absl::FunctionRef<bool(BackendId)> is_excused);
  // Call before each tick, with how many lookups have found an owner or an heir since the last.
  // Clients go before pages.
  void make_way_for(uint32_t rescues);

  // Forgets that the claims were up to date.
  void start_over();

  // Puts the gate in the queue.
  void ask_soon(BackendId id);
  // Calls `poll(id)` for as many gates from the queue as there is room for.
  void ask_queued(auto poll) {
    while (const auto id = take_queued()) {
      early_pages_ = spare_pages(*id);
      poll(*id);
      begin_hurry(gates_[index_of(*id)]);
    }
  }

  [[nodiscard]] bool is_queued(BackendId id) const { return gates_[index_of(id)].queued.has_value(); }
  [[nodiscard]] bool is_hurried(BackendId id) const { return gates_[index_of(id)].hurried.has_value(); }
  // Whether the next poll of some gate waits for an answer.
  [[nodiscard]] bool is_paging() const { return hurried_[0] + hurried_[1] != 0; }

  // Whether the gate has given a whole snapshot, and has answered since this balancer last started over.
  [[nodiscard]] bool has_enough(BackendId id) const { return gates_[index_of(id)].has_enough; }
  [[nodiscard]] bool is_in_snapshot(BackendId id) const {
    return gates_[index_of(id)].cursor.log != 0 && !gates_[index_of(id)].cursor.is_complete();
  }
  // Every member has given all the claims that it had at this time. It stands still while one is silent.
  [[nodiscard]] Instant complete_at() const { return complete_at_; }
  // The same, but for the members that were excused at the last tick.
  [[nodiscard]] Instant heard_at() const { return heard_at_; }

 private:
  struct Source {
    Instant complete_at = Instant::max();  // When the last poll was sent whose answer left no claim untold.
    ClaimCursor cursor;
    uint32_t last_poll = 0;
    uint8_t pages_awaited = 0;  // If it is hurried.
    bool has_more = false;      // So its last page said.
    bool has_enough = false;
    // Whether it is urgent: the gate had not given enough when it joined the queue.
    std::optional<bool> queued;
    std::optional<bool> hurried;
  };

  [[nodiscard]] bool has_urgent() const { return hurried_[1] != 0 || !queues_[1].empty(); }
  [[nodiscard]] bool has_room(bool urgent) const;
  [[nodiscard]] std::optional<BackendId> take_queued();
  [[nodiscard]] uint8_t spare_pages(BackendId id) const;
  bool apply(BackendId id, const ClaimPage& page);
  void begin_hurry(Source& gate);
  void end_hurry(Source& gate);

  ClaimIndex& index_;
  std::vector<Source> gates_;  // By id.
  // The next two are by whether they are urgent.
  std::array<std::deque<BackendId>, 2> queues_;  // Gates to poll as soon as there is room.
  std::array<uint32_t, 2> hurried_{};            // Pages that polls from the queues may yet bring.
  uint8_t early_pages_ = 0;                      // For the poll that ask_queued() is sending.
  uint32_t gates_hurried_ = 0;
  uint32_t pages_left_ = 0;  // In this tick, of those that are not urgent.
  Instant complete_at_ = Instant::min();
  Instant heard_at_ = Instant::min();
};

}  // namespace hover
