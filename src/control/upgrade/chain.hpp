// The store, as the controller sees it: a chain of records that grows by compare-and-swap.
#pragma once

#include <vector>

#include "fleet/channel/crypto.hpp"

namespace hover {

// Names the last record of a chain. The default names an empty store.
struct Head {
  uint64_t sequence = 0;
  Digest record{};

  friend bool operator==(const Head&, const Head&) = default;
};

// One linearizable step. If the store's head is `expected`, append `record`, if there is one. Otherwise give back the
// records whose sequence is after `expected`'s.
struct StoreCall {
  Head expected;
  Bytes record;
  bool whole = false;  // The record stands alone, so the store should drop all those before it.

  [[nodiscard]] Head next() const { return {expected.sequence + 1, digest(record)}; }
};

struct StoreReply {
  enum class Status : uint8_t {
    matched,
    differed,
    unknown,  // No answer in time. The call may have taken effect, or may yet.
  };

  Status status = Status::unknown;
  std::vector<Bytes> records;  // If the head differed.
};

}  // namespace hover
