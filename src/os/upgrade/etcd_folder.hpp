#pragma once

#include <filesystem>

#include "os/upgrade/etcd_files.hpp"

namespace hover {

// An etcd member's data, and the proof that it is not an old copy.
//
// A copy has all the right bytes, so the proof is in what no copy can take along. The seal holds this boot's id and the
// inode number and change time of another file, which only the kernel can set. Renewing it often makes a restore
// overwrite it, even one that skips unchanged files. A volume's snapshot does take those along, and a restore of
// etcd's own files leaves them alone. So a mark, which is kept off the volume too, says how far both had come.
class EtcdFolder {
 public:
  struct Survey {
    Disk disk = Disk::empty;
    uint64_t member = 0;  // etcd's id for it.
    LogEnd log;
    std::optional<TermRecord> term_record;  // Until its cluster has been seen to work.
    Founding cluster;
    Salvage best;  // etcd's chain, or the one that clear() saved if that goes further.
  };

  // `runtime_dir` is on another file system, and need not outlast the boot.
  EtcdFolder(const std::filesystem::path& state_dir, const std::filesystem::path& runtime_dir);

  [[nodiscard]] std::filesystem::path data() const { return root_ / "data"; }
  // Reads all of it.
  [[nodiscard]] Survey survey() const;

  // Vouches that the folder has all that the member has promised. It is `identity`, by etcd's id or by its term
  // record's token, and its log has reached `index`.
  void seal(uint64_t identity, uint64_t index) const;
  void break_seal() const;

  // Saves `keep` and starts an empty folder. One that had a voter's data is kept as etcd.old, in place of the last.
  void clear(const Salvage& keep) const;
  [[nodiscard]] std::optional<Salvage> saved() const;

  // A learner's disk counts as empty.
  [[nodiscard]] bool learner() const;
  void set_learner(bool learner) const;

  [[nodiscard]] std::optional<TermRecord> term_record() const;
  void set_term_record(const TermRecord& term_record) const;

  // The member has caught up with a cluster that works, so its term record and what clear() saved are of no more use.
  void settle() const;

 private:
  [[nodiscard]] bool is_proven(const Survey& survey) const;

  std::filesystem::path root_;
  std::filesystem::path saved_;
  std::filesystem::path far_mark_;
};

}  // namespace hover
