#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "fleet/base/codec.hpp"
#include "os/fd.hpp"

namespace hover {

// The file's bytes, or nothing if it does not exist. Throws Error if it cannot be read or is over `max_size`.
[[nodiscard]] std::optional<Bytes> read_file(const std::filesystem::path& path, size_t max_size);

// Empty if it is missing, larger than `max_size` or on a bad block. Throws Error if the host is short of something.
[[nodiscard]] Bytes read_or_nothing(const std::filesystem::path& path, size_t max_size);

// After a crash or a power loss the file holds either all of `bytes` or what it held before.
void replace_file(const std::filesystem::path& path, ByteView bytes, unsigned mode = 0600);

// The same, without waiting for the disk. A power loss may leave the file empty or cut short.
void replace_file_lazily(const std::filesystem::path& path, ByteView bytes);

// Adds to the end of a file that exists, without waiting for the disk.
void append_to_file(const std::filesystem::path& path, ByteView bytes);

// The same, and returns once the disk has them. After a power loss the file may end in part of them.
void append_to_file_durably(const std::filesystem::path& path, ByteView bytes);

// Makes the folder if need be and holds it for this process. Throws Error if another process holds it.
[[nodiscard]] Fd claim_folder(const std::filesystem::path& path);

// Names this boot of the host.
[[nodiscard]] uint64_t boot_id();

// Zeroed memory whose pages cost nothing until they are touched.
class Mapping {
 public:
  // Private to the process.
  explicit Mapping(size_t size);

  // The first `size` bytes of an open file, shared with whoever else maps it.
  Mapping(int fd, size_t size);

  // A file, made or grown sparsely to `size`. What is written outlives the process.
  Mapping(const std::filesystem::path& path, size_t size);

  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&&) = delete;
  ~Mapping();

  [[nodiscard]] std::span<uint8_t> bytes() const { return bytes_; }

 private:
  std::span<uint8_t> bytes_;
};

}  // namespace hover
