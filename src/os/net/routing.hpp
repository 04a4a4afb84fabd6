#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "os/net/netlink.hpp"
#include "packet/gate/paths/default_way.hpp"

namespace hover {

// Throws Error if there is no such device.
[[nodiscard]] unsigned device_index(const std::string& device);

// Those of one device, or of all, but for those of the link.
[[nodiscard]] std::vector<Address> host_addresses(std::optional<unsigned> device = std::nullopt);

// Whether the device has a global one that is ready and not deprecated. Linux prefers that to any other device's.
[[nodiscard]] bool has_preferred_ipv6_address(unsigned device);

// The devices by which a single-path route of the host's leads to a router.
[[nodiscard]] std::set<unsigned> devices_to_routers();
// Those of them whose route is a default one.
[[nodiscard]] std::set<unsigned> devices_with_default_routes();
// Those whose route is in the main table, and covers one of these addresses.
[[nodiscard]] std::set<unsigned> devices_toward(std::span<const Address> addresses);

// The networks of a family that have routes of their own, outside `own_table`. Nothing if other destinations may differ
// too, as they do with routing rules or a default route of several paths.
[[nodiscard]] std::optional<std::vector<DefaultWay::Network>> exceptions_to_default_route(bool ipv4,
                                                                                          uint32_t own_table);

// Whether the family has a rule beyond the three that every host has, and those for `own_table`.
[[nodiscard]] bool has_rules_of_its_own(bool ipv4, uint32_t own_table);

// Makes the rule for the host's own addresses pass over packets with this mark. It stays one rule: with a second at its
// priority, Linux would turn round the order of all later rules that name none.
void pass_local_table(bool ipv4, uint32_t mark, uint32_t mask);

// Undoes that for packets to these addresses, and to no others. The rules come just after those for `own_table`.
void keep_local(bool ipv4, uint32_t mark, std::span<const Address> addresses, uint32_t own_table);

// Sends packets with this mark straight to the main table, before the rules of `own_table` for `source` can take them.
void pass_captures(const Address& source, uint32_t mark, uint32_t own_table);

// What a rule takes of all that comes from an address. Neither of the first two takes a program's question for a route,
// which is asked in a device's name and with no source port.
enum class Capture : uint8_t {
  by_port,  // What has a source port. A firewall's reverse-path check has none. Linux lets no rule name port 65535.
  own,      // What the host itself sends.
  all,      // Everything. A gate sets no such rule, and replaces one that it finds.
};

struct SourceRule {
  Address source;
  Capture capture = Capture::own;
  uint32_t skipped_group = 0;  // If set, a route by a device of this group passes the question on to the next rule.

  friend bool operator==(const SourceRule&, const SourceRule&) = default;
};

// The address from which the host calls another of its own.
struct CallSource {
  Address called;
  Address source;

  friend bool operator==(const CallSource&, const CallSource&) = default;
};

// Configures one network device. Each call can be repeated without harm, and throws Error if the kernel refuses.
class DeviceRouting {
 public:
  explicit DeviceRouting(const std::string& device);

  void bring_up(uint32_t mtu, uint32_t queue_length);

  void join_group(uint32_t group);

  // Adds to `table` a route through the device for each half of IPv4, which a lookup prefers to a default route.
  void outrank_ipv4_default(uint32_t table);

  // Makes `address` one of this host's own.
  void add_address(const Address& address);

  // Adds a local route with that source. If the host has that IPv6 address already, it counts only after prefer_only().
  void prefer_source(const CallSource& preferred);
  // Undoes prefer_source() for all but these, and removes the kernel's routes that hide them.
  void prefer_only(std::span<const CallSource> kept);

  // Makes the device a point-to-point link from `own` to `peer`.
  void add_link(const Address& own, const Address& peer);

  // Sends what the rule takes through the device, by a routing table numbered `table`. The rule
  // goes before the host's others.
  void capture_from(const SourceRule& rule, uint32_t table);

  // Undoes add_address() and capture_from() for all but these.
  void keep_only(std::span<const SourceRule> kept, uint32_t table);

  // Routes all packets for `destination` into the device.
  void capture_to(const Address& destination);

 private:
  enum class Edit : uint8_t { add, remove };

  void edit_address(Edit edit, const Address& address);
  // `half` limits it to IPv6 sources with that first bit. Returns whether anything changed.
  bool edit_local_route(Edit edit, const CallSource& route, uint8_t protocol, std::optional<bool> half = {});
  void edit_cover(Edit edit, const CallSource& route);
  static void edit_rule(Edit edit, const SourceRule& which, uint32_t table, uint32_t priority);
  bool finish(std::string_view what, Edit edit = Edit::add);

  std::string device_;
  uint32_t index_;
  Netlink netlink_;
};

}  // namespace hover
