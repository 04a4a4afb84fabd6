#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "fleet/base/time.hpp"
#include "os/fd.hpp"

namespace hover::lab {

void write_all(int descriptor, std::string_view bytes);

// A pipe or stream socket that carries lines, and runs of bytes between them.
class Stream {
 public:
  explicit Stream(Fd fd) : fd_(std::move(fd)) {}

  void write_line(std::string_view line) const { write_all(fd_.get(), std::string(line) + '\n'); }
  // Empty if the stream has ended, or has been silent for that long.
  [[nodiscard]] std::optional<std::string> read_line(Duration patience);
  // Up to `most` bytes. None if the stream has ended, or has been silent for that long.
  [[nodiscard]] std::string read_some(std::size_t most, Duration patience);

  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] int descriptor() const { return fd_.get(); }

 private:
  bool fill(Duration patience);

  Fd fd_;
  std::string buffer_;
  bool ended_ = false;
};

}  // namespace hover::lab
