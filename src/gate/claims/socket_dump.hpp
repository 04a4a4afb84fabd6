#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "packet/address.hpp"

namespace hover {

// One socket of the service, in a list of them all.
struct SocketEntry {
  Flow flow;
  bool live = false;         // Or else it is in TIME_WAIT.
  bool finished = false;     // Its server has no more to send.
  bool half_closed = false;  // But it still reads, so the connection counts.
  uint32_t silent_ms = 0;    // Since data last passed either way, if the socket dump asked for that.
  // The kernel needs these two to find the same socket again.
  uint32_t bound_device = 0;
  uint32_t cookie[2] = {};
};

// A listing of the services' sockets, and so of what is still connected. Copies share it, and any thread may read it.
class SocketDump {
 public:
  SocketDump() : SocketDump(std::vector<SocketEntry>{}) {}

  // It sorts them, so make a large one on the thread that listed them.
  SocketDump(std::vector<SocketEntry> sockets) {  // NOLINT(google-explicit-constructor)
    const auto remnants = std::ranges::partition(sockets, &SocketEntry::live);
    live_ = sockets.size() - remnants.size();
    const auto live = std::span(sockets).first(live_);
    if (!std::ranges::is_sorted(live, std::greater(), &SocketEntry::silent_ms))
      std::ranges::sort(live, std::greater(), &SocketEntry::silent_ms);
    sockets_ = std::make_shared<const std::vector<SocketEntry>>(std::move(sockets));
  }

  [[nodiscard]] std::span<const SocketEntry> all() const { return *sockets_; }
  // Longest silent first.
  [[nodiscard]] std::span<const SocketEntry> live() const { return all().first(live_); }

  // Whether no client is connected, even by a socket that is half closed or is being moved.
  [[nodiscard]] bool is_empty() const { return live_ == 0 && moving.empty(); }

  // The hashes of the connections whose sockets are away.
  std::vector<uint64_t> moving;
  // The addresses at which the host is connected to its own server. Such a call is no client's, and is not listed.
  std::vector<Address> self_called;

 private:
  std::shared_ptr<const std::vector<SocketEntry>> sockets_;
  size_t live_;
};

}  // namespace hover
