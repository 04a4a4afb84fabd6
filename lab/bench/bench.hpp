#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace hover::lab {

struct BenchOptions {
  std::filesystem::path report;
  unsigned rounds = 9;
  bool quick = false;  // Leaves out the rows with 9 million flows, uneven traffic, several cores or a whole fleet.
  std::vector<std::string> only;  // Of bench_groups(). None means all.
  std::vector<std::string> work;  // The same, of whole_path_works().

  // Another balancer's pinned XDP program, for the same service, to be timed in turn with ours.
  std::filesystem::path beside;
  std::filesystem::path beside_in_floods;
  std::filesystem::path beside_stateless;           // One that reads the backend from a TCP option. Only in the mix.
  std::vector<std::filesystem::path> beside_gates;  // Other builds of `hover`, timed in turn with ours.
};

[[nodiscard]] std::vector<std::string> bench_groups();
[[nodiscard]] std::vector<std::string> whole_path_works();

// `hover-lab bench`: times both engines, checks where each packet went, runs the fleets, and prints a table.
void run_bench(const BenchOptions& options);

}  // namespace hover::lab
