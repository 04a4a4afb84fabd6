#pragma once

// Where everything in a lab is: its nodes' addresses and its files.
//
//   client namespaces =TUN= router:R --+                 +-- balancer:N
//                                     +-- the fabric ---+-- backend:N (gate and server)
//                          operator --+                 +-- control:N (controller and etcd)
//
// Each host is a network namespace whose `eth0` is one end of a veth. The other end is in the fabric, a namespace that
// routes between them and has no route out. Routers alone live in the fabric itself.
// On several machines, each has a fabric, and a UDP tunnel joins them.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "lab/scenario/node.hpp"

namespace hover::lab {

// IPv4 addresses are numbers in host byte order.
[[nodiscard]] constexpr std::uint32_t ipv4(std::uint32_t a, std::uint32_t b, std::uint32_t c, std::uint32_t d) {
  return a << 24U | b << 16U | c << 8U | d;
}
[[nodiscard]] std::string ipv4_text(std::uint32_t address);

inline constexpr std::uint32_t vip4 = ipv4(203, 0, 113, 10);
inline constexpr std::string_view vip6 = "2001:db8:5::10";
// Routers send the balancers every address that differs from these two only in its last byte.
inline constexpr std::uint32_t vip_block_mask = 0xffff'ff00;
inline constexpr std::string_view vip4_block = "203.0.113.0/24";
inline constexpr std::string_view vip6_block = "2001:db8:5::/120";
inline constexpr std::string_view spare_vip4 = "203.0.113.11";
inline constexpr std::string_view spare_vip6 = "2001:db8:5::11";
// A scenario's further services have this block, and in IPv6 the addresses that end in it.
inline constexpr std::uint32_t service_block = ipv4(172, 31, 0, 0);
inline constexpr std::uint32_t service_block_mask = 0xffff'fc00;
inline constexpr std::string_view service_prefix6 = "2001:db8:5::";
inline constexpr std::uint16_t vip_port = 5222;
inline constexpr std::uint16_t endpoint_port = 8222;  // At which endpoints' chat servers listen.
inline constexpr std::uint32_t fabric_address = ipv4(10, 0, 0, 1);
inline constexpr int lab_mtu = 1500;

// Backends are 10.(128 + generation).x.y, where the generation counts how often a deploy has replaced the host. All
// other hosts are in 10.0.0.0/16. Under this mask, every generation of a host has the same address.
inline constexpr std::uint32_t any_generation_mask = ipv4(255, 128, 255, 255);
[[nodiscard]] std::uint32_t address_of(Node node, int generation = 0);
// The host that has this address, in any generation.
[[nodiscard]] std::optional<Node> host_at(std::uint32_t address);
// The fabric's end of the host's veth, such as "balancer3" or "backend12".
[[nodiscard]] std::string fabric_device_of(Node node);

// Each router has two client namespaces, with and without TCP timestamps. Each owns a block of 100.64.0.0/10, and a
// program there can bind to any address in it. A client's IPv6 address is client_prefix6 and then those 32 bits.
// Address 1 of a block is for `hover-lab exec`.
inline constexpr std::uint32_t client_block_size = 4096;
inline constexpr std::uint32_t first_client_block = ipv4(100, 64, 0, 0);
inline constexpr std::string_view client_prefix6 = "2001:db8:1::";
[[nodiscard]] constexpr std::uint32_t client_block(int router, bool timestamps) {
  return first_client_block + (static_cast<std::uint32_t>(router) * 2 + (timestamps ? 0 : 1)) * client_block_size;
}
// The router in front of a client, from the last 32 bits of its address. At least max_lab_routers for any other
// address.
[[nodiscard]] constexpr std::uint32_t router_of_client(std::uint32_t address) {
  return (address - first_client_block) / (2 * client_block_size);
}
// Each of a router's client processes has a few addresses of both blocks.
inline constexpr std::uint32_t addresses_per_worker = 8;
[[nodiscard]] constexpr int worker_of_client(std::uint32_t address) {
  return static_cast<int>(address % client_block_size / addresses_per_worker) - 1;
}

// The files of one lab on one machine.
struct Folder {
  std::filesystem::path root;

  [[nodiscard]] std::filesystem::path plan() const { return root / "plan.toml"; }
  // As given, before --scale. `hover-lab up` writes one too, with no traffic and no events.
  [[nodiscard]] std::filesystem::path scenario() const { return root / "lab-scenario.toml"; }
  [[nodiscard]] std::filesystem::path clock() const { return root / "lab-clock"; }
  // What `hover init` made: fleet.toml and keys/.
  [[nodiscard]] std::filesystem::path fleet() const { return root / "fleet"; }
  [[nodiscard]] std::filesystem::path fleet_config() const { return fleet() / "fleet.toml"; }
  [[nodiscard]] std::filesystem::path disks() const { return root / "disks"; }
  // A tmpfs that only the lab's processes see. Gates keep their state there, since one disk could not sync for
  // thousands of hosts.
  [[nodiscard]] std::filesystem::path memory() const { return disks() / "memory"; }
  [[nodiscard]] std::filesystem::path pins() const { return memory() / "pins"; }
  [[nodiscard]] std::filesystem::path disk(Node node) const {
    return (node.kind == NodeKind::gate ? memory() : disks()) / name_of(node);
  }
  // Links to the endpoints' namespaces.
  [[nodiscard]] std::filesystem::path namespaces() const { return memory() / "netns"; }
  [[nodiscard]] std::filesystem::path endpoint_namespace(int host, int endpoint) const {
    return namespaces() / (std::to_string(host) + "-" + std::to_string(endpoint));
  }
  // It exists from time 0.
  [[nodiscard]] std::filesystem::path begun() const { return memory() / "begun"; }
  // If the controllers have a witness: that program, and the file that it prints for each backend's address.
  [[nodiscard]] std::filesystem::path witness() const { return root / "witness"; }
  [[nodiscard]] std::filesystem::path power() const { return memory() / "power"; }
  // Copies from time 0.
  [[nodiscard]] std::filesystem::path old_disks() const { return root / "old-disks"; }
  [[nodiscard]] std::filesystem::path logs() const { return root / "logs"; }
  [[nodiscard]] std::filesystem::path log(Node node) const { return logs() / (name_of(node) + ".log"); }
  [[nodiscard]] std::filesystem::path lab_log() const { return logs() / "lab.log"; }
  // Where a lab that is up hears `do`, `exec` and `down`.
  [[nodiscard]] std::filesystem::path socket() const { return root / "lab.socket"; }
  // What the checker reads. Machines copy files into each other's, so a name must be unique among them.
  [[nodiscard]] std::filesystem::path records() const { return root / "records"; }
  // Records on their way to the machines that will judge them.
  [[nodiscard]] std::filesystem::path parcels() const { return root / "parcels"; }
};

}  // namespace hover::lab
