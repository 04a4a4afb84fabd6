#include "daemon/gate/claims/living_flows.hpp"

#include <absl/container/flat_hash_set.h>

#include "gate/placement/held_addresses.hpp"

namespace hover {

void LivingFlows::correct(std::span<const SocketEntry> socket_dump, Instant now, const std::stop_token& stop) {
  const GateTables& tables = *programs_.view().tables;
  const HeldAddresses held(programs_.view());
  const int list = programs_.living_fd();
  const std::vector<uint64_t> listed = list_keys(list);
  absl::flat_hash_set<uint64_t> unseen(listed.begin(), listed.end());
  for (const SocketEntry& socket : socket_dump) {
    if (stop.stop_requested()) return;
    const bool is_listed = unseen.erase(hash_flow(tables.key, socket.flow).bits) != 0;
    // The socket dump is already out of date, so the programs decide by the socket as it is now.
    if (is_listed ? !socket.live : socket.live && (!socket.finished || socket.half_closed))
      std::ignore = programs_.look(held.address_for(socket.flow), socket.flow);
  }

  absl::erase_if(away_since_, [&](const auto& away) { return !unseen.contains(away.first); });
  for (const uint64_t hash : unseen) {
    if (now - away_since_.try_emplace(hash, now).first->second < longest_move) continue;
    erase_key(list, hash);
    away_since_.erase(hash);
  }
}

std::vector<uint64_t> LivingFlows::beyond(std::span<const SocketEntry> socket_dump) const {
  const std::vector<uint64_t> listed = list_keys(programs_.living_fd());
  absl::flat_hash_set<uint64_t> unseen(listed.begin(), listed.end());
  for (const SocketEntry& socket : socket_dump) unseen.erase(hash_flow(programs_.view().tables->key, socket.flow).bits);
  return {unseen.begin(), unseen.end()};
}

}  // namespace hover
