#include "lab/scenario/service_plan.hpp"

#include "lab/scenario/random.hpp"

namespace hover::lab {

ServicePlan::ServicePlan(int services, int backends) {
  double whole = 0;
  for (int rank = 1; rank <= services; ++rank) whole += 1.0 / rank;
  const auto size_at = [&](int rank) { return 1 + static_cast<int>((backends - services) / whole / rank); };
  int left_over = backends;
  for (int rank = 1; rank <= services; ++rank) left_over -= size_at(rank);
  for (int rank = 1; rank <= services; ++rank)
    by_backend_.insert(by_backend_.end(), size_at(rank) + (rank <= left_over ? 1 : 0), rank - 1);
}

std::string ServicePlan::name_of(int service) { return service == 0 ? "default" : "s" + std::to_string(service); }

int ServicePlan::of_flow(uint64_t flow) const { return count() == 1 ? 0 : of_backend(scramble(flow)); }

}  // namespace hover::lab
