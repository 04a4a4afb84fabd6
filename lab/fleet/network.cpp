#include "lab/fleet/network.hpp"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/sysinfo.h>

#include "lab/fleet/child.hpp"
#include "lab/fleet/return_path.hpp"
#include "lab/fleet/tasks.hpp"
#include "os/net/host_facts.hpp"

namespace hover::lab {
namespace {

// Every veth has the same two addresses and permanent neighbours, so there is no ARP to wait for or to overflow.
using Mac = std::array<std::uint8_t, ETH_ALEN>;
constexpr Mac fabric_mac{2, 0, 0, 0, 0, 1};
constexpr Mac host_mac{2, 0, 0, 0, 0, 2};
// Without a table of its own, a namespace shares the machine's, and a dump of its sockets walks all of them.
constexpr std::string_view client_socket_buckets = "131072";
constexpr int client_queue_packets = 30000;
constexpr int client_prefix_bits = 20;
constexpr int doomed_group = 1;
static_assert(client_block_size == 1U << (32U - client_prefix_bits));

// A new namespace copies these from the machine.
void accept_any_source(const NetNamespace& space) {
  space.set("ipv4/conf/all/rp_filter", "0");
  space.set("ipv4/conf/default/rp_filter", "0");
}

void prepare_for_gate(const NetNamespace& space) {
  // The device takes the IPv6 packets that the gate unwraps there. With no address, it sends none of its own.
  space.set("ipv6/conf/eth0/addr_gen_mode", "1");
  space.set("ipv6/conf/eth0/accept_ra", "0");
  space.set("ipv6/conf/eth0/disable_ipv6", "0");
  space.set("ipv4/tcp_syncookies", "1");
  // A card would cut up and checksum what the gate's kernel sends. A veth would leave that to a router's socket.
  const NetNamespace::Visit visit(space);
  run_tool({"ethtool", "-K", "eth0", "tx", "off"});
}

// One core serves a queue. With XDP that takes in all that follows: the way to a gate, the gate and the server's TCP.
int queues_of(Node host, const Plan& plan) {
  return host.kind == NodeKind::balancer && plan.engine == "xdp" ? std::clamp<int>(usable_cores(), 2, 8) : 1;
}

// What XDP sends back goes to the ring of the core that ran it, which empties no faster than one queue fills it. A core
// that served several queues would overflow that ring, and lose the answers to hellos with the rest.
void give_each_core_one_queue(const std::string& device, int queues) {
  const int cores = ::get_nprocs_conf();
  std::string script = "set -e; mount -t sysfs sysfs /sys\n";
  for (int queue = 0; queue < queues; ++queue) {
    std::vector<std::uint32_t> mask(static_cast<std::size_t>(cores + 31) / 32);
    for (int core = queue; core < cores; core += queues) mask.rbegin()[core / 32] |= 1U << (core % 32);
    script += fmt::format("echo {:x} >/sys/class/net/{}/queues/tx-{}/xps_cpus\n", fmt::join(mask, ","), device, queue);
  }
  run_tool({"unshare", "--mount", "sh", "-c", script});
}

// A veth's queue is served by the core that woke it, until it is empty. A detour wakes one balancer's from another's,
// so under load they all gather on one core, and none is ever empty again. Threads are spread by the scheduler, but on
// a busy machine they wait for a core, so only a lab that needs them has them.
void receive_in_threads(const NetNamespace& space) {
  const NetNamespace::Visit visit(space);
  // The setting needs queues, which GRO makes, and then holds for those that XDP makes.
  run_tool({"ethtool", "-K", "eth0", "gro", "on"});
  run_tool({"unshare", "--mount", "sh", "-ec", "mount -t sysfs sysfs /sys; echo 1 >/sys/class/net/eth0/threaded"});
  run_tool({"ethtool", "-K", "eth0", "gro", "off"});
}

std::string text_of(const Mac& mac) { return fmt::format("{:02x}", fmt::join(mac, ":")); }

sockaddr_ll link_address_of(Node host) {
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htons(ETH_P_IP),
                      .sll_ifindex = static_cast<int>(::if_nametoindex(fabric_device_of(host).c_str())),
                      .sll_halen = ETH_ALEN};
  std::ranges::copy(host_mac, address.sll_addr);
  return address;
}

std::string client_ipv6_text(std::uint32_t address) {
  return fmt::format("{}{:x}:{:x}", client_prefix6, address >> 16U, address & 0xffffU);
}

}  // namespace

