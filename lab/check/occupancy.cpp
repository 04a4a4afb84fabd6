#include "lab/check/occupancy.hpp"

namespace hover::lab {
namespace {

// A draining backend keeps the weight that it last had.
double weight_at(const BackendHistory& backend, Micros time, bool holds_any) {
  uint32_t weight = 0;
  for (const Stint& stint : backend.stints) {
    if (stint.span.from <= time) weight = stint.weight;
  }
  const bool removed = std::ranges::any_of(
      backend.drains, [&](const Drain& drain) { return drain.removed <= time && time < drain.end_acknowledged; });
  return (removed || backend.crashed.contains(time)) && !holds_any ? 0 : weight;
}

double active_weight_at(const BackendHistory& backend, Micros time, bool /*holds_any*/) {
  for (const Stint& stint : backend.stints) {
    if (stint.span.from <= time && time < stint.span.to && !backend.out.contains(time)) return stint.weight;
  }
  return 0;
}

}  // namespace

Occupancy::Occupancy(const History& history)
    : began_(history.began), seconds_((std::max<Micros>(history.finished - began_, 0) / one_second) + 1) {
  for (const auto& [address, backend] : history.backends) samples_[address].resize(seconds_);
}

void Occupancy::add(uint32_t backend, Span held) {
  const auto found = samples_.find(backend);
  if (found == samples_.end()) return;
  const auto next_sample = [&](Micros time) {
    return std::max<Micros>(time - began_ + one_second - 1, 0) / one_second;
  };
  const auto count = [&](int64_t Sample::* field, int64_t first, int64_t past) {
    if (first >= std::min(past, seconds_)) return;
    ++(found->second[first].*field);
    if (past < seconds_) --(found->second[past].*field);
  };
  count(&Sample::held, next_sample(held.from), next_sample(held.to));
  count(&Sample::lasting, next_sample(held.from), next_sample(held.to) - 1);
}

void Occupancy::sum_up(const History& history, const std::function<int(uint32_t)>& pool_of, Panel& panel) {
  std::vector<int64_t*> counts;
  for (auto& [address, samples] : samples_) {
    for (Sample& sample : samples) counts.insert(counts.end(), {&sample.held, &sample.lasting});
  }
  panel.add_up(counts);
  for (auto& [address, samples] : samples_) {
    for (int64_t second = 1; second < seconds_; ++second) {
      samples[second].held += samples[second - 1].held;
      samples[second].lasting += samples[second - 1].lasting;
    }
  }
  std::map<int, std::map<uint32_t, std::span<Sample>>> pools;
  for (auto& [address, samples] : samples_) pools[pool_of(address)][address] = samples;
  const auto compare = [&](const auto& pool, int64_t second, double Sample::* ratio, auto weigh) {
    double all_held = 0;
    double all_weight = 0;
    for (const auto& [address, samples] : pool) {
      const auto held = static_cast<double>(samples[second].held);
      const double weight = weigh(history.backend(address), began_ + (second * one_second), held > 0);
      if (weight == 0) continue;
      samples[second].*ratio = held / weight;
      all_held += held;
      all_weight += weight;
    }
    for (const auto& [address, samples] : pool) samples[second].*ratio *= all_weight / std::max(all_held, 1.0);
  };
  for (const auto& [number, pool] : pools) {
    for (int64_t second = 0; second < seconds_; ++second) {
      compare(pool, second, &Sample::load, weight_at);
      compare(pool, second, &Sample::crowding, active_weight_at);
    }
  }
}

}  // namespace hover::lab
