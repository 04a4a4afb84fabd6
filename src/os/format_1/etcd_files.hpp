// The store's chain as it lies in etcd's own files, which are read without etcd: it answers nobody until it has a
// quorum. Any byte of them may be wrong.
#pragma once

#include <filesystem>
#include <istream>
#include <map>

#include "control/format_1/ledger.hpp"

namespace hover {

inline constexpr std::string_view etcd_head_key = "windhover/head";
inline constexpr std::string_view etcd_founding_key = "windhover/founding";
inline constexpr std::string_view etcd_record_prefix = "windhover/record/";

using EtcdKeys = std::map<std::string, Bytes, std::less<>>;

// The value and then its digest, for what no chain protects.
template <typename T>
[[nodiscard]] Bytes encode_checked(const T& value) {
  Bytes bytes = encode(value);
  Writer(bytes).write(digest(bytes));
  return bytes;
}

template <typename T>
[[nodiscard]] std::optional<T> decode_checked(ByteView bytes) {
  if (bytes.size() < sizeof(Digest)) return std::nullopt;
  const ByteView value = bytes.first(bytes.size() - sizeof(Digest));
  return std::ranges::equal(digest(value), bytes.last(sizeof(Digest))) ? decode<T>(value) : std::nullopt;
}

// The end of a Raft log.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
};

// Names one cluster of etcd. The default names one that a release before 0.5.0 founded.
struct Founding {
  uint64_t generation = 0;  // Above that of every cluster that its founder could see.
  uint64_t token = 0;
  uint64_t line = 0;  // The token of the cluster in which its data began.

  friend auto operator<=>(const Founding&, const Founding&) = default;
};

// How far a copy of the store's chain goes. Within a line, the greatest of a majority's has all that was acknowledged.
struct ChainPosition {
  Founding cluster;       // Where it was written.
  uint64_t sequence = 0;  // Of its last record, or 0 if there is none.
  LogEnd log;

  friend auto operator<=>(const ChainPosition&, const ChainPosition&) = default;
};

struct WriteAheadLog {
  LogEnd end;
  // By index: what each transaction puts if its comparison holds. Nothing says which were committed.
  std::map<uint64_t, EtcdKeys> writes;
};

// Adds one of the log's files, as far as it is intact. Records up to the sequence `known` are left out.
void scan_wal(std::istream& file, uint64_t known, WriteAheadLog& log);

// The keys in a database, or nothing if its pages do not fit together.
[[nodiscard]] std::optional<EtcdKeys> scan_database(ByteView file);

// A chain that has been taken out of etcd.
struct Salvage {
  ChainPosition position;
  bool intact = false;
  Tail record;  // Whole, or empty if there is no chain.
};

// Its chain ends with the log's last write, which may have been acknowledged even if it is not known here to be.
// A file that the disk cannot give back counts as damaged. Throws Error if the host is short of something, or a sound
// record is of another format.
[[nodiscard]] Salvage read_etcd_data(const std::filesystem::path& data);

}  // namespace hover
