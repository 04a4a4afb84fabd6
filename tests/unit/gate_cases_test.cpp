// Plays the cases of gate_*_cases_test.cpp.
#include "unit/gate_cases.hpp"

#include "unit/kernel_bench.hpp"

namespace hover::testing {

TEST_P(GateCase, InTheModel) {
  ModelBench bench;
  for_each_client(bench, GetParam().play);
}

TEST_P(GateCase, InTheKernel) {
  KernelBench bench;
  for_each_client(bench, GetParam().play);
}

TEST_P(GateCase, InTheKernelWithSplices) {
  KernelBench bench;
  bench.hold_packet_sockets(true);
  for_each_client(bench, GetParam().play);
}

}  // namespace hover::testing
