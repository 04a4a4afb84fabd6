#include "os/upgrade/etcd_folder.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "os/files.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_saved_bytes = size_t{64} << 20;

struct Seal {
  uint8_t anchor = 0;  // Two files take turns, so that a kill between the two writes leaves the old seal good.
  uint64_t boot = 0;
  uint64_t inode = 0;
  int64_t changed_s = 0;
  int64_t changed_ns = 0;
};

struct Mark {
  Seal seal;
  uint64_t identity = 0;
  uint64_t index = 0;
  Digest log_folder{};  // Zero until etcd has made one.
};

// In place and unsynced: a seal need not outlive the boot.
void overwrite(const fs::path& path, ByteView bytes) {
  const std::string what = "write " + path.string();
  const Fd file(checked(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), what));
  checked(write(file.get(), bytes.data(), bytes.size()), what);
  checked(ftruncate(file.get(), std::ssize(bytes)), what);
}

Bytes read_small(const fs::path& path) { return read_or_nothing(path, 256); }

void sync_folder(const fs::path& path) {
  const Fd folder(checked(open(path.c_str(), O_DIRECTORY | O_CLOEXEC), "open " + path.string()));
  checked(fsync(folder.get()), "sync " + path.string());
}

fs::path anchor_name(uint8_t anchor) { return fmt::format("anchor{}", anchor); }

Seal seal_for(const fs::path& root, uint8_t anchor) {
  struct stat status{};
  if (stat((root / anchor_name(anchor)).c_str(), &status) != 0) return {};
  return {anchor, boot_id(), status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

std::optional<Seal> good_seal(const fs::path& root) {
  const std::optional<Seal> seal = decode<Seal>(read_small(root / "seal"));
  return seal && seal->boot == boot_id() && encode(*seal) == encode(seal_for(root, seal->anchor)) ? seal : std::nullopt;
}

// A copy that is put in its place may get the same inode number, but is born later.
Digest identify_log_folder(const fs::path& data) {
  struct statx status{};
  if (statx(AT_FDCWD, (data / "member/wal").c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return {};
  return digest(encode(std::array<uint64_t, 3>{status.stx_ino, static_cast<uint64_t>(status.stx_btime.tv_sec),
                                               status.stx_btime.tv_nsec}));
}

}  // namespace

EtcdFolder::EtcdFolder(const fs::path& state_dir, const fs::path& runtime_dir)
    : root_(state_dir / "etcd"),
      saved_(state_dir / "saved-chain"),
      far_mark_(
          runtime_dir /
          fmt::format("mark-{:016x}", load<uint64_t>(digest(encode(fs::weakly_canonical(root_).string())).data()))) {}

EtcdFolder::Survey EtcdFolder::survey() const {
  auto [member, chain] = read_etcd_data(data());
  Survey survey{.member = member, .log = chain.position.log, .term_record = term_record()};
  survey.cluster = survey.term_record ? survey.term_record->cluster : chain.position.cluster;
  const bool has_log = !wal_files(data()).empty();
  if (!learner() && (has_log || survey.term_record)) {
    survey.disk = (chain.intact || !has_log) && is_proven(survey) ? Disk::proven : Disk::unproven;
  }
  std::optional<Salvage> earlier = saved();
  const auto goes_further = [&](const ChainPosition& position) {
    return chain.position.sequence == 0 ||
           (position.cluster.line == chain.position.cluster.line && position > chain.position);
  };
  survey.best = earlier && goes_further(earlier->position) ? std::move(*earlier) : std::move(chain);
  return survey;
}

// A release before 0.5.0 leaves no mark, or that of a member which it has since replaced.
bool EtcdFolder::is_proven(const Survey& survey) const {
  const std::array marks = {read_small(far_mark_), read_small(root_ / "mark")};  // The seal is written before them.
  const std::optional<Seal> seal = good_seal(root_);
  if (!seal) return false;
  return std::ranges::all_of(marks, [&](const Bytes& bytes) {
    const std::optional<Mark> mark = decode<Mark>(bytes);
    if (!mark || mark->seal.boot != seal->boot) return true;
    const auto age =
        std::tie(seal->changed_s, seal->changed_ns) <=> std::tie(mark->seal.changed_s, mark->seal.changed_ns);
    const bool same_member =
        mark->identity == survey.member || (survey.term_record && mark->identity == survey.term_record->cluster.token);
    if (!same_member) return std::is_gt(age);
    return std::is_gteq(age) && survey.log.index >= mark->index &&
           (mark->log_folder == Digest{} || mark->log_folder == identify_log_folder(data()));
  });
}

void EtcdFolder::seal(uint64_t identity, uint64_t index) const {
  const std::optional<Seal> old = good_seal(root_);
  const uint8_t anchor = old && old->anchor == 0 ? 1 : 0;
  overwrite(root_ / anchor_name(anchor), encode(anchor));
  const Mark mark{seal_for(root_, anchor), identity, index, identify_log_folder(data())};
  overwrite(root_ / "seal", encode(mark.seal));
  overwrite(root_ / "mark", encode(mark));
  try {
    fs::create_directories(far_mark_.parent_path());
    overwrite(far_mark_, encode(mark));
  } catch (const std::exception& error) {
    static std::once_flag warned;
    std::call_once(warned, [&] {
      spdlog::warn("a rollback of the state folder's volume would go unnoticed: {}; set RUNTIME_DIRECTORY",
                   error.what());
    });
  }
}

void EtcdFolder::break_seal() const { fs::remove(root_ / "seal"); }

void EtcdFolder::clear(const Salvage& keep) const {
  if (keep.position.sequence > 0) replace_file(saved_, encode_checked(keep));
  break_seal();
  if (!learner() && !term_record() && !wal_files(data()).empty()) {
    const fs::path aside = fs::path(root_) += ".old";
    fs::remove_all(aside);
    fs::rename(root_, aside);
  }
  fs::remove_all(data());
  fs::remove_all(root_);
  fs::create_directories(data());
  fs::permissions(data(), fs::perms::owner_all);
  sync_folder(root_.parent_path());
}

std::optional<Salvage> EtcdFolder::saved() const {
  return decode_checked<Salvage>(read_or_nothing(saved_, max_saved_bytes));
}

bool EtcdFolder::learner() const { return fs::exists(root_ / "learner"); }

void EtcdFolder::set_learner(bool learner) const {
  if (learner) return replace_file(root_ / "learner", {});
  fs::remove(root_ / "learner");
  sync_folder(root_);
}

std::optional<TermRecord> EtcdFolder::term_record() const {
  return decode_checked<TermRecord>(read_small(root_ / "charter"));
}

void EtcdFolder::set_term_record(const TermRecord& term_record) const {
  replace_file(root_ / "charter", encode_checked(term_record));
}

void EtcdFolder::settle() const {
  fs::remove(root_ / "charter");
  fs::remove(saved_);
}

}  // namespace hover
