#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "fleet/messages/messages.hpp"

namespace hover {

// A gate's claims, and a numbered log of their changes from which any number of balancers keep their copies.
//
// The log keeps nothing about its readers. A page says how a claim stands now, not what happened to it, so pages can be
// applied twice, and a snapshot that is taken piece by piece is made exact by the deltas since it began.
class ClaimLog {
 public:
  // `id` is not zero, and differs from that of every earlier log of this gate.
  explicit ClaimLog(uint64_t id) : id_(id) {}

  // Claims are counted, since two connections can make the same one.
  void hold(Claim claim);
  void release(Claim claim);

  [[nodiscard]] ClaimPage page_after(const ClaimCursor& cursor, size_t room = ClaimPage::max_claims) const;

 private:
  struct Holders {
    uint32_t count = 0;
    uint32_t since = 0;  // The low bits of the number of the change that the first one made.
  };
  // Every balancer reads every change, and searching a large gate's claims for each would be most of what a poll costs.
  struct Change {
    Claim claim;
    bool held_ever_since = false;
  };

  void note_change(Change change);
  void copy_snapshot(ClaimPage& page, size_t room) const;
  void copy_deltas(ClaimPage& page, size_t room) const;
  [[nodiscard]] uint64_t end() const { return first_ + changes_.size(); }

  uint64_t id_;
  absl::btree_map<uint32_t, Holders> holders_;
  std::deque<Change> changes_;
  uint64_t first_ = 0;  // The number of changes_.front().
};

// Returns the page for a poll's answer. If more than one is due, it first calls `send(answer)` for as many as the poll
// allows. `page_after(cursor)` makes one.
ClaimPage stream_pages(const Poll& poll, auto page_after, auto send) {
  ClaimPage page = page_after(poll.cursor);
  for (uint8_t sent = 0; page.more && sent < std::min(poll.early_pages, ClaimPage::max_early); ++sent)
    send(PollAnswer{.claims = std::exchange(page, page_after(page.next)), .is_early_page = true});
  return page;
}

}  // namespace hover
