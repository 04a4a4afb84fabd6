#include "os/store/store_folder.hpp"

#include <spdlog/spdlog.h>

#include "os/files.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_copy_bytes = size_t{1} << 30;
constexpr size_t max_mark_bytes = 256;

struct CopyMark {
  replication::Term entered;
  replication::Position held;
};

}  // namespace

fs::path controller_runtime_dir() {
  const char* given = secure_getenv("RUNTIME_DIRECTORY");
  return given != nullptr ? given : "/run/windhover-controller";
}

StoreFolder::StoreFolder(const fs::path& state_dir, const fs::path& runtime_dir)
    : copy_(state_dir / "copy"), etcd_(state_dir / "etcd") {
  const Digest name = digest(encode(fs::weakly_canonical(copy_).string()));
  mark_ = runtime_dir / fmt::format("copy-{:016x}", hover::load<uint64_t>(name.data()));
}

replication::SavedCopy StoreFolder::load(const ControlKey& key) {
  const Bytes file = read_or_nothing(copy_, max_copy_bytes);
  replication::SavedCopy saved = replication::read_copy(file, key);
  if (saved.foreign) {
    // It may be the only good copy, so it gets a name that no later start overwrites.
    set_aside(fmt::format(".foreign-{:016x}", hover::load<uint64_t>(digest(file).data())));
    return best_set_aside(key);
  }
  if (saved.damaged || (file.empty() && has_copy())) set_aside(".damaged");
  const std::optional<CopyMark> mark = decode<CopyMark>(read_or_nothing(mark_, max_mark_bytes));
  sealed_ = saved.sure = read_or_nothing(etcd_ / "seal", max_mark_bytes) == encode(boot_id()) && mark &&
                         saved.term_record.term >= mark->entered && saved.copy.held() >= mark->held;
  return saved;
}

void StoreFolder::set_aside(const std::string& suffix) const {
  const fs::path aside = fs::path(copy_) += suffix;
  spdlog::warn(
      "{} is cut short, damaged or signed with another flow key; its sound part is used, and all of it is kept as {}",
      copy_.string(), aside.string());
  fs::remove(aside);
  fs::create_hard_link(copy_, aside);  // The first write replaces the file.
}

// Finds the copy again once a start with the wrong keys has been put right.
replication::SavedCopy StoreFolder::best_set_aside(const ControlKey& key) const {
  replication::SavedCopy best;
  for (const fs::directory_entry& file : fs::directory_iterator(copy_.parent_path())) {
    if (!file.path().filename().string().starts_with("copy.foreign-")) continue;
    replication::SavedCopy saved = replication::read_copy(read_or_nothing(file, max_copy_bytes), key);
    if (saved.copy.held() > best.copy.held()) best = std::move(saved);
  }
  return best;
}

void StoreFolder::write(const replication::DiskWrite& write) {
  // The seal goes first, or an old copy could grow until it passed the mark.
  if (!write.promise.sure) {
    fs::remove(etcd_ / "seal");
    sealed_ = false;
  }
  if (write.replaces) {
    replace_file(copy_, write.bytes);
  } else {
    append_to_file_durably(copy_, write.bytes);
  }
  if (write.promise.sure) leave_mark(write.promise);
}

void StoreFolder::leave_mark(const replication::Promise& promise) {
  try {
    if (!sealed_) fs::create_directories(mark_.parent_path());
    replace_file_lazily(mark_, encode(CopyMark{promise.term_record.term, promise.held}));
    if (std::exchange(sealed_, true)) return;
    fs::create_directories(etcd_);
    replace_file_lazily(etcd_ / "seal", encode(boot_id()));
  } catch (const std::exception& error) {
    sealed_ = false;
    fs::remove(etcd_ / "seal");
    if (!std::exchange(warned_, true))
      spdlog::warn("a restart of this controller will count as a reboot: {}; set RUNTIME_DIRECTORY", error.what());
  }
}

}  // namespace hover
