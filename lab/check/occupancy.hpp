#pragma once

#include <functional>
#include <map>
#include <vector>

#include "lab/check/history.hpp"
#include "lab/check/panel.hpp"

namespace hover::lab {

// How many connections each backend held, at each second of the scenario.
class Occupancy {
 public:
  struct Sample {
    int64_t held = 0;
    int64_t lasting = 0;  // Those of them that were still there a second later.
    double load = 0;      // `held` over the backend's weighted share of the pool's. 0 outside the pool.
    double crowding = 0;  // The same among the backends that could take new connections.
  };

  explicit Occupancy(const History& history);

  void add(uint32_t backend, Span held);
  // After the last connection has been added.
  void sum_up(const History& history, const std::function<int(uint32_t)>& pool_of, Panel& panel);

  [[nodiscard]] const std::map<uint32_t, std::vector<Sample>>& by_backend() const { return samples_; }
  // The last sample by then, or else the first.
  [[nodiscard]] const Sample& at(uint32_t backend, Micros time) const {
    return samples_.at(backend)[std::clamp<int64_t>((time - began_) / one_second, 0, seconds_ - 1)];
  }

  // The seconds that begin with a sample which passes the test.
  [[nodiscard]] Spans when(uint32_t backend, auto passes) const {
    std::vector<Span> spans;
    for (Micros time = began_; const Sample& sample : samples_.at(backend)) {
      if (passes(sample)) spans.push_back({time, time + one_second});
      time += one_second;
    }
    return Spans(std::move(spans));
  }

 private:
  Micros began_;
  int64_t seconds_;
  std::map<uint32_t, std::vector<Sample>> samples_;  // Until sum_up(), each is the change since the one before.
};

}  // namespace hover::lab
