#include "packet/tunnel.hpp"

#include <gtest/gtest.h>

#include <array>

namespace hover {
namespace {

// draft-ietf-intarea-gue-09, section 5.4.
TEST(Label, IsDroppedUnlessItSaysThatIpFollows) {
  std::array<uint8_t, label_size> bytes{};
  write_label(bytes.data(), {}, true);
  for (int next = 0; next < 256; ++next) {
    bytes[1] = next;
    Label label;
    EXPECT_EQ(read_label(bytes.data(), bytes.data() + bytes.size(), label),
              next == protocol::ipv4 || next == protocol::ipv6 ? Drop::none : Drop::bad_tunnel);
  }
}

}  // namespace
}  // namespace hover
