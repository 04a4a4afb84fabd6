#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fleet/messages/list_messages.hpp"
#include "gate/claims/socket_dump.hpp"
#include "gate/host.hpp"

namespace hover {

// This backend's connections with their sequence numbers, each on a line that it keeps for life.
//
// A connection is listed soon after it opens. Its numbers are read again every two seconds while they move, and seldom
// once they have stopped.
class ListedConnections {
 public:
  ListedConnections(const GateView& gate, Host& host) : gate_(gate), tables_(*gate.tables), host_(host) {}

  // The flow's connection may have opened or closed.
  void note(const Flow& flow, Instant now);
  // Finds the connections that no notice told of.
  void note_socket_dump(const SocketDump& socket_dump);
  void tick(Duration elapsed, Instant now);

  [[nodiscard]] size_t lines() const { return lines_.size(); }
  [[nodiscard]] const ListEntry& operator[](uint32_t line) const { return lines_[line]; }
  [[nodiscard]] size_t open_count() const { return line_by_hash_.size(); }
  [[nodiscard]] bool lists_all() const { return lists_all_; }
  // The lines that have changed since the last call.
  [[nodiscard]] std::vector<uint32_t> take_changed() { return std::exchange(changed_, {}); }
  // Whether it has work for an early tick.
  [[nodiscard]] bool is_busy() const { return is_busy_; }

 private:
  void read_sockets(std::span<const Flow> flows, Instant now);
  void amend(const Flow& flow, const SocketView& socket, Instant now);
  void write(uint32_t line, const ListEntry& entry, Instant now);
  void read_new(Instant now);
  void read_again(Duration elapsed, Instant now);

  GateView gate_;
  const GateTables& tables_;
  Host& host_;
  std::deque<ListEntry> lines_;
  std::vector<uint32_t> vacant_;
  absl::flat_hash_map<uint64_t, uint32_t> line_by_hash_;
  std::deque<std::pair<Instant, Flow>> noticed_;
  SocketDump socket_dump_;
  std::span<const SocketEntry> unchecked_;  // The rest of that.
  bool lists_all_ = false;                  // It has been through a socket dump.
  bool has_socket_dump_ = false;
  std::deque<std::pair<Instant, uint32_t>> moving_;  // Lines that changed at their last reading, and their next.
  std::vector<bool> is_moving_;                      // By line.
  size_t next_swept_ = 0;
  double sweeps_due_ = 0;
  std::vector<uint32_t> changed_;
  bool is_busy_ = false;
};

}  // namespace hover
