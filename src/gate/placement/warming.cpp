#include "gate/placement/warming.hpp"

#include <utility>

namespace hover {
namespace {

// A new process has yet to fetch the set and to check its server, so until then the last one's finding holds.
constexpr uint64_t settling_ms = 3000;

}  // namespace

// The time is masked by the life, so whatever else the word holds reads as no time of this boot.
void Warming::follow(bool serves, bool starts_slowly, uint64_t clock_ms) {
  first_look_ms_ = first_look_ms_.value_or(clock_ms);
  if (!serves && clock_ms < *first_look_ms_ + settling_ms) return;
  const bool begins = !std::exchange(was_serving_, serves) && serves;
  if (!starts_slowly) {
    tables_.warming = 0;
  } else if (begins) {
    tables_.warming = clock_ms ^ remix(tables_.life + 1);
  }
}

std::optional<uint32_t> Warming::age_ms(uint64_t clock_ms) const {
  const uint64_t age = clock_ms - (tables_.warming ^ remix(tables_.life + 1));
  return age <= UINT32_MAX ? std::optional<uint32_t>(age) : std::nullopt;
}

}  // namespace hover
