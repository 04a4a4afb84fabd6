// The file that holds a controller's copy: a snapshot, and then an entry for each step since. Every entry is signed.
#pragma once

#include "control/store/protocol.hpp"
#include "fleet/channel/crypto.hpp"

namespace hover::replication {

// The value and then its MAC.
template <typename T>
[[nodiscard]] Bytes encode_signed(const T& value, const ControlKey& key) {
  Bytes bytes = tagged::encode(value);
  const Digest signature = mac(key, bytes);
  bytes.insert(bytes.end(), signature.begin(), signature.end());
  return bytes;
}

template <typename T>
[[nodiscard]] std::optional<T> decode_signed(ByteView bytes, const ControlKey& key) {
  if (bytes.size() < sizeof(Digest)) return std::nullopt;
  const ByteView value = bytes.first(bytes.size() - sizeof(Digest));
  return mac_matches(key, value, bytes.last<sizeof(Digest)>()) ? tagged::decode<T>(value) : std::nullopt;
}

struct SavedCopy {
  TermRecord term_record;
  Copy copy;
  bool sure = false;     // It is known not to be an old copy. No file can show that by itself.
  bool damaged = false;  // The file went on beyond its last sound entry.
  bool foreign = false;  // Even its first entry has the wrong signature, so the fault may be in the key.
};

struct CopyEntry {
  std::optional<TermRecord> term_record;
  std::optional<Copy> snapshot;
  std::optional<Record> pending;
  bool commits = false;  // The pending record is committed.

  static void fields(auto& self, auto& field) {
    field(1, self.term_record);
    field(2, self.snapshot);
    field(3, self.pending);
    field(4, self.commits);
  }
};

struct DiskWrite {
  Bytes bytes;
  bool replaces = false;  // The bytes replace the file, atomically. Otherwise they are added to its end.
  Promise promise;        // What holds once they are synced.
};

void append_entry(Bytes& file, const CopyEntry& entry, const ControlKey& key);

// Reads as far as the file is sound, so a damaged copy is just an older one.
[[nodiscard]] SavedCopy read_copy(ByteView file, const ControlKey& key);

// Makes the pending record part of what is committed.
void commit_pending(Copy& copy);

}  // namespace hover::replication
