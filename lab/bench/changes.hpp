#pragma once

#include <filesystem>

namespace hover::lab {

struct ChangesOptions {
  unsigned balancers = 48;
  unsigned services = 1000;
  unsigned backends = 20'000;
  bool zipf = false;
  unsigned rate = 100;
  unsigned seconds = 20;
  std::filesystem::path report;
};

// `hover-lab bench-changes`: drains and undrains backends of many services at a steady rate, and times each change from
// when it was due until the last balancer has built its table.
//
// Each node is a thread with the product's records, exchange, file and Maglev, and they talk over loopback. The
// controller syncs each commit to its own disk. There is no API, etcd, gate or packet.
int run_changes_bench(const ChangesOptions& options);

}  // namespace hover::lab
