// The store's chain as it lies in etcd's own files, which are read without etcd: it answers nobody until it has a
// quorum. Any byte of them may be wrong.
#pragma once

#include <filesystem>
#include <istream>
#include <map>

#include "control/upgrade/chain.hpp"
#include "control/upgrade/rejoin.hpp"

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

struct WriteAheadLog {
  uint64_t member = 0;  // Whose it is.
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

struct EtcdData {
  uint64_t member = 0;
  Salvage salvage;  // With the log's last write, which may have been acknowledged even if it is not known here to be.
};

// A file that the disk cannot give back counts as damaged. Throws Error if the host is short of something, or a sound
// record is of another format.
[[nodiscard]] EtcdData read_etcd_data(const std::filesystem::path& data);

// In order.
[[nodiscard]] std::vector<std::filesystem::path> wal_files(const std::filesystem::path& data);

}  // namespace hover
