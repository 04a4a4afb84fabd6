#include "fleet/records/tombstones.hpp"

#include "fleet/records/blocks.hpp"
#include "fleet/records/membership.hpp"

namespace hover {
namespace {

// Whether the row's service has been removed, and has got at least this far.
bool has_reached(ServiceStage stage, const Records& records, const Row& row) {
  const ServiceRecord service = service_key(service_in(row.key)).in(records);
  return service.exists.date && stage_of(service) >= stage;
}

bool is_tombstone(const Records& records, const Row& row) {
  switch (kind_in(row.key)) {
    case RecordKind::member:
      return !membership_of(records, row).backend.is_member();
    case RecordKind::listener:
      return record_in<ListenerRecord>(row).state.value == Listening::forgotten ||
             has_reached(ServiceStage::gone, records, row);
    case RecordKind::service:
    case RecordKind::pool:
      return has_reached(ServiceStage::gone, records, row);
    case RecordKind::node:
      return !record_in<NodeRecord>(row).is_enrolled.value_or(true);
    case RecordKind::boot:
      return record_in<BootRecord>(row).has_ended.value;
    default:
      return false;
  }
}

uint64_t clock_of(const Row& row) { return latest_date(row).value_or(Date{}).clock; }
uint64_t horizon_of(const Records& records) { return fleet_key().in(records).horizon.value; }

// Whether a row that the horizon's records lack is a removal that they have finished and forgotten. A removal's end has
// the removal's own date, so a copy from after the horizon may still show it under way.
bool is_forgotten(uint64_t horizon, const Records& theirs, const Row& row) {
  if (clock_of(row) >= horizon) return false;
  if (kind_in(row.key) == RecordKind::member) return membership_of(theirs, row).backend.state >= BackendState::leaving;
  return is_tombstone(theirs, row) || has_reached(ServiceStage::draining, theirs, row);
}

}  // namespace

Records without_old_tombstones(const Records& records, const Date& now, size_t kept) {
  std::vector<std::tuple<uint64_t, std::string, size_t>> tombstones;
  size_t bytes = 0;
  for (const Row& row : records.rows()) {
    if (!is_tombstone(records, row)) continue;
    tombstones.emplace_back(clock_of(row), row.key, row.key.size() + row.cells.size());
    bytes += row.key.size() + row.cells.size();
  }
  if (tombstones.size() <= kept) return records;
  std::ranges::sort(tombstones);
  const size_t excess = tombstones.size() - std::min(tombstones.size(), most_tombstones_per_kept * kept);
  tombstones.resize(tombstones.size() - kept);

  RecordsDelta delta;
  uint64_t horizon = horizon_of(records);
  for (auto& [clock, key, size] : tombstones) {
    const bool have_room = delta.erased.size() >= excess && bytes <= most_tombstone_bytes;
    if (have_room && clock + tombstone_life_us > now.clock) break;
    bytes -= size;
    horizon = std::max(horizon, clock + 1);
    delta.erased.push_back(std::move(key));
  }
  if (delta.erased.empty()) return records;
  // The horizon is its own date, so that a join keeps the later of two.
  const Row moved = fleet_key().row({.touched = {true, now}, .horizon = {horizon, {horizon}}});
  return records.patched(delta).value_or(records).with({moved});
}

bool covers(const Records& ours, const Records& theirs) {
  const uint64_t horizon = horizon_of(ours);
  const auto is_known = [&](const Row* our, const Row& their) {
    if (our != nullptr) return join(*our, their).cells == our->cells;
    return is_forgotten(horizon, theirs, their) || has_erased_bundle(ours, their);
  };
  bool is_covered = true;
  for_each_difference(ours, theirs, [&](const Row* our, const Row* their) {
    is_covered = is_covered && (their == nullptr || is_known(our, *their));
  });
  return is_covered;
}

Records without_forgotten(const Records& ours, const Records& theirs) {
  const uint64_t horizon = horizon_of(ours);
  RecordsDelta delta;
  for_each_difference(ours, theirs, [&](const Row* our, const Row* their) {
    if (our == nullptr && their != nullptr && is_forgotten(horizon, theirs, *their)) delta.erased.push_back(their->key);
  });
  return theirs.patched(delta).value_or(theirs);
}

bool is_beyond_horizon(const Records& ours, const Records& theirs) { return theirs.latest().clock < horizon_of(ours); }

Records joinable_part(const Records& ours, const Records& theirs) {
  if (!is_beyond_horizon(ours, theirs)) return theirs;
  RecordsDelta delta;
  for_each_difference(ours, theirs, [&](const Row* our, const Row* their) {
    if (our == nullptr && kind_in(their->key) != RecordKind::block) delta.erased.push_back(their->key);
  });
  return theirs.patched(delta).value_or(Records());
}

bool may_have_forgotten(const Records& ours, const Row& row, const Date& made) {
  return made.clock < horizon_of(ours) && !ours.find(row.key);
}

bool supersedes(const SignedCopy& newer, const SignedCopy& older) {
  return newer.version == older.version || (newer.version > older.version && covers(newer.records, older.records));
}

}  // namespace hover
