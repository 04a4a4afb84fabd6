#include "control/health/silence_view.hpp"

#include <array>

namespace hover {
namespace {

constexpr auto holds = std::to_array<std::pair<const char*, const char*>>({
    {"none", "no backend is silent"},
    {"off", "eviction is off"},
    {"too_early", "they have not been silent for long enough"},
    {"no_quorum", "there is no quorum of controllers"},
    {"few_balancers", "at most half of the balancers report, and the others may hear them"},
    {"no_survivor", "their whole pool is silent, so their clients have nowhere to go"},
    {"most_are_lost", "over two thirds of the backends are silent or evicted"},
    {"packets_elsewhere", "many clients' packets arrive at no balancer that reports, so they may only be cut off"},
    {"unproven", "too few clients have been sampled to show where their packets arrive"},
});

}  // namespace

const char* to_string(Hold hold) { return holds.at(static_cast<size_t>(hold)).first; }
const char* explain(Hold hold) { return holds.at(static_cast<size_t>(hold)).second; }

}  // namespace hover
