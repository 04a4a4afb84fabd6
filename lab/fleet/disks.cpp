#include "lab/fleet/disks.hpp"

#include "fleet/base/error.hpp"
#include "lab/fleet/child.hpp"

namespace hover::lab {
namespace {

namespace fs = std::filesystem;

// Unlike std::filesystem::copy, cp keeps the holes in etcd's and the gate's large files.
void copy_folder(const fs::path& from, const fs::path& to) {
  fs::remove_all(to);
  if (fs::exists(from)) run_tool({"cp", "--archive", "--sparse=always", from, to});
}

}  // namespace

void save_old_disk(const Folder& folder, Node node) {
  constexpr int max_attempts = 5;  // The node is running, and may rename a file under cp's hands.
  for (int attempt = 1;; ++attempt) {
    try {
      copy_folder(folder.disk(node), folder.old_disks() / name_of(node));
      return;
    } catch (const Error&) {
      if (attempt == max_attempts) throw;
    }
  }
}

void change_disk(const Folder& folder, Node node, DiskState disk) {
  if (node.kind == NodeKind::backend) node.kind = NodeKind::gate;
  if (disk == DiskState::empty) fs::remove_all(folder.disk(node));
  if (disk == DiskState::old) copy_folder(folder.old_disks() / name_of(node), folder.disk(node));
}

}  // namespace hover::lab