void raise_firewall(const NetNamespace& space) {
  const NetNamespace::Visit visit(space);
  run_tool({"nft", "-f", "-"}, fmt::format(R"(table inet host {{
  chain input {{
    type filter hook input priority 0; policy drop;
    ct state established,related accept
    ct state invalid drop
    iif lo accept
    ip saddr 10.0.0.0/8 accept
    meta l4proto {{ tcp, udp }} th dport {} accept
  }}
}}
)",
                                           vip_port));
}

Network::Network(Plan plan, bool firewalls) : plan_(std::move(plan)), firewalls_(firewalls) {
  accept_any_source(fabric_);
  fabric_.set("ipv4/ip_forward", "1");
  fabric_.set("ipv4/conf/all/send_redirects", "0");
  fabric_.set("ipv4/conf/default/send_redirects", "0");
  fabric_.set("ipv6/conf/default/disable_ipv6", "1");
  fabric_.ip(fmt::format("link set lo up\naddress add {}/32 dev lo\nroute add blackhole default\n",
                         ipv4_text(fabric_address)));
  run_tool({"nft", "-f", "-"}, return_path_rules(plan_));
}

void Network::add(std::span<const FabricHost> hosts) {
  if (hosts.empty()) return;
  fabric_.set("ipv4/tcp_child_ehash_entries", std::to_string(plan_.socket_buckets));
  std::string commands;
  for (const FabricHost& host : hosts) {
    if (host.node.kind == NodeKind::router) {  // It is part of the fabric, which saves each packet two hops.
      hosts_.emplace(host.node, NetNamespace::current());
      commands += fmt::format("address add {}/32 dev lo\n", ipv4_text(host.address));
    } else {
      hosts_.emplace(host.node, NetNamespace::create());
      commands += plug_commands(host);
    }
  }
  fabric_.ip(commands);
  in_parallel(hosts.size(), [&](std::size_t index) { configure(hosts[index]); });
  std::string routes;  // Only now, or the devices would count as dropped what came while their hosts were starting.
  for (const FabricHost& host : hosts) {
    if (host.node.kind == NodeKind::router) continue;
    routes += fmt::format("route add {}/32 dev {}\n", ipv4_text(host.address), fabric_device_of(host.node));
    shortcuts_.open(host.address, link_address_of(host.node));
  }
  fabric_.ip(routes);
}

std::string Network::plug_commands(const FabricHost& host) const {
  return fmt::format(
      "link add {device} up address {fabric_mac} mtu {mtu} numtxqueues {queues} numrxqueues {queues} type veth "
      "peer name eth0 address {host_mac} mtu {mtu} numtxqueues {queues} numrxqueues {queues} netns {space}\n"
      "neighbour add {address} lladdr {host_mac} dev {device} nud permanent\n",
      fmt::arg("device", fabric_device_of(host.node)), fmt::arg("fabric_mac", text_of(fabric_mac)),
      fmt::arg("host_mac", text_of(host_mac)), fmt::arg("queues", queues_of(host.node, plan_)),
      fmt::arg("mtu", lab_mtu), fmt::arg("space", space_of(host.node).path()),
      fmt::arg("address", ipv4_text(host.address)));
}

void Network::configure(const FabricHost& host) const {
  if (host.node.kind == NodeKind::router) return;
  const NetNamespace& space = space_of(host.node);
  accept_any_source(space);
  space.set("ipv4/conf/eth0/rp_filter", "0");
  if (host.node.kind == NodeKind::backend) {
    prepare_for_gate(space);
    if (firewalls_) raise_firewall(space);
  } else {
    space.set("ipv6/conf/eth0/disable_ipv6", "1");
  }
  space.set("core/somaxconn", "65535");
  space.set("ipv4/tcp_reflect_tos", "1");  // See lab/check/marks.hpp.
  space.ip(
      fmt::format("link set lo up\naddress add {0}/32 dev eth0\nlink set eth0 up\n"
                  "neighbour add {1} lladdr {2} dev eth0 nud permanent\nroute add default via {1} dev eth0 onlink\n",
                  ipv4_text(host.address), ipv4_text(fabric_address), text_of(fabric_mac)));
  if (host.node.kind == NodeKind::balancer && plan_.engine == "xdp") {
    // A veth takes the frames that its peer's XDP program sends back only if it has a receive queue, as GRO gives it.
    run_tool({"ethtool", "-K", fabric_device_of(host.node), "gro", "on", "tx", "off"});
    // Routers and the tunnel deliver in bursts, and with XDP a veth has room for 256 frames. A recent kernel lets the
    // rest wait here, where hellos go first.
    const std::string device = fabric_device_of(host.node);
    fabric_.ip(fmt::format("link set {} txqueuelen 10000\n", device));
    std::string queues = fmt::format("qdisc add dev {} root handle 1: mq\n", device);
    for (int queue = 1; queue <= queues_of(host.node, plan_); ++queue) {
      queues += fmt::format("qdisc replace dev {} parent 1:{:x} pfifo_fast\n", device, queue);
    }
    run_tool({"tc", "-batch", "-"}, queues);
    give_each_core_one_queue(device, queues_of(host.node, plan_));
    if (plan_.receive_threads) receive_in_threads(space);
  }
}

