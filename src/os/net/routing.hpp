#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "os/net/netlink.hpp"

namespace hover {

// Throws Error if there is no such device.
[[nodiscard]] unsigned device_index(const std::string& device);

// Those of one device, or of all, but for those of the link.
[[nodiscard]] std::vector<Address> host_addresses(std::optional<unsigned> device = std::nullopt);

// The devices by which a single-path route of the host's leads to a router.
[[nodiscard]] std::set<unsigned> devices_to_routers();

// Configures one network device. Each call can be repeated without harm, and throws Error if the kernel refuses.
class DeviceRouting {
 public:
  explicit DeviceRouting(const std::string& device);

  void bring_up(uint32_t mtu, uint32_t queue_length);

  void join_group(uint32_t group);

  // Adds to `table` a route through the device for each of the family's prefixes of that length, which is 8 at most.
  void cover_family(bool ipv4, uint8_t length, uint32_t table);

  // Makes `address` one of this host's own.
  void add_address(const Address& address);
  // Lets sockets send from an IPv4 address, without making it local. IPv6 needs no such leave.
  void add_source_address(const Address& address);
  void remove_address(const Address& address);

  void add_local_route(const Address& address, uint32_t table);
  // Every one that there is through the device.
  void remove_local_route(const Address& address, uint32_t table);

  // Makes the device a point-to-point link from `own` to `peer`.
  void add_link(const Address& own, const Address& peer);

  // Routes all packets for `destination` into the device.
  void capture_to(const Address& destination);

 private:
  enum class Edit : uint8_t { add, remove };

  void edit_address(Edit edit, const Address& address);
  nlmsghdr* begin_route(Edit edit, const Address& destination, uint8_t type, uint32_t table);
  bool finish(std::string_view what, Edit edit = Edit::add);

  std::string device_;
  uint32_t index_;
  Netlink netlink_;
};

}  // namespace hover
