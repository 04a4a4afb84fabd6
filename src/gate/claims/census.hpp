#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "packet/address.hpp"

namespace hover {

// One socket of the service, in a list of them all.
struct Sighting {
  Flow flow;
  bool live = false;         // Or else it is in TIME_WAIT.
  bool finished = false;     // Its server has no more to send.
  bool half_closed = false;  // But it still reads, so the connection counts.
  uint32_t silent_ms = 0;    // Since data last passed either way, if the census asked for that.
  // The kernel needs these two to find the same socket again.
  uint32_t bound_device = 0;
  uint32_t cookie[2] = {};
};

// A listing of the services' sockets, and so of what is still connected. Copies share it, and any thread may read it.
class Census {
 public:
  Census() : Census(std::vector<Sighting>{}) {}

  // It sorts them, so make a large one on the thread that listed them.
  Census(std::vector<Sighting> sockets) {  // NOLINT(google-explicit-constructor)
    const auto remnants = std::ranges::partition(sockets, &Sighting::live);
    live_ = sockets.size() - remnants.size();
    const auto live = std::span(sockets).first(live_);
    if (!std::ranges::is_sorted(live, std::greater(), &Sighting::silent_ms))
      std::ranges::sort(live, std::greater(), &Sighting::silent_ms);
    sockets_ = std::make_shared<const std::vector<Sighting>>(std::move(sockets));
  }

  [[nodiscard]] std::span<const Sighting> all() const { return *sockets_; }
  // Longest silent first.
  [[nodiscard]] std::span<const Sighting> live() const { return all().first(live_); }

  // Whether no phone is connected, even by a socket that is half closed or is being moved.
  [[nodiscard]] bool is_empty() const { return live_ == 0 && moving.empty(); }

  // The hashes of the connections whose sockets are away.
  std::vector<uint64_t> moving;
  // The addresses at which the host is connected to its own server. Such a call is no phone's, and is not listed.
  std::vector<Address> self_called;

 private:
  std::shared_ptr<const std::vector<Sighting>> sockets_;
  size_t live_;
};

}  // namespace hover