void Network::silence(std::span<const FabricHost> hosts) {
  for (const FabricHost& host : hosts) shortcuts_.close(host.address);
  std::string commands;
  for (const FabricHost& host : hosts) commands += fmt::format("route delete {}/32\n", ipv4_text(host.address));
  if (!hosts.empty()) fabric_.ip(commands);
  // With no route to it, this drops what the host sends too.
  for (const FabricHost& host : hosts)
    fabric_.set(fmt::format("ipv4/conf/{}/rp_filter", fabric_device_of(host.node)), "1");
}

void Network::remove(std::span<const FabricHost> hosts) {
  if (hosts.empty()) return;
  std::string commands;  // Deleting a device waits for the kernel's readers; a group waits once.
  for (const FabricHost& host : hosts) {
    commands += fmt::format("link set {} group {}\n", fabric_device_of(host.node), doomed_group);
    space_of(host.node).set("ipv4/tcp_orphan_retries", "1");  // Its orphans keep the namespace's memory.
  }
  fabric_.ip(commands + fmt::format("link delete group {}\n", doomed_group));
  for (const FabricHost& host : hosts) hosts_.erase(host.node);
}

ClientNetwork Network::make_clients(int router, bool timestamps) const {
  fabric_.set("ipv4/tcp_child_ehash_entries", client_socket_buckets);
  NetNamespace space = NetNamespace::create();
  accept_any_source(space);
  space.set("ipv4/tcp_timestamps", timestamps ? "1" : "0");
  space.set("ipv4/tcp_no_metrics_save", "1");  // One client learns nothing from another's losses.
  space.set("ipv4/ip_local_port_range", "1024 65535");
  space.set("ipv6/ip_nonlocal_bind", "1");
  Fd tun = space.make_tun("wan0");
  const std::uint32_t block = client_block(router, timestamps);
  space.ip(fmt::format(
      "link set lo up\nlink set wan0 addrgenmode none\nlink set wan0 mtu {mtu} txqueuelen {queue} up\n"
      "address add {first4}/32 dev wan0\naddress add {first6}/128 dev wan0 nodad\n"
      "route add local {block4}/{bits4} dev lo\nroute add local {block6}/{bits6} dev lo\n"
      "route add {vip4} dev wan0\nroute add {vip6} dev wan0\n",
      fmt::arg("mtu", lab_mtu), fmt::arg("queue", client_queue_packets), fmt::arg("first4", ipv4_text(block + 1)),
      fmt::arg("first6", client_ipv6_text(block + 1)), fmt::arg("block4", ipv4_text(block)),
      fmt::arg("block6", client_ipv6_text(block)), fmt::arg("bits4", client_prefix_bits),
      fmt::arg("bits6", 96 + client_prefix_bits), fmt::arg("vip4", vip4_block), fmt::arg("vip6", vip6_block)));
  space.ip(fmt::format("route add {0}/{1} dev wan0\nroute add {2}{0}/{3} dev wan0\n", ipv4_text(service_block),
                       std::popcount(service_block_mask), service_prefix6, 96 + std::popcount(service_block_mask)));
  {
    const NetNamespace::Visit visit(space);
    run_tool({"tc", "qdisc", "replace", "dev", "wan0", "root", "noqueue"});  // The device has a queue of its own.
  }
  return {std::move(space), std::move(tun)};
}

}  // namespace hover::lab
