// What a node keeps on disk of the backend set.
#pragma once

#include "fleet/records/copy.hpp"

namespace hover {

inline constexpr size_t max_stored_set_size = 1 << 30;

struct Holdings {
  std::vector<SharedCopy> copies;  // The newest, and then each that it does not supersede.
  SharedSet former;                // A set of format 1, unless the newest copy has imported it.

  Holdings() = default;
  Holdings(std::nullptr_t) {}
  // Just what `set` was read from.
  Holdings(SharedSet set);

  friend bool operator==(const Holdings&, const Holdings&) = default;
};

// The stored form is a log. Each frame holds the pages that are new, and the heads of all the copies that are held.
// With no copies, the file is that of format 1.
class HoldingsFile {
 public:
  struct Write {
    bool replaces = false;  // Otherwise it goes at the file's end.
    Bytes bytes;
  };

  // What brings the file up to date. If writing it fails, start again with a new HoldingsFile.
  [[nodiscard]] Write next(const Holdings& holdings);

 private:
  Holdings written_;
  size_t room_ = 0;  // How much more may be added before the file is made anew.
};

[[nodiscard]] inline Bytes store_holdings(const Holdings& holdings) { return HoldingsFile().next(holdings).bytes; }

// What the last sound frame holds, less any copy that is incomplete or not signed by one of `keys`.
[[nodiscard]] Holdings load_holdings(ByteView stored, std::span<const VerifyingKey> keys);

}  // namespace hover
