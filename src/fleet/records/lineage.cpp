#include "fleet/records/lineage.hpp"

#include "fleet/records/tombstones.hpp"

namespace hover {
namespace {

struct AncestorRecord {
  Dated<bool> is_taken_in;  // Up to this date.

  static void fields(auto& self, auto& field) { field(1, self.is_taken_in); }
};

RecordKey<AncestorRecord> ancestor_key(uint64_t founding) {
  return {keys_of(fleet_document(), RecordKind::ancestor) + std::to_string(founding)};
}

}  // namespace

Records with_lineage(const Records& joined, const Records& ours, const Records& theirs, uint64_t founding) {
  std::vector<Row> rows;
  for (const Records* taken : {&ours, &theirs}) {
    if (!taken->is_whole() || is_beyond_horizon(ours, *taken)) continue;  // Only a part of it has come in.
    const Date last = taken->latest();
    if (last.clock >= Date::least_clock && last.founding != founding)
      rows.push_back(ancestor_key(last.founding).row({{true, last}}));
  }
  return joined.with(std::move(rows));
}

Records with_own_lineage(const Records& records) {
  return records.with({ancestor_key(records.latest().founding).row({{true, records.latest()}})});
}

bool has_heard_of(const Records& records, Foundings any) {
  return std::ranges::any_of(any, [&](uint64_t one) { return records.find(ancestor_key(one).text).has_value(); });
}

bool descends_from(const Records& ours, const Records& theirs) {
  const Date last = theirs.latest();
  return ancestor_key(last.founding).in(ours).is_taken_in.date >= last;
}

}  // namespace hover
