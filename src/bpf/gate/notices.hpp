// SPDX-License-Identifier: MIT OR GPL-2.0
// How the gate's programs tell its process what has happened.
#pragma once

#include "bpf/interface.hpp"
#include "packet/gate/tables.hpp"

// The next process takes over a map of the same name, so a name changes with its map's layout.
// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] MappedValue hover_tables_2;
[[gnu::section(".maps")]] RingBuffer hover_notices_1;
}
// NOLINTEND(misc-definitions-in-headers)

namespace hover {

HOVER_INLINE GateTables* find_tables() { return only_value<GateTables>(&hover_tables_2); }

HOVER_INLINE void notify(Notice::Kind kind, const Flow& flow, const Syn& syn,
                         Notice::Ending ending = Notice::Ending::other) {
  if (kind == Notice::Kind::none) return;
  void* ring = own(&hover_notices_1);
  if (ring == nullptr) return;
  auto* notice = call<Notice*>(BPF_FUNC_ringbuf_reserve, ring, sizeof(Notice), 0ULL);
  if (notice == nullptr) {
    GateTables* tables = find_tables();
    if (tables != nullptr && kind != Notice::Kind::answered) tables->lost_notice.set(1);
    return;
  }
  *notice = {flow, syn, kind, ending};
  call<void>(BPF_FUNC_ringbuf_submit, notice, uint64_t{BPF_RB_NO_WAKEUP});
}

}  // namespace hover
