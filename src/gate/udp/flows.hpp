#pragma once

#include <absl/container/flat_hash_map.h>

#include "fleet/set/pool_doors.hpp"
#include "gate/claims/claims.hpp"
#include "gate/udp/host.hpp"

namespace hover {

// The process's part in UDP. It opens and shuts the ports, and claims and counts what the programs have recorded. It
// keeps nothing that the next process cannot read from the table.
class UdpFlows {
 public:
  UdpFlows(Host& host, Claims& claims, IdField id_field)
      : host_(host), udp_(host.udp()), claims_(claims), id_field_(id_field) {}

  // `doors` are all of the pool's. A port that is no longer among them keeps its clients.
  void follow(std::span<const PoolDoor> doors);
  // Brings the claims up to date with the rows that have changed. Call it before a poll is answered.
  void take_changes();
  // Goes through some more of the table, for what only time changes. With `must_close` it forgets every client.
  void tick(Duration elapsed, bool must_close);

  // Whether it has yet to read a table that it has inherited. Call work() until it has.
  [[nodiscard]] bool is_busy() const { return udp_ != nullptr && !has_read_all_ && udp_->rows().first != nullptr; }
  void work();

  // Those that the server has lately answered.
  [[nodiscard]] uint32_t connections() const { return connections_; }
  // Whether a client may be in the middle of a handshake.
  [[nodiscard]] bool has_handshakes() const;
  // As in GateStatus.
  [[nodiscard]] uint32_t id_lengths() const;
  // The addresses at which it may have clients.
  [[nodiscard]] std::vector<Address> addresses() const;

 private:
  // What is claimed and counted for one record.
  struct Held {
    std::array<uint64_t, 3> hashes{};  // Its flow's, and its IDs'. Zero for none.
    bool counts = false;
  };

  [[nodiscard]] uint32_t now_s() const { return host_.clock_ms() / 1000; }
  void open(const PoolDoor& at);
  void claim_servers(UdpState& state);
  void sweep(uint32_t rows);
  void end_pass();
  void read_row(const UdpRows& rows, uint32_t index, uint32_t now_s);
  void replace(uint32_t index, uint32_t way, const Held& before, const Held& after);
  [[nodiscard]] Held worth_holding(uint64_t flow, const UdpRecord& record, const Held& held, uint32_t now_s);

  Host& host_;
  UdpHost* udp_;
  Claims& claims_;
  IdField id_field_;
  std::vector<uint64_t> servers_;  // The UdpPort::server values that are claimed.
  absl::flat_hash_map<UdpPlace, Held> held_;
  std::vector<uint8_t> held_ways_;  // By row: a bit for each record that is in `held_`.
  double unproven_claims_ = 0;      // How many more may be made.
  uint32_t connections_ = 0;
  bool has_read_all_ = false;
  bool must_close_ = false;

  // The pass through the table that is under way.
  double rows_due_ = 0;
  uint32_t next_row_ = 0;
  uint64_t ports_in_use_ = UINT64_MAX;  // A bit for each place that was open when it began, or has had a record since.
  static_assert(UdpState::max_ports <= 64);
};

}  // namespace hover
