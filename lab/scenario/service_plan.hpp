#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace hover::lab {

// How a scenario's backends and clients are shared between its services. Service 0 is the default one, and each has a
// pool of its own name. Every pool gets one backend, and the other backends are shared on a Zipf curve.
class ServicePlan {
 public:
  static constexpr int most = 1'000;

  // `backends` is at least `services`.
  explicit ServicePlan(int services = 1, int backends = 1);

  [[nodiscard]] static std::string name_of(int service);

  [[nodiscard]] int count() const { return by_backend_.back() + 1; }
  // Pools follow each other from backend 0 on, and the spares start again from the first.
  [[nodiscard]] int of_backend(uint64_t index) const { return by_backend_[index % by_backend_.size()]; }
  // The service that a client calls from this address and port. Each gets calls in proportion to its backends.
  [[nodiscard]] int of_flow(uint64_t flow) const;

 private:
  std::vector<int> by_backend_;
};

}  // namespace hover::lab
