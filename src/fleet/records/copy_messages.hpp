// How signed copies travel between nodes.
#pragma once

#include "fleet/records/assembly.hpp"

namespace hover {

struct CopyRequest {
  static constexpr uint8_t type = 34;

  // The copy that is wanted. A node that does not have it answers with its newest, unless that is older.
  Version version;
  Date since;                 // The latest date that the asker holds.
  std::vector<PageGap> gaps;  // In that copy. With none, it asks for the root.
  Scope scope;                // The documents that the asker wants.

  static void fields(auto& self, auto& field) {
    field(1, self.version);
    field(2, self.since);
    field(3, self.gaps);
    field(4, self.scope);
  }
};

// One datagram of a burst of pages. The last has the copy's head, and the fields after that.
struct CopyPart {
  static constexpr uint8_t type = 35;

  enum class Cause : uint8_t {
    answer,
    push,   // The sender has a newer copy than the receiver.
    offer,  // The sender's newest copy does not supersede this one.
  };

  std::vector<Bytes> pages;
  std::optional<Signed<CopyHead>> head;
  Cause cause = Cause::answer;
  Scope scope;  // What the sender holds of the copy, and the receiver wants.

  static void fields(auto& self, auto& field) {
    field(1, self.pages);
    field(2, self.head);
    field(3, self.cause);
    field(4, self.scope);
  }
};
constexpr CopyPart::Cause last_of(CopyPart::Cause /*tag*/) { return CopyPart::Cause::offer; }

}  // namespace hover
