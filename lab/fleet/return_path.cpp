#include "lab/fleet/return_path.hpp"

#include <fmt/format.h>

#include <vector>

#include "bpf/frame.hpp"
#include "fleet/base/text.hpp"
#include "lab/fleet/layout.hpp"
#include "packet/tunnel.hpp"

namespace hover::lab {
namespace {

std::uint32_t vip6_tail() {
  static const Address address = parse_address(vip6).value();
  return load32(address.data() + 12);
}

}  // namespace

// Offsets are in bits from the UDP header. They reach the inner IP version and the last 32 bits of the inner
// destination. A reply on its way to a balancer is marked with its backend, as in lab/check/marks.hpp.
std::string return_path_rules(const Plan& plan) {
  // On one machine it is enough to pick the socket that gets the packet.
  const std::string_view steer = plan.machines > 1 ? "ip daddr set" : "meta l4proto udp tproxy to";
  std::vector<std::string> addresses;
  std::vector<std::string> blocks;
  for (int router = 0; router < plan.routers; ++router) {
    addresses.push_back(ipv4_text(address_of({NodeKind::router, router})));
    blocks.push_back(fmt::format("{:#x} : {}", client_block(router, true), addresses.back()));
  }
  return fmt::format(R"(
table ip return_path {{
  map router_of {{ typeof @th,192,32 : ip daddr; elements = {{ {blocks} }}; }}
  chain readdress {{
    @th,64,8 & 0xf0 == 0x40 {steer} @th,192,32 & {mask:#x} map @router_of accept
    @th,64,8 & 0xf0 == 0x60 {steer} @th,352,32 & {mask:#x} map @router_of accept
    @th,64,8 & 0xf0 == 0x40 @th,192,32 & {block:#x} == {service4:#x} accept
    @th,64,8 & 0xf0 == 0x60 @th,352,32 & {block:#x} == {service6:#x} accept
    @th,64,8 & 0xf0 == 0x40 @th,192,32 & {services_mask:#x} == {services:#x} accept
    @th,64,8 & 0xf0 == 0x60 @th,352,32 & {services_mask:#x} == {services:#x} accept
    drop
  }}
  chain mark_sender {{
    @th,160,8 & 0xf0 == 0x40 @th,224,8 set @nh,104,8 @th,192,16 set @nh,112,16
    @th,160,8 & 0xf0 == 0x60 @th,216,8 set @nh,104,8 @th,176,16 set @nh,112,16
  }}
  chain arrive {{
    type filter hook prerouting priority 1;
    ip daddr {first}-{last} udp dport {port} goto readdress
    udp dport {port} @th,64,8 == 2 @th,112,8 == {reply:#x} goto mark_sender
  }}
}}
)",
                     fmt::arg("blocks", fmt::join(blocks, ", ")), fmt::arg("mask", ~(2 * client_block_size - 1)),
                     fmt::arg("first", addresses.front()), fmt::arg("last", addresses.back()), fmt::arg("steer", steer),
                     fmt::arg("port", data_port), fmt::arg("reply", static_cast<int>(Leg::reply) << 4),
                     fmt::arg("services", service_block), fmt::arg("services_mask", service_block_mask),
                     fmt::arg("block", vip_block_mask), fmt::arg("service4", vip4 & vip_block_mask),
                     fmt::arg("service6", vip6_tail() & vip_block_mask));
}

bool readdress_reply(std::span<std::uint8_t> packet, const Plan& plan) {
  const std::size_t tail_at = outer_size + (packet[outer_size] >> 4U == 4 ? 16 : 36);
  if (packet.size() < tail_at + 4) return false;
  const std::uint32_t tail = load32(&packet[tail_at]);
  // Any router turns a gate's probe back.
  if (((tail ^ vip4) & vip_block_mask) == 0 || ((tail ^ vip6_tail()) & vip_block_mask) == 0) return true;
  if ((tail & service_block_mask) == service_block) return true;
  const std::uint32_t router = router_of_client(tail);
  if (router >= static_cast<std::uint32_t>(plan.routers)) return false;
  store32(&packet[16], address_of({NodeKind::router, static_cast<int>(router)}));
  seal_ipv4_header(packet.data(), 20);
  return true;
}

}  // namespace hover::lab
