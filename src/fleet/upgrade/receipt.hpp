// How a node knows that the records hold all that a set of format 1 did, without importing it.
#pragma once

#include "fleet/records/schema.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

// The controllers have imported the sets of one epoch up to a counter.
struct ReceiptRecord {
  Dated<bool> imported;  // Its date is that counter, so a join keeps the highest.

  static void fields(auto& self, auto& field) { field(1, self.imported); }
};

[[nodiscard]] inline RecordKey<ReceiptRecord> receipt_key(uint64_t epoch) {
  return {keys_of(fleet_document(), RecordKind::receipt) + std::to_string(epoch)};
}

[[nodiscard]] inline bool has_imported(const Records& records, const Version& version) {
  return receipt_key(version.epoch).in(records).imported.date >= Date::of_counter(version.counter);
}

}  // namespace hover
