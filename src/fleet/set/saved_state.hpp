// What a node keeps on disk of the backend set.
#pragma once

#include "fleet/records/copy.hpp"

namespace hover {

inline constexpr size_t max_stored_set_size = 1 << 30;

// A set that a node stored in format 1. Nobody has signed its records, so the node may act on it but never serves it.
struct ImportedSet {
  Bytes stored;
  SharedSet set;
};

struct SavedState {
  std::vector<SharedCopy> copies;               // The newest, and then each that it does not supersede.
  std::shared_ptr<const ImportedSet> imported;  // Only until there is a newer copy.

  SavedState() = default;
  SavedState(std::nullptr_t) {}
  // Just what `set` was read from.
  SavedState(const SharedSet& set);

  friend bool operator==(const SavedState&, const SavedState&) = default;
};

// The stored form is a log. Each frame holds the pages that are new, and the heads of all the copies that are held.
// Until there is a copy, an imported set stays as it was stored.
class SavedStateFile {
 public:
  struct Write {
    bool replaces = false;  // Otherwise it goes at the file's end.
    Bytes bytes;
  };

  // What brings the file up to date. If writing it fails, start again with a new SavedStateFile.
  [[nodiscard]] Write next(const SavedState& saved_state);

 private:
  SavedState written_;
  size_t room_ = 0;  // How much more may be added before the file is made anew.
};

[[nodiscard]] inline Bytes store_saved_state(const SavedState& saved_state) {
  return SavedStateFile().next(saved_state).bytes;
}

// What the last sound frame holds, less any copy that is incomplete or not signed by one of `keys`.
[[nodiscard]] SavedState load_saved_state(ByteView stored, std::span<const VerifyingKey> keys);

}  // namespace hover
