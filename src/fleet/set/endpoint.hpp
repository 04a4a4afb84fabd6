// A backend that is a container on a node, and not a whole host (journal/endpoints/aliases.md).
#pragma once

#include <string>
#include <vector>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/services.hpp"

namespace hover {

// Every member is known by 32 bits. A host's are its address. An endpoint's are its *alias*: a hash of its node and its
// name, in the multicast range so that it is no host's. No packet is ever sent to one.
[[nodiscard]] Ipv4 alias_of(Ipv4 node, std::string_view name);

// Connections to the service's `port` are for the server's listener at `target`.
struct TargetPort {
  uint16_t port = 0;
  uint16_t target = 0;

  friend bool operator==(TargetPort, TargetPort) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.port);
    field(2, self.target);
  }
};

struct Endpoint {
  static constexpr size_t max_text = 160;  // Of a path or a URL.

  Ipv4 node;  // Whose gate serves it. None for a member that is a whole host.
  std::string name;
  std::string netns;  // The path of its network namespace, on that node.
  std::vector<TargetPort> target_ports;
  std::string ready_check;  // A URL that is called from within the namespace, or nothing.
  std::string on_drain;     // Likewise.

  // Its alias, or with no name the host's address.
  [[nodiscard]] Ipv4 member() const { return name.empty() ? node : alias_of(node, name); }
  [[nodiscard]] bool is_named_like(const Endpoint& other) const { return node == other.node && name == other.name; }

  friend bool operator==(const Endpoint&, const Endpoint&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.node);
    field(3, self.name, max_name);
    field(4, self.netns, max_text);
    field(5, self.target_ports, Service::max_ports);
    field(6, self.ready_check, max_text);
    field(7, self.on_drain, max_text);
  }
};

// As users write it: "10.1.0.7/mqtt", or the bare address of a host.
[[nodiscard]] std::string to_string(const Endpoint& endpoint);

// Reads "443=8443". Throws Error.
[[nodiscard]] TargetPort parse_target_port(std::string_view text);

}  // namespace hover
