#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/plan.hpp"
#include "lab/fleet/shortcuts.hpp"

namespace hover::lab {

// The usual stateful rules. The world may open the service's port, and the fleet's own network any.
void raise_firewall(const NetNamespace& space);

// A host's place on the fabric.
struct FabricHost {
  Node node;
  std::uint32_t address = 0;
};

// A namespace of clients, and the router's end of its only device.
struct ClientNetwork {
  NetNamespace space;
  Fd tun;
};

// The fabric of this machine, which is the namespace that it is made in, and the hosts on it. Not thread-safe.
class Network {
 public:
  explicit Network(Plan plan, bool firewalls = false);

  // Makes each host a fresh namespace and plugs it in.
  void add(std::span<const FabricHost> hosts);
  // At once, nothing reaches or leaves these hosts any more, and no error comes back.
  void silence(std::span<const FabricHost> hosts);
  void remove(std::span<const FabricHost> hosts);

  [[nodiscard]] bool has(Node host) const { return hosts_.contains(host); }
  [[nodiscard]] const NetNamespace& space_of(Node host) const { return hosts_.at(host); }
  [[nodiscard]] Shortcuts& shortcuts() { return shortcuts_; }

  [[nodiscard]] ClientNetwork make_clients(int router, bool timestamps) const;

 private:
  [[nodiscard]] std::string plug_commands(const FabricHost& host) const;
  void configure(const FabricHost& host) const;

  Plan plan_;
  bool firewalls_;  // On the backends.
  NetNamespace fabric_ = NetNamespace::current();
  std::map<Node, NetNamespace> hosts_;
  Shortcuts shortcuts_;
};

}  // namespace hover::lab
