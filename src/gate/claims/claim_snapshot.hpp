#pragma once

#include <utility>

#include "fleet/messages/claim_messages.hpp"

namespace hover {

// Fills a page of a snapshot or an outline, in the form that `page.next` asks for, and moves that cursor on.
class SnapshotWriter {
 public:
  // `room` is counted in unpacked claims.
  explicit SnapshotWriter(ClaimPage& page, size_t room = ClaimPage::max_claims)
      : page_(page), room_(room), flags_(page.next.flags()) {
    if (page.next.is_outlining()) page.kind = PageKind::outline;
  }

  // Takes the claims from page.next.least_unsent() on, in rising order.
  void write(auto next, auto end, auto claim_of) {
    if (page_.next.is_outlining()) return write_outline(next, end, claim_of);
    for (; next != end; ++next) {
      if (const Claim claim = claim_of(*next); !add(claim)) return finish(flags_ | claim.bits);
    }
    finish(flags_ | ClaimCursor::complete);
  }

 private:
  void write_outline(auto next, auto end, auto claim_of) {
    while (next != end) {
      const Claim first = claim_of(*next);
      uint32_t connections = 0;
      for (; next != end && claim_of(*next).patch() == first.patch(); ++next)
        connections += claim_of(*next).is_whole_bucket() ? 0 : 1;
      if (connections != 0 && !pack(PatchSketch::of(first.patch(), connections).pack()))
        return finish(flags_ | first.bits);
    }
    finish(ClaimCursor::packed);
  }

  // These two return false if there is no room.
  bool add(Claim claim) {
    if (flags_ != 0) return pack(claim.bits >> 1);
    if (page_.held.size() == room_) return false;
    page_.held.push_back(claim);
    return true;
  }

  bool pack(uint32_t number) {
    if (size_ + longest_gap > room_ * sizeof(Claim)) return false;
    size_ = write_gap(&bytes_[size_], number - std::exchange(last_, number)) - bytes_.data();
    return true;
  }

  void finish(uint64_t copy_from) {
    page_.next.copy_from = copy_from;
    page_.packed.assign(bytes_.data(), bytes_.data() + size_);
  }

  ClaimPage& page_;
  size_t room_;
  uint64_t flags_;
  std::array<uint8_t, ClaimPage::max_packed> bytes_{};
  size_t size_ = 0;
  uint32_t last_ = 0;
};

}  // namespace hover
