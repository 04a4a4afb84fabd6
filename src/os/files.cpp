#include "os/files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include "fleet/channel/crypto.hpp"

namespace hover {
namespace {

Fd open_path(const std::filesystem::path& path, int flags, unsigned mode = 0600) {
  return Fd(checked(open(path.c_str(), flags | O_CLOEXEC, mode), fmt::format("open {}", path.string())));
}

Fd open_sparse(const std::filesystem::path& path, size_t size) {
  Fd file = open_path(path, O_RDWR | O_CREAT);
  checked(ftruncate(file.get(), static_cast<off_t>(size)), fmt::format("size {}", path.string()));
  return file;
}

void write_whole(const Fd& file, ByteView bytes, const std::string& what) {
  while (!bytes.empty()) bytes = bytes.subspan(checked(write(file.get(), bytes.data(), bytes.size()), what));
}

void write_and_rename(const std::filesystem::path& path, ByteView bytes, unsigned mode, bool durably) {
  const std::string what = fmt::format("write {}", path.string());
  const std::filesystem::path draft = path.string() + ".new";
  const Fd file = open_path(draft, O_WRONLY | O_CREAT | O_TRUNC, mode);
  write_whole(file, bytes, what);
  if (durably) checked(fsync(file.get()), what);
  checked(rename(draft.c_str(), path.c_str()), what);
  if (durably) checked(fsync(open_path(std::filesystem::absolute(path).parent_path(), O_RDONLY).get()), what);
}

std::span<uint8_t> map(int fd, size_t size, int flags) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, fd, 0);
  if (memory == MAP_FAILED) fail(fmt::format("map {} bytes", size));
  return {static_cast<uint8_t*>(memory), size};
}

}  // namespace

std::optional<Bytes> read_file(const std::filesystem::path& path, size_t max_size) {
  const std::string what = fmt::format("read {}", path.string());
  const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0 && errno == ENOENT) return std::nullopt;
  const Fd file(checked(fd, what));
  Bytes bytes;
  std::array<uint8_t, 16'384> chunk{};
  while (const ssize_t size = checked(read(file.get(), chunk.data(), chunk.size()), what)) {
    bytes.insert(bytes.end(), chunk.begin(), chunk.begin() + size);
    if (bytes.size() > max_size) throw Error("{} is over the limit of {} bytes", path.string(), max_size);
  }
  return bytes;
}

Bytes read_or_nothing(const std::filesystem::path& path, size_t max_size) {
  try {
    return read_file(path, max_size).value_or(Bytes{});
  } catch (const SystemError& error) {
    if (error.is_shortage()) throw;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is too large.
  }
  return {};
}

void replace_file(const std::filesystem::path& path, ByteView bytes, unsigned mode) {
  write_and_rename(path, bytes, mode, true);
}

void replace_file_lazily(const std::filesystem::path& path, ByteView bytes) {
  write_and_rename(path, bytes, 0600, false);
}

void append_to_file(const std::filesystem::path& path, ByteView bytes) {
  write_whole(open_path(path, O_WRONLY | O_APPEND), bytes, fmt::format("write {}", path.string()));
}

void append_to_file_durably(const std::filesystem::path& path, ByteView bytes) {
  const std::string what = fmt::format("write {}", path.string());
  const Fd file = open_path(path, O_WRONLY | O_APPEND);
  write_whole(file, bytes, what);
  checked(fdatasync(file.get()), what);
}

Fd claim_folder(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) fail(fmt::format("make {}", path.string()), error.value());
  Fd folder = open_path(path, O_RDONLY | O_DIRECTORY);
  if (flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("--state-dir: another process is using {}; stop it, or give each node its own folder", path.string());
  }
  return folder;
}

uint64_t boot_id() { return load<uint64_t>(digest(read_file("/proc/sys/kernel/random/boot_id", 64).value()).data()); }

Mapping::Mapping(size_t size) : bytes_(map(-1, size, MAP_PRIVATE | MAP_ANONYMOUS)) {}

Mapping::Mapping(int fd, size_t size) : bytes_(map(fd, size, MAP_SHARED)) {}

Mapping::Mapping(const std::filesystem::path& path, size_t size) : Mapping(open_sparse(path, size).get(), size) {}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace hover
