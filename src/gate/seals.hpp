#pragma once

#include <optional>

#include "fleet/codec.hpp"
#include "packet/gate/tables.hpp"

namespace hover {

// Keeps one boot's cookies from passing for the next one's, and good within their own.
//
// A seal counts periods of time, and the count goes on from boot to boot, so two boots never agree on one. A host that
// has lost the file learns the count from a balancer. If none knows it, one old cookie in 512 passes by chance.
class Seals {
 public:
  // It sets the tables' life and sealing, unless an earlier process of this `life` has. `stored` may be damaged.
  Seals(const GateView& gate, uint64_t life, ByteView stored, uint64_t clock_ms);

  // Whether an earlier process of this boot may have answered SYNs that the tables know nothing of.
  [[nodiscard]] bool lost_tables() const { return lost_tables_; }

  // Takes the sealing that a balancer last heard from this backend. It counts only if the file was lost, and only until
  // a SYN has been answered, whose cookie it would make void.
  void hear_of(const Sealing& former, uint64_t clock_ms);
  void note_answered_syn() { is_a_guess_ = false; }

  // Whenever it yields bytes, write them durably, and give them to the next process.
  [[nodiscard]] std::optional<Bytes> take_to_store(uint64_t clock_ms);

 private:
  void go_on_from(const Sealing& former, uint64_t clock_ms);

  GateTables& tables_;
  std::optional<uint16_t> stored_period_;
  bool lost_tables_ = false;
  bool is_a_guess_ = false;
};

}  // namespace hover
