#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>

#include "os/sockets/udp.hpp"
#include "os/text_file.hpp"
#include "unit/scratch_fleet.hpp"

namespace hover {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

FleetConfig parse_with(const std::string& from, const std::string& to) {
  return parse_config(parse_toml(boost::replace_first_copy(std::string(least_config), from, to), "fleet.toml"));
}

TEST(Config, WhatIsWrittenReadsBack) {
  const FleetConfig written{.service = {.ipv4 = *parse_address("192.0.2.1"), .ports = {1, 65535}},
                            .drain_deadline = 7s,
                            .controllers = {{0x0a000001}},
                            .balancers = {{0x0a000002}, {0x0a000003}, {0x0a000004}, {0x0a000005}, {0x0a000006}},
                            .routers = {{0x0a000007}},
                            .mtu = 9000,
                            .tracked_connections = 1234,
                            .fleet_connections = 5678};
  const FleetConfig read = parse_config(parse_toml(format_config(written), "fleet.toml"));
  EXPECT_EQ(read.service.ipv4, written.service.ipv4);
  EXPECT_FALSE(read.service.ipv6);
  EXPECT_THAT(read.service.ports, testing::ElementsAreArray(written.service.ports));
  EXPECT_EQ(std::tie(read.drain_deadline, read.controllers, read.balancers, read.routers, read.mtu,
                     read.tracked_connections, read.fleet_connections),
            std::tie(written.drain_deadline, written.controllers, written.balancers, written.routers, written.mtu,
                     written.tracked_connections, written.fleet_connections));
}

TEST(Config, AddressesReadTheSameHoweverTheyAreTyped) {
  EXPECT_EQ(parse_with("2001:db8::a", " 2001:0DB8:0:0:0:0:0:A ").service.ipv6, *parse_address("2001:db8::a"));
}

TEST(Config, NoMoreOfALargeMtuIsUsedThanANodeCanRead) {
  EXPECT_LE(parse_with("[network]", "[network]\nmtu = 65535").mtu, PacketBuffers::capacity);
}

TEST(Config, EveryFaultNamesItsLineAndField) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"ports", "port", ":4: service.port: unknown key; did you mean \"ports\"?"},
      {"443", "443, 443", ":4: service.ports: 443 is listed twice"},
      {"443", "0", ":4: service.ports: must be a whole number from 1 to 65535"},
      {"443", "", ":4: service.ports: must list 1 to 16 ports"},
      {"ipv6 =", "ipv4 =", ":3: service.ipv4: \"2001:db8::a\" is not an address such as 192.0.2.10"},
      {"ipv6 =", "# ", ":2: service: needs an address"},
      {"10.0.0.1", "10.0.0.010", ":6: network.controllers: \"10.0.0.010\" is not an IPv4 address"},
      {"10.0.1.1", "224.0.0.1", ":7: network.balancers: 224.0.0.1 cannot be one host's address"},
      {"10.0.1.1", "10.0.0.1", ":7: network.balancers: 10.0.0.1 is listed twice"},
  };
  for (const auto& fault : cases) {
    EXPECT_THAT([&] { parse_with(fault[0], fault[1]); }, ThrowsMessage<Error>(HasSubstr(fault[2])));
  }
}

TEST(Config, NothingStartsWithADefaultSecret) {
  const ScratchFleet fleet;
  const NodeKeys keys = load_node_keys(fleet.keys);
  EXPECT_NE(fingerprint(keys.flow), fingerprint(load_node_keys(ScratchFleet().keys).flow));
  EXPECT_EQ(format_node_keys(keys), read_text(fleet.keys.node()));

  write_private_file(fleet.keys.node(), format_node_keys({keys.flow, {ControlKey{}}, keys.set}));
  EXPECT_THAT([&] { (void)load_node_keys(fleet.keys); }, ThrowsMessage<Error>(HasSubstr("control: is not a secret")));
  remove(fleet.keys.node());
  EXPECT_THAT([&] { (void)load_node_keys(fleet.keys); }, ThrowsMessage<Error>(HasSubstr("node.toml: No such file")));
}

}  // namespace
}  // namespace hover
