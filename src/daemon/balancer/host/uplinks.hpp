// Which of a host's devices a balancer works on.
#pragma once

#include <span>

#include "daemon/node.hpp"
#include "os/net/links.hpp"

namespace hover {

// The value of --interface that asks for no XDP.
inline constexpr std::string_view no_interface = "none";

// Such a device hands packets to its peer without a card's work, and does not restart for an XDP program.
[[nodiscard]] inline bool is_virtual_link(const Link& link) { return link.kind == "veth"; }

// The device that carries this one's frames: the one below it if it is a VLAN, or else itself. Null if there is none.
[[nodiscard]] const Link* card_under(unsigned device, std::span<const Link> links);

[[nodiscard]] std::vector<std::string> named_devices(const NodeOptions& options);

// The Ethernet devices by which clients' packets are expected: those that the operator named, or else the one with the
// balancer's address and those that lead to clients, routers and other balancers.
[[nodiscard]] std::vector<Link> find_entrances(const NodeOptions& options, std::span<const Link> links);

// The cards under those.
[[nodiscard]] std::vector<Link> cards_under(std::span<const Link> entrances, std::span<const Link> links);

}  // namespace hover
