#pragma once

#include <cstdlib>

#include "daemon/config.hpp"
#include "fleet/base/ports.hpp"
#include "lab/fleet/role.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover::lab {

// What a rival's balancer and gate both have: the fleet's configuration, its two ports and the control channel.
struct RivalNode {
  explicit RivalNode(const RoleSetup& role)
      : config(load_config(role.folder.fleet_config())),
        keys(load_node_keys(KeyFolder(role.folder.fleet_config()))),
        address(node_address(std::getenv("HOVER_ADDRESS"))) {}

  // Shows `visit` the messages that are waiting, and sends what the channel has to say.
  template <typename Visit>
  void converse(Visit visit) {
    for (size_t count = batch_size; count == batch_size;) {
      count = received.receive(control_socket);
      for (size_t i = 0; i < count; ++i) {
        if (const auto message = channel.receive(received.source(i), received.bytes(i))) visit(*message);
      }
    }
    control_out.send(channel.take_outgoing());
  }

  Signals signals;
  FleetConfig config;
  NodeKeys keys;
  Ipv4 address;
  Channel channel{address, keys.control, random_seed()};
  UdpSocket data_socket{address, data_port};
  UdpSocket control_socket{address, control_port};
  ReceiveBatch received;
  SendBatch data_out{data_socket};
  SendBatch control_out{control_socket};
};

}  // namespace hover::lab
