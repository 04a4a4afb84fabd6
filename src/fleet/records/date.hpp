// When something was asked for. Of two values of one field, the one with the later date holds.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

namespace hover {

// A reading of a hybrid clock. Within one history of the store dates only rise, whatever the wall clocks do. The wall
// clock decides only the order of two histories that never heard of each other. The default date means "never".
struct Date {
  // Readings below this are kept for seeded and imported values.
  static constexpr uint64_t least_clock = uint64_t{1} << 44;

  uint64_t clock = 0;     // Microseconds since 1970, unless the clock has had to run ahead.
  uint64_t founding = 0;  // The random token of the store that gave the date. It breaks ties.

  // The date for the next request, if this is the latest that the store holds.
  [[nodiscard]] Date next(uint64_t unix_ms, uint64_t token) const {
    return {std::max({unix_ms * 1000, clock + 1, least_clock}), token};
  }

  // For the settings that a new fleet takes from fleet.toml. Any request overrules them, and so does an earlier
  // seeding: a fleet that was founded again gets its own settings back from a backup.
  static Date of_seeding(uint64_t unix_ms) { return {1, ~unix_ms}; }
  // For a value that format 1 dated with this counter.
  static Date of_counter(uint64_t counter) { return {std::min(counter, least_clock - 3) + 2, 0}; }

  explicit operator bool() const { return clock != 0; }
  friend std::strong_ordering operator<=>(const Date&, const Date&) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.clock);
    field.fixed(2, self.founding);
  }
};

// One field of a record. Without a date it has never been set, and its value is zero.
template <typename T>
struct Dated {
  T value{};
  Date date;

  [[nodiscard]] T value_or(T otherwise) const { return date ? value : otherwise; }
  friend bool operator==(const Dated&, const Dated&) = default;

  static void fields(auto& self, auto& field) {
    Date::fields(self.date, field);
    field(3, self.value);
  }
};

}  // namespace hover
