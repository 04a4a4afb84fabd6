// A balancer's file gives the set that was stored in it, or none.
#include "fleet/set/saved_state.hpp"
#include "fuzz/rig.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  FuzzedDataProvider input(data, size);
  const Bytes stored = store_saved_state(fuzz::backend_set);
  const Bytes damaged = fuzz::edited(stored, input);
  const SavedState loaded = load_saved_state(damaged, fuzz::keys.set);
  const bool is_intact = std::ranges::mismatch(stored, damaged).in1 == stored.end();
  fuzz::require(!loaded.imported && loaded.copies.size() == (is_intact ? 1 : 0));
  fuzz::require(!is_intact || loaded.copies.front()->version == fuzz::backend_set->version);
  return 0;
}
