#include "control/upgrade/parts.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr uint32_t first_network = 0xef02;

Ipv4 note_address(BackendId id, Part part) {
  return {(first_network + static_cast<uint32_t>(part)) << 16 | index_of(id)};
}

bool holds(const BackendSet& set, const Backend& note) {
  const size_t index = index_of(backend_id(note.address.value));
  return index < set.backends.size() && note.changed_at == set.backends[index].changed_at &&
         drain_counter(note.drain) < note.changed_at;
}

}  // namespace

bool is_part_note(const Backend& entry) {
  return is_note(entry) && (entry.address.value >> 16) - first_network < all_parts.size() && entry.weight == max_weight;
}

void pad_to(Roster& roster, BackendId id) {
  while (roster.set.backends.size() <= index_of(id)) {
    const BackendId next = backend_id(roster.set.backends.size());
    put_entry(roster, {next, note_address(next, Part::place), max_weight, BackendState::removed, drain_has_deadline},
              false);
  }
}

PartNotes::PartNotes(const BackendSet& set, uint64_t spare_before) {
  for (const Backend& note : set.backends) {
    if (!is_part_note(note)) continue;
    ++count_;
    ids_[note.address] = note.id;
    if (!holds(set, note)) ++spent_;
    if (!holds(set, note) || note.changed_at < spare_before) spare_.push_back(note);
  }
  std::ranges::sort(spare_, std::greater{},
                    [&](const Backend& note) { return std::tuple(holds(set, note), note.changed_at, note.id); });
}

uint64_t PartNotes::date_of(const BackendSet& set, const Backend& entry, Part part) const {
  const auto found = ids_.find(note_address(entry.id, part));
  if (found == ids_.end()) return entry.changed_at;
  const Backend& note = set.backends[index_of(found->second)];
  return note.changed_at == entry.changed_at ? drain_counter(note.drain) : entry.changed_at;
}

void PartNotes::set_date(Roster& roster, BackendId id, Part part, uint64_t date) {
  const Backend entry = roster.set.backends[index_of(id)];
  if (date_of(roster.set, entry, part) == date) return;
  const Ipv4 address = note_address(id, part);
  const std::optional<BackendId> note = ids_.contains(address) ? ids_.at(address) : take_id(roster.set);
  if (!note) return;
  ids_[address] = *note;
  // Were it abandoned, or without the flag, an older controller would take it for a drain.
  put_entry(roster, {*note, address, max_weight, BackendState::removed, drain_has_deadline | date, entry.changed_at},
            false);
}

// A spent note's, an unused one, or an old note's. Never a former backend's.
std::optional<BackendId> PartNotes::take_id(const BackendSet& set) {
  while (true) {
    if (spent_ == 0 && count_ < most && set.backends.size() < max_backends) {
      ++count_;
      return backend_id(set.backends.size());
    }
    if (spare_.empty()) return std::nullopt;
    const Backend note = spare_.back();
    spare_.pop_back();
    if (spent_ > 0) --spent_;
    if (set.backends[index_of(note.id)] != note) continue;  // It is in use again.
    ids_.erase(note.address);
    return note.id;
  }
}

}  // namespace hover
