#pragma once

#include <filesystem>

#include "control/store/copy_log.hpp"

namespace hover {

// Where a controller keeps what need not outlast the boot, and must not be on the state folder's volume.
[[nodiscard]] std::filesystem::path controller_runtime_dir();

// A controller's copy of the store on disk, the proof that it is not an old one, and etcd's folder.
//
// An old copy has all the right bytes, so the proof lies elsewhere: a mark in the runtime folder says how far the copy
// had come. etcd syncs nothing, so its folder is sealed with the boot that wrote it. A copy is sure if the seal is this
// boot's and the copy reaches the mark.
class StoreFolder {
 public:
  StoreFolder(const std::filesystem::path& state_dir, const std::filesystem::path& runtime_dir);

  [[nodiscard]] bool has_copy() const { return std::filesystem::exists(copy_); }
  // Keeps a damaged file under another name. Throws Error if the host is short of something.
  [[nodiscard]] replication::SavedCopy load(const ControlKey& key);
  // Returns once it is synced, or throws.
  void write(const replication::DiskWrite& write);

  [[nodiscard]] std::filesystem::path etcd_data() const { return etcd_ / "data"; }
  [[nodiscard]] std::filesystem::path etcd_trial() const { return etcd_ / "trial"; }

 private:
  void set_aside(const std::string& suffix) const;
  [[nodiscard]] replication::SavedCopy best_set_aside(const ControlKey& key) const;
  void leave_mark(const replication::Promise& promise);

  std::filesystem::path copy_;
  std::filesystem::path etcd_;
  std::filesystem::path mark_;
  bool sealed_ = false;
  bool warned_ = false;
};

}  // namespace hover
