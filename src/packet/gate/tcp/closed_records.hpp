// SPDX-License-Identifier: MIT OR GPL-2.0
// The record that a socket leaves as it ends. It proves that a late packet is of a connection that was here and has
// gone, so that the client can be reset.
#pragma once

#include "packet/gate/tcp/socket_view.hpp"
#include "packet/hash.hpp"

namespace hover {

struct ClosedRecord {
  uint32_t flow_tag = 0;  // Never zero in one that is used.
  uint32_t cookie = 0;
  uint32_t receive_next = 0;
  uint32_t reach = 0;  // Of the client's sequence numbers, to either side.
  uint32_t oldest_ack = 0;
  uint32_t send_next = 0;
  uint32_t made_at_ms = 0;
  uint8_t stamp_count = 0;  // The last that it sent.
  bool stamped = false;

  HOVER_INLINE static uint32_t tag_for(FlowHash hash) { return hash.high() | 1; }

  [[nodiscard]] HOVER_INLINE bool fits(const Numbers& numbers) const {
    return Position{receive_next, reach, reach, oldest_ack, send_next}.fits(numbers);
  }
};

// The closed records of the flows that hash alike. There is no lock: a closed record that is read while it is written
// mixes the numbers of two, and fits no more packets than a stranger's would.
class alignas(64) ClosedRecordRow {
 public:
  static constexpr uint32_t ways = 4;

  template <typename Test>
  [[nodiscard]] HOVER_INLINE const ClosedRecord* find(FlowHash hash, Test test) const {
    for (const ClosedRecord& closed_record : closed_records_) {
      if (closed_record.flow_tag == ClosedRecord::tag_for(hash) && test(closed_record)) return &closed_record;
    }
    return nullptr;
  }

  [[nodiscard]] HOVER_INLINE bool has_owner(FlowHash hash, const Numbers& numbers) const {
    return numbers.proof == Proof::seq_and_ack &&
           find(hash, [&](const ClosedRecord& closed_record)
                          __attribute__((always_inline)) { return closed_record.fits(numbers); }) != nullptr;
  }

  // Takes the place of the same connection's, or else of the oldest.
  HOVER_INLINE void add(const ClosedRecord& closed_record) {
    ClosedRecord* victim = &closed_records_[0];
    uint32_t greatest_age = 0;
    for (ClosedRecord& held : closed_records_) {
      const bool same = held.flow_tag == closed_record.flow_tag && held.cookie == closed_record.cookie;
      const uint32_t age = same                 ? ~0U
                           : held.flow_tag == 0 ? ~0U - 1
                                                : (closed_record.made_at_ms - held.made_at_ms + 1000) / 2;
      if (age > greatest_age) victim = &held, greatest_age = age;
    }
    *victim = closed_record;
  }

 private:
  ClosedRecord closed_records_[ways];
};

}  // namespace hover
