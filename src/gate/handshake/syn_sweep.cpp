#include "gate/handshake/syn_sweep.hpp"

#include <span>

namespace hover {
namespace {

constexpr uint64_t whole_sweep_interval_ms = 30'000;

// Far fewer than the SYNs that the programs report before they skip any. So in a flood every sweep is whole.
constexpr size_t most_used_rows = 128;

}  // namespace

void SynSweep::note(SynRow& row) {
  if (used_.size() < most_used_rows) used_.insert(&row);
}

void SynSweep::note_answered(const Flow& flow) { note(gate_.syns(hash_flow(gate_.tables->key, flow))); }

uint32_t SynSweep::sweep_all(uint64_t clock_ms) {
  sweep_all_at_ms_ = clock_ms + whole_sweep_interval_ms;
  used_.clear();
  uint32_t handshakes = 0;
  for (SynRow& row : std::span(gate_.syn_rows(), gate_.layout.rows)) {
    const uint32_t held = row.sweep(clock_ms);
    if (held != 0) note(row);
    handshakes += held;
  }
  return handshakes;
}

uint32_t SynSweep::sweep_quickly(uint64_t clock_ms) {
  if (clock_ms >= sweep_all_at_ms_ || used_.size() == most_used_rows) return sweep_all(clock_ms);
  uint32_t handshakes = 0;
  absl::erase_if(used_, [&](SynRow* row) {
    const uint32_t held = row->sweep(clock_ms);
    handshakes += held;
    return held == 0;
  });
  return handshakes;
}

}  // namespace hover
