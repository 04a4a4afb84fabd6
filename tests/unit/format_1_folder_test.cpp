#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "control/commits/archive.hpp"
#include "daemon/controller/format_1/state_folder.hpp"
#include "os/format_1/etcd_files.hpp"
#include "unit/scratch_fleet.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

std::string varint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}
std::string field(uint64_t tag, uint64_t number) { return varint(tag << 3) + varint(number); }
std::string field(uint64_t tag, const std::string& bytes) {
  return varint(tag << 3 | 2) + varint(bytes.size()) + bytes;
}
std::string text(const Bytes& bytes) { return {bytes.begin(), bytes.end()}; }

std::string frame(uint64_t type, const std::string& data) {
  const std::string record = field(1, type) + field(2, 127) + field(3, data);
  const uint64_t word = record.size() | uint64_t{0x84} << 56;
  return std::string(reinterpret_cast<const char*>(&word), sizeof word) + record + std::string(4, '\0');
}
std::string metadata(uint64_t member) { return frame(1, field(1, member)); }
std::string entry(uint64_t term, uint64_t index, const std::string& request = "") {
  return frame(2, field(1, 0) + field(2, term) + field(3, index) + field(4, request));
}
std::string snapshot(uint64_t term, uint64_t index) { return frame(5, field(1, index) + field(2, term)); }
std::string hard_state() { return frame(3, field(1, 99) + field(2, 99) + field(3, 99)); }

// The request that would commit the set's `counter` after `head`, which becomes that record's.
std::string commit(Head& head, uint64_t counter) {
  const Bytes record = encode(Record{.whole = head == Head{}, .follows = head, .epoch = 1, .counter = counter});
  head = {head.sequence + 1, digest(record)};
  const auto put = [](std::string_view key, const Bytes& value) {
    return field(2, field(2, field(1, std::string(key)) + field(2, text(value))));
  };
  return field(6, put(etcd_head_key, encode(head)) + put(std::string(etcd_record_prefix) + "1", record));
}

// Two meta pages, and a root with no bucket.
std::string empty_database() {
  std::string file(size_t{3} * 4096, '\0');
  for (const size_t meta : {0, 4096}) {
    file[meta + 25] = 0x10;
    file[meta + 32] = 2;
  }
  file[4096] = 1;
  file[8192] = file[8200] = 2;
  return file;
}

LogEnd end_of(const std::string& bytes) {
  std::istringstream file(bytes);
  WriteAheadLog log;
  scan_wal(file, 0, log);
  return log.end;
}

TEST(WriteAheadLog, EndsAtTheLastIntactEntryOrALaterSnapshot) {
  EXPECT_EQ(end_of(entry(1, 5) + hard_state() + std::string(64, '\0')), (LogEnd{1, 5}));
  EXPECT_EQ(end_of(entry(1, 5) + entry(1, 6) + entry(2, 5)), (LogEnd{2, 5}));
  EXPECT_EQ(end_of(entry(1, 5) + entry(1, 6).substr(0, 15)), (LogEnd{1, 5}));
  EXPECT_EQ(end_of(entry(1, 5) + snapshot(1, 3)), (LogEnd{1, 5}));
  EXPECT_EQ(end_of(entry(1, 5) + snapshot(2, 90)), (LogEnd{2, 90}));
}

class FolderOfFormat1 : public testing::Test {
 protected:
  FolderOfFormat1() {
    fs::create_directories(data / "member/wal");
    fs::create_directories(data / "member/snap");
    std::ofstream(data / "member/snap/db") << empty_database();
  }

  void write_log(const std::string& entries) const {
    std::ofstream(data / "member/wal/0.wal") << metadata(member) << entries;
  }

  [[nodiscard]] uint64_t counter_on_disk() const { return read_record(read_etcd_data(data).record.bytes).counter; }

  static constexpr uint64_t member = 42;
  ScratchFleet scratch;
  const fs::path data = scratch.root / "etcd/data";
};

TEST_F(FolderOfFormat1, ChainHasTheLogsLastWriteButNoneThatLostOrWasReplaced) {
  Head head;
  std::string log = entry(1, 1, commit(head, 1));
  Head loser = head;
  Head replaced = head;
  Head foreign{90, {1}};
  log += entry(1, 2, commit(replaced, 20));
  log += entry(2, 2, commit(head, 2));
  log += entry(2, 3, commit(loser, 30)) + entry(2, 4, commit(foreign, 40));
  write_log(log);
  EXPECT_EQ(counter_on_disk(), 2);
  write_log(log + entry(2, 5, commit(head, 3)));
  EXPECT_EQ(counter_on_disk(), 3);
  fs::resize_file(data / "member/snap/db", 100);
  EXPECT_EQ(counter_on_disk(), 3);
  EXPECT_FALSE(read_etcd_data(data).intact);
}

TEST_F(FolderOfFormat1, ImportThatWasKilledBeforeItsCopyWasWrittenIsMadeAgain) {
  Head head;
  write_log(entry(1, 1, commit(head, 5)));
  for (int start = 0; start < 2; ++start) {
    fs::remove(scratch.root / "copy");
    StoreFolder folder(scratch.root, scratch.root / "run");
    import_state_folder(scratch.root, folder, 3, {});
    EXPECT_EQ(Archive::from(folder.load({}).copy.pending.value().body).counter, 6);
  }
  EXPECT_TRUE(fs::exists(scratch.root / "etcd.old/data/member/wal/0.wal"));
}

}  // namespace
}  // namespace hover
