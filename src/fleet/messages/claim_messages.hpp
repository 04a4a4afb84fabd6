// How a gate's claims travel to a balancer. These are parts of Poll and PollAnswer.
#pragma once

#include <vector>

#include "fleet/base/tagged.hpp"
#include "packet/claim.hpp"

namespace hover {

// How much of a gate's claims the asker has. After the first, the gate makes these and the asker sends the last back.
struct ClaimCursor {
  static constexpr uint64_t complete = uint64_t{1} << 32;

  uint64_t log = 0;         // Names one life of one gate. Zero asks for a snapshot.
  uint64_t position = 0;    // The number of the next change in that log.
  uint64_t told_below = 0;  // The snapshot has told of every hash whose high half is less. It ends at `complete`.

  [[nodiscard]] bool is_complete() const { return told_below >= complete; }

  friend bool operator==(const ClaimCursor&, const ClaimCursor&) = default;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.log);
    field(2, self.position);
    field(3, self.told_below);
  }
};

enum class PageKind : uint8_t {
  delta,
  snapshot_start,  // All earlier claims of this gate are void.
  snapshot_rest,
};
constexpr PageKind last_of(PageKind /*tag*/) { return PageKind::snapshot_rest; }

struct ClaimPage {
  static constexpr size_t max_claims = 272;  // Of 0.6.1's, at four bytes each. A page's room is counted in those.
  static constexpr uint8_t max_early = 31;   // Ahead of one poll's answer.

  ClaimCursor follows;
  ClaimCursor next;
  PageKind kind = PageKind::delta;
  bool more = false;
  Bytes changes;  // See claim_changes.hpp.
  // In their place, to or from a node of 0.6.1.
  std::vector<Claim> held;
  std::vector<Claim> released;

  static void fields(auto& self, auto& field) {
    field(1, self.follows);
    field(2, self.next);
    field(3, self.kind);
    field(4, self.more);
    field.fixed(5, self.held);
    field.fixed(6, self.released);
    field(120, self.changes);
  }
};

}  // namespace hover
