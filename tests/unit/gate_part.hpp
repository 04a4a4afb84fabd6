// For tests of one part of a gate's process, against a model of its host.
#pragma once

#include "unit/gate_bench.hpp"

namespace hover::testing {

struct GatePart : ::testing::Test {
  GatePart() { bench.begin(); }

  // Each has a 5-tuple of its own.
  Client next_client() {
    Client client(bench, clients % 60'000);
    client.flow.client.tail += uint64_t{clients++ / 60'000} << 48;
    return client;
  }
  void flood(uint32_t syns) {
    for (uint32_t i = 0; i < syns; ++i) {
      Client fake = next_client();
      fake.send(fake.syn());
    }
    bench.host.sent.clear();
  }

  ModelBench bench;
  uint32_t clients = 0;
};

}  // namespace hover::testing
