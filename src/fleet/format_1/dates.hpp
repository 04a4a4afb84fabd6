// When each backend and each setting of a set in format 1 was last asked for.
//
// A date is a counter. A backend's is its entry's `changed_at`, but for parts that are older. Such a part, and anything
// that is not a backend, has a note of its own: the address says what it dates, and a weight of 1,000 keeps it out of
// the settings' text.
#pragma once

#include <map>

#include "fleet/format_1/former_set.hpp"

namespace hover {

enum class Part : uint8_t {
  place,  // Whether it stays in the set.
  drain,
  weight,
};

// What a request can name: a part of a backend, or one of those below.
struct Subject {
  Ipv4 address;
  Part part = Part::place;

  friend std::strong_ordering operator<=>(const Subject&, const Subject&) = default;
};

namespace subject {
inline constexpr Subject list{{0xef000001}};  // `apply`: the place and weight of every backend, even one left out.
inline constexpr Subject stamps{{0xef000002}};
inline constexpr Subject ipv4{{0xef000003}};
inline constexpr Subject ipv6{{0xef000004}};
inline constexpr Subject drain_deadline{{0xef000005}};
inline constexpr Subject mtu{{0xef000006}};
[[nodiscard]] constexpr Subject port(uint16_t number) { return {{0xef010000U | number}}; }
[[nodiscard]] constexpr bool is_backend(Subject named) { return named.address.value >> 24 != list.address.value >> 24; }
}  // namespace subject

// What is missing was never asked for.
using Dates = std::map<Subject, uint64_t>;

// For a backend's place and weight, that is no earlier than the last `apply`.
[[nodiscard]] uint64_t date_of(const Dates& dates, Subject named);

// Releases before 0.5.0 make no such notes. What they changed is dated by the notes that spell it, except for stamps.
[[nodiscard]] Dates dates_in(const BackendSet& set);

}  // namespace hover
