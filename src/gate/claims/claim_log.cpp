#include "gate/claims/claim_log.hpp"

#include "gate/claims/claim_snapshot.hpp"

namespace hover {
namespace {

constexpr size_t least_history = 32'768;

// So few claims fit in one page, and an outline would only delay them.
constexpr size_t most_without_outline = ClaimPage::max_packed / longest_gap;

}  // namespace

void ClaimLog::hold(Claim claim) {
  Holders& holders = holders_[claim.bits];
  if (++holders.count != 1) return;
  holders.since = static_cast<uint32_t>(end());
  note_change({claim, true});
}

void ClaimLog::release(Claim claim) {
  const auto found = holders_.find(claim.bits);
  assert(found != holders_.end());
  if (--found->second.count != 0) return;
  const uint32_t place = found->second.since - static_cast<uint32_t>(first_);
  if (place < changes_.size()) changes_[place].held_ever_since = false;
  holders_.erase(found);
  note_change({claim, false});
}

// A reader further behind than there are claims is served more cheaply by a snapshot.
void ClaimLog::note_change(Change change) {
  changes_.push_back(change);
  while (changes_.size() > std::max(least_history, holders_.size())) {
    changes_.pop_front();
    ++first_;
  }
}

ClaimPage ClaimLog::page_after(const ClaimCursor& cursor, size_t room) const {
  ClaimPage page{.follows = cursor, .next = cursor};
  if (cursor.log != id_ || cursor.position < first_ || cursor.position > end()) {
    page.kind = PageKind::snapshot_start;
    page.next = {.log = id_, .position = end(), .copy_from = cursor.flags()};
    if (holders_.size() <= most_without_outline) page.next.copy_from &= ~ClaimCursor::outline;
    copy_snapshot(page, room);
  } else if (cursor.least_unsent() < ClaimCursor::complete) {
    page.kind = PageKind::snapshot_rest;
    copy_snapshot(page, room);
  } else {
    copy_deltas(page, room);
  }
  page.more = page.next.least_unsent() < ClaimCursor::complete || page.next.position < end();
  return page;
}

void ClaimLog::copy_snapshot(ClaimPage& page, size_t room) const {
  SnapshotWriter(page, room)
      .write(holders_.lower_bound(static_cast<uint32_t>(page.next.least_unsent())), holders_.end(),
             [](const auto& entry) { return Claim{entry.first}; });
}

void ClaimLog::copy_deltas(ClaimPage& page, size_t room) const {
  const uint64_t last = std::min(end(), page.next.position + room);
  for (; page.next.position < last; ++page.next.position) {
    const auto [claim, held_ever_since] = changes_[page.next.position - first_];
    (held_ever_since || holders_.contains(claim.bits) ? page.held : page.released).push_back(claim);
  }
}

}  // namespace hover
