// A request may name only a part of a backend: a `weight` says nothing of a drain. While the store has lost nothing,
// all parts are right as of the entry's `changed_at`. After a loss, the parts that nobody has asked for since must keep
// their old dates, or they would overrule what the lost store was asked.
//
// Such a date has a note. Its address gives the part and the backend's id, and its `drain` the date. It holds only
// while it has the backend's `changed_at`, so a change by an older release spends it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/upgrade/roster.hpp"

namespace hover {

enum class Part : uint8_t {
  place,  // Whether it stays in the set.
  drain,
  weight,
};
inline constexpr std::array all_parts = {Part::place, Part::drain, Part::weight};

[[nodiscard]] bool is_part_note(const Backend& entry);
// Fills the set with spent notes, which are soon used again, until it has `id`.
void pad_to(Roster& roster, BackendId id);

// The notes of one set.
class PartNotes {
 public:
  static constexpr size_t most = 4096;  // Two each for 2,048 backends.

  // When there are too many, those that were written before `spare_before` give way, oldest first.
  explicit PartNotes(const BackendSet& set, uint64_t spare_before = 0);

  [[nodiscard]] uint64_t date_of(const BackendSet& set, const Backend& entry, Part part) const;

  // Call it once the entry has its new `changed_at`. With no room for a note, that is the part's date too.
  void set_date(Roster& roster, BackendId id, Part part, uint64_t date);

 private:
  std::optional<BackendId> take_id(const BackendSet& set);

  absl::flat_hash_map<Ipv4, BackendId> ids_;
  std::vector<Backend> spare_;  // As they were found. The first to give way is last.
  size_t spent_ = 0;            // Of those.
  size_t count_ = 0;
};

}  // namespace hover
