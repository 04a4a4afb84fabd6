// Whatever a hello holds, it is either left as it was or made into a sound answer, which no balancer answers in turn.
#include "packet/balancer/paths/bfd.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  std::array<uint8_t, bfd::control_size> packet{};
  if (size < packet.size()) return 0;
  std::copy_n(data, packet.size(), packet.begin());
  bfd::Control answer;
  const bool sound = bfd::answer(packet.data(), size % 2 == 0)
                         ? bfd::read(packet.data(), answer) && !bfd::answer(packet.data(), true)
                         : std::equal(packet.begin(), packet.end(), data);
  if (!sound) std::abort();
  return 0;
}
