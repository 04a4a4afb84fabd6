#pragma once

#include <absl/container/flat_hash_map.h>

#include <stop_token>

#include "daemon/gate/host/gate_programs.hpp"
#include "gate/host.hpp"

namespace hover {

// Corrects the programs' list of living connections (bpf/gate/tcp/living.hpp) by each socket dump of the kernel's
// sockets.
class LivingFlows {
 public:
  // A socket that has been away for this long is given up, and its client can be reset.
  static constexpr Duration longest_move = 5min;

  explicit LivingFlows(const GatePrograms& programs) : programs_(programs) {}

  // Each socket that is older than the list takes a system call, so a gate's first call can take seconds.
  // Any one thread at a time may call it.
  void correct(std::span<const SocketEntry> socket_dump, Instant now, const std::stop_token& stop = {});

  // The hashes of the listed connections that have none of these sockets, and so are away. Any thread may ask.
  [[nodiscard]] std::vector<uint64_t> beyond(std::span<const SocketEntry> socket_dump) const;

 private:
  const GatePrograms& programs_;
  absl::flat_hash_map<uint64_t, Instant> away_since_;
};

}  // namespace hover
