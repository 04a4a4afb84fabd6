// How a gate's claims travel to a balancer. These are parts of Poll and PollAnswer.
#pragma once

#include <vector>

#include "fleet/base/gaps.hpp"
#include "fleet/base/tagged.hpp"
#include "packet/claim.hpp"

namespace hover {

// How much of a gate's claims the asker has. After the first, the gate makes these and the asker sends the last back.
struct ClaimCursor {
  static constexpr uint64_t complete = uint64_t{1} << 32;
  // Flags in `copy_from`.
  static constexpr uint64_t packed = uint64_t{1} << 63;   // The asker reads ClaimPage::packed.
  static constexpr uint64_t outline = uint64_t{1} << 62;  // It wants an outline, and the snapshot after that.

  uint64_t log = 0;        // Names one life of one gate. Zero asks for a snapshot.
  uint64_t position = 0;   // The number of the next delta.
  uint64_t copy_from = 0;  // The least claim that the snapshot has yet to send, or `complete`.

  [[nodiscard]] uint64_t flags() const { return copy_from & (packed | outline); }
  [[nodiscard]] uint64_t least_unsent() const { return copy_from - flags(); }
  [[nodiscard]] bool is_outlining() const { return (copy_from & outline) != 0; }
  // The snapshot has told of every claim below this one.
  [[nodiscard]] uint64_t told_below() const { return is_outlining() ? 0 : least_unsent(); }

  friend bool operator==(const ClaimCursor&, const ClaimCursor&) = default;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.log);
    field(2, self.position);
    field(3, self.copy_from);
  }
};

enum class PageKind : uint8_t {
  delta,
  snapshot_start,  // All earlier claims of this gate are void.
  snapshot_rest,
  outline,  // The same, and `packed` says only in which patches the gate has connections.
};
constexpr PageKind last_of(PageKind /*tag*/) { return PageKind::outline; }

// What an outline says of one patch.
struct PatchSketch {
  uint32_t patch = 0;
  uint8_t weight = 0;  // From 0 to 3, for one connection, up to 5, up to 21, and more.

  static PatchSketch of(uint32_t patch, uint32_t connections) {
    return {patch, static_cast<uint8_t>(connections <= 1 ? 0 : connections <= 5 ? 1 : connections <= 21 ? 2 : 3)};
  }
  [[nodiscard]] uint32_t pack() const { return patch << 2 | weight; }
  static PatchSketch unpack(uint32_t number) { return {number >> 2, static_cast<uint8_t>(number & 3)}; }
};

struct ClaimPage {
  static constexpr size_t max_claims = 272;
  static constexpr uint8_t max_early = 31;  // Ahead of one poll's answer.
  static constexpr size_t max_packed = max_claims * sizeof(Claim);

  ClaimCursor follows;
  ClaimCursor next;
  PageKind kind = PageKind::delta;
  bool more = false;
  std::vector<Claim> held;
  std::vector<Claim> released;
  Bytes packed;  // In place of a snapshot's `held`: the gaps between its claims, less their last bits, or sketches.

  static void fields(auto& self, auto& field) {
    field(1, self.follows);
    field(2, self.next);
    field(3, self.kind);
    field(4, self.more);
    field.fixed(5, self.held);
    field.fixed(6, self.released);
    field(7, self.packed);
  }
};

}  // namespace hover
