#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "fleet/base/codec.hpp"
#include "packet/gate/tables.hpp"

namespace hover {

// Keeps one boot's cookies from passing for the next one's, and good within their own.
//
// A seal counts periods of time, and the count goes on from boot to boot, so two boots never agree on one. A host that
// has lost the file learns the count from a balancer or a controller. But any of those may be out of date, and one old
// cookie in 512 then has a good seal. So while cookies from before its tables may be about, a gate takes one that it
// has forgotten only from a client that has sent no byte (journal/handshake/new-tables.md).
class Seals {
 public:
  // It sets the tables' life and sealing, unless an earlier process of this `life` has. `stored` may be damaged.
  Seals(const GateView& gate, uint64_t life, ByteView stored, uint64_t clock_ms);

  // Takes the sealing that a poller last heard from this backend. It counts only if the file was lost, and only until
  // a SYN has been answered, whose cookie it would make void.
  void hear_of(const Sealing& former, uint64_t clock_ms);
  void note_answered_syn() { is_a_guess_ = false; }

  // Ends the period early whenever an eighth of the spent cookies have been replaced. A cookie is then void before it
  // is forgotten, and a late copy of its SYN gets another. No flood stops that, so a handshake that the cache has lost
  // before it got a reprieve must finish within two such turns (journal/spent-cookies.md).
  void tick(uint64_t clock_ms);

  // The last three periods of earlier boots, latest first. So reboots in quick succession forget no handshake, and a
  // stranger's chance of passing for one does not grow with them.
  using Periods = std::array<Sealing, 3>;
  [[nodiscard]] Periods former_periods() const;

  // Whenever it yields bytes, write them durably, and give them to the next process.
  [[nodiscard]] std::optional<Bytes> take_to_store(uint64_t clock_ms);

 private:
  void go_on_from(const Sealing& former, uint64_t clock_ms);
  void turn(uint64_t clock_ms);
  void end_needless_reprieves(uint64_t clock_ms);
  void list_pending(uint64_t clock_ms);
  [[nodiscard]] uint32_t sample_spent() const;

  GateView gate_;
  GateTables& tables_;
  uint32_t spent_at_turn_ = sample_spent();
  absl::btree_map<uint64_t, uint64_t> reprieves_;  // When each handshake was answered, by its SpentRow::reprieve_key().
  std::optional<Periods> former_;                  // None if the file lacked them.
  Periods latest_{};                               // The same, but with this boot's.
  std::optional<uint16_t> stored_period_;
  bool is_a_guess_ = false;
};

}  // namespace hover
