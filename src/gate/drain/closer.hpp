#pragma once

#include "fleet/base/time.hpp"
#include "gate/claims/socket_dump.hpp"
#include "gate/placement/held_addresses.hpp"

namespace hover {

// Aborts connections, perhaps on other threads. The server gets an error, and the kernel sends the client a RST.
class Closer {
 public:
  // Enough to keep every thread busy from one tick to the next, and few enough to be done before a word lapses.
  static constexpr size_t most_pending = 16'384;

  virtual ~Closer() = default;

  // Any that it has not reached by `until` are spared.
  virtual void close(const HeldAddresses& held, std::span<const SocketEntry> sockets, Instant until) = 0;
  // Spares all that are left. None is closed after this returns.
  virtual void stop() = 0;

  // Those that it has closed since the last call. Others had gone already.
  [[nodiscard]] virtual std::vector<Flow> take_closed() = 0;
  // How many it has been given that take_closed() may yet return.
  [[nodiscard]] virtual size_t pending() const = 0;
  [[nodiscard]] size_t room() const { return most_pending - std::min(pending(), most_pending); }
};

}  // namespace hover
