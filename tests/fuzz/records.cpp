// Any rows that pass for well formed make a tree that can be read, joined, signed, stored and loaded again.
#include "fleet/records/tombstones.hpp"
#include "fleet/set/saved_state.hpp"
#include "fuzz/input.hpp"
#include "unit/requests.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  static const std::vector keys{verifying_key({{9}})};
  static const Requests sample = [] {
    Requests store;
    store.add({1}, 3);
    store.ask({service_key(default_name).row({.exists = {true, store.date()}}),
               listener_key(default_name, 443).row({.state = {Listening::open, store.date()}}),
               pool_key(default_name, "canary").row({{true, store.date()}})});
    return store;
  }();
  FuzzedDataProvider input(data, size);

  const bool is_branch = input.ConsumeBool();
  const Records wide = sample.records.with({fleet_key().row({.touched = {true, sample.date()}})});
  const Records page(read_page(fuzz::edited((is_branch ? wide : sample.records).root()->bytes, input)));
  fuzz::require(std::ranges::is_sorted(page.rows(), {}, &Row::key));

  const auto delta = tagged::decode<RecordsDelta>(fuzz::edited(tagged::encode(delta_between({}, wide)), input));
  const std::optional<Records> theirs = delta ? Records().patched(*delta) : std::nullopt;
  if (!theirs) return 0;
  Requests store = sample;
  store.absorb(*theirs);
  fuzz::require(covers(store.records, *theirs));

  const Bytes stored = store_saved_state(view_of(store.copy(), default_name));
  const Bytes damaged = fuzz::edited(stored, input);
  const SavedState loaded = load_saved_state(damaged, keys);
  fuzz::require(loaded.copies.empty() ? damaged != stored
                                      : loaded.copies.front()->records.rows() == store.records.rows());
  return 0;
}
