#pragma once

#include <span>
#include <string>

#include "fleet/base/codec.hpp"
#include "os/fd.hpp"

namespace hover {

// One queue of a multi-queue TUN device, which it makes if need be. Never blocks.
class TunQueue {
 public:
  // A persistent device outlives the process, and drops what it is sent while nobody reads it.
  enum class Lifetime : uint8_t { process, persistent };

  TunQueue(const std::string& device, Lifetime lifetime);

  // The next IP packet, in `buffer`. Empty if none is waiting.
  [[nodiscard]] std::span<uint8_t> read(std::span<uint8_t> buffer) const;

  // Hands the kernel an IP packet. By the time it returns, TCP has seen it.
  [[nodiscard]] bool write(ByteView packet) const;

  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fd fd_;
};

}  // namespace hover
