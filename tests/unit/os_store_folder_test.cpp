#include <gtest/gtest.h>

#include "os/files.hpp"
#include "os/store/store_folder.hpp"
#include "unit/scratch_fleet.hpp"

namespace hover::replication {
namespace {

namespace fs = std::filesystem;

class StoreFolderTest : public testing::Test {
 protected:
  SavedCopy restart() {
    folder_ = {state_, runtime_};
    return folder_.load({});
  }

  void write(uint64_t sequence, bool sure = true) {
    const TermRecord term_record{{1, 1}};
    const Copy copy{{term_record.term, sequence}};
    DiskWrite write{.replaces = true, .promise = {term_record, copy.held(), sure}};
    append_entry(write.bytes, {term_record, copy}, {});
    folder_.write(write);
  }

  ScratchFleet scratch_;
  fs::path state_ = scratch_.root;
  fs::path runtime_ = state_ / "run";
  StoreFolder folder_{state_, runtime_};
};

TEST_F(StoreFolderTest, IsSureAfterARestartButNotAfterAReboot) {
  EXPECT_FALSE(restart().sure);
  write(1);
  EXPECT_TRUE(restart().sure);
  fs::remove_all(runtime_);
  EXPECT_FALSE(restart().sure);
}

TEST_F(StoreFolderTest, OldCopyIsNotSureEvenOnceItHasGrown) {
  write(1);
  const Bytes old = read_or_nothing(state_ / "copy", 1000);
  write(2);
  replace_file(state_ / "copy", old);
  EXPECT_FALSE(restart().sure);
  write(3, false);
  EXPECT_FALSE(restart().sure);
}

TEST_F(StoreFolderTest, DamagedCopyIsKept) {
  write(1);
  fs::resize_file(state_ / "copy", 10);
  EXPECT_FALSE(restart().sure);
  write(2);
  EXPECT_EQ(fs::file_size(state_ / "copy.damaged"), 10);
}

}  // namespace
}  // namespace hover::replication
