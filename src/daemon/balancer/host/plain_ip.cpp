#include "daemon/balancer/host/plain_ip.hpp"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <set>

#include "daemon/host_names.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "os/sockets/udp.hpp"

namespace hover {
namespace {

// Larger than any network's, so that this host never tells a client that its packet is too big.
constexpr uint32_t service_mtu = 9216;
static_assert(service_mtu <= PacketBuffers::capacity);

// Replies go round a balancer, so a stateful firewall sees a SYN, an ACK that no answer came before, and an ACK with no
// SYN. Each probe's sequence number says which it is, and for which port.
struct Probe {
  uint16_t port;
  uint8_t flags;
};
constexpr std::array<Probe, 3> probes = {{{6080, tcp::syn}, {6080, tcp::ack}, {6081, tcp::ack}}};
constexpr int most_lossy_rounds = 4;

bool is_captured(const Address& address) {
  return route_to_address(address).value_or(RouteFacts{}).device == service_device;
}

// A gate or keepalived may make the address the host's own. A filter then brings the packets here, past the routes and
// the firewall.
bool is_diverted(const Address& address, std::span<const Link> entrances) {
  const auto has_filter = [](const Link& link) {
    return attached_filter({link.index, Side::ingress, divert_filter_priority}) != 0 ||
           attached_filter({link.index, Side::ingress, floating_filter_priority}) != 0;
  };
  return route_to_address(address).value_or(RouteFacts{}).local && std::ranges::all_of(entrances, has_filter);
}

void require_forwarding_to(const Address& address, std::span<const Link> entrances) {
  if (!address.is_ipv4()) return require_forwarding({.ipv6 = address});
  require_forwarding({.ipv4 = address});
  // A probe does not come by these devices. IPv6 has no such switch.
  for (const Link& entrance : entrances) {
    if (sysctl_value("net/ipv4/conf/" + entrance.name + "/forwarding") == 0)
      throw Error("IP forwarding is off on {0}. Run: sysctl net/ipv4/conf/{0}/forwarding=1", entrance.name);
  }
}

void lay_route(const Address& address) {
  DeviceRouting routing(service_device);
  routing.bring_up(service_mtu, ServiceDevice::queue_length);
  routing.capture_to(address);
}

}  // namespace

void require_forwarding(const Service& service) {
  const auto require = [](const std::string& family) {
    if (sysctl_value("net/" + family + "/conf/all/forwarding").value_or(0) != 0) return;
    throw Error("IP forwarding is off, so no packet would reach the balancer. Run: sysctl net.{}.conf.all.forwarding=1",
                family);
  };
  if (service.ipv4) require("ipv4");
  if (service.ipv6) require("ipv6");
}

void reopen_if_removed(const TunQueue& queue, const std::string& device, TunQueue::Lifetime lifetime) {
  if (ifreq attached{}; ioctl(queue.fd(), TUNGETIFF, &attached) == 0) return;
  checked(dup3(TunQueue(device, lifetime).fd(), queue.fd(), O_CLOEXEC), "replace a TUN queue");
}

ServiceDevice::ServiceDevice(unsigned queues) {
  while (queues_.size() < queues) queues_.emplace_back(service_device, TunQueue::Lifetime::persistent);
}

HostFault ServiceDevice::tend(const Service& service, std::span<const Link> entrances) {
  for (const TunQueue& queue : queues_) reopen_if_removed(queue, service_device, TunQueue::Lifetime::persistent);
  // A full queue loses probes too, and is no fault.
  const DeviceFacts device = describe_device(service_device).value_or(DeviceFacts{});
  const uint64_t overflows = device.dropped_sends;
  const bool overflowed = std::exchange(overflows_, overflows) != overflows;
  HostFault fault;
  bool any_sound = false;
  for (const Address& address : {service.ipv4, service.ipv6}) {
    if (!address) continue;
    Family& family = address.is_ipv4() ? ipv4_ : ipv6_;
    family.has_sound_port = false;
    try {
      if (is_diverted(address, entrances)) {
        if (!device.running) lay_route(address);
        any_sound = true;
        continue;
      }
      mend(address);
      require_forwarding_to(address, entrances);
      probe(service, address, overflowed);
      any_sound = true;
    } catch (const Error& error) {
      if (is_shortage(error)) throw;
      any_sound = any_sound || family.has_sound_port;
      if (fault.text.empty()) fault.text = error.what();
    }
  }
  if (std::string other = tend_others(entrances, device.running); fault.text.empty()) {
    fault.text = std::move(other);
    any_sound = true;
  }
  if (!fault.text.empty()) fault.extent = any_sound ? HostFault::Extent::some_doors : HostFault::Extent::every_door;
  return fault;
}

void ServiceDevice::set_services(const SharedServices& services) {
  const std::scoped_lock lock(services_mutex_);
  services_ = services;
}

std::vector<Address> ServiceDevice::addresses() {
  const std::scoped_lock lock(services_mutex_);
  std::vector<Address> all;
  for (const ServiceEntry& service : services_ ? std::span(*services_) : std::span<const ServiceEntry>()) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (address) all.push_back(address);
    }
  }
  return all;
}

size_t ServiceDevice::follow_services() {
  if (const std::scoped_lock lock(services_mutex_); std::exchange(followed_, services_) == services_) return 0;
  std::set<std::pair<uint64_t, uint64_t>> fresh;
  for (const ServiceEntry& service : *followed_) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (address && address != followed_->front().ipv4 && address != followed_->front().ipv6)
        fresh.emplace(address.head, address.tail);
    }
  }
  std::erase_if(others_,
                [&](const Other& other) { return fresh.erase({other.address.head, other.address.tail}) == 0; });
  for (const auto& [head, tail] : fresh) others_.push_front({{head, tail}});
  return fresh.size();
}

// There may be thousands, so the old ones take turns.
std::string ServiceDevice::tend_others(std::span<const Link> entrances, bool is_running) {
  constexpr size_t old_ones_per_round = 64;
  const size_t due = follow_services() + (is_running ? old_ones_per_round : max_services * 2);
  for (size_t left = std::min(due, others_.size()); left != 0; --left) {
    Other& other = others_.emplace_back(Other{others_.front().address});
    others_.pop_front();
    try {
      if (is_diverted(other.address, entrances)) continue;
      mend(other.address);
      require_forwarding_to(other.address, entrances);
    } catch (const Error& error) {
      if (is_shortage(error)) throw;
      other.fault = error.what();
    }
  }
  const auto faulty = std::ranges::find_if(others_, [](const Other& other) { return !other.fault.empty(); });
  return faulty != others_.end() ? faulty->fault : "";
}

void ServiceDevice::mend(const Address& address) {
  if (is_captured(address)) return;
  lay_route(address);
  if (!is_captured(address))
    throw Error("{0} is routed elsewhere than into {1}. Remove what `ip route get {0}` shows", address, service_device);
}

// Has the kernel forward segments from the address to itself, as it must a client's.
void ServiceDevice::probe(const Service& service, const Address& address, bool overflowed) {
  Family& family = address.is_ipv4() ? ipv4_ : ipv6_;
  const uint64_t arrived = family.probes.exchange(0);
  // A firewall may take nothing but what comes from the network.
  const bool are_barred = family.segments.exchange(false) && arrived == 0;
  if (std::exchange(family.address, address) != address || are_barred) family.sent = 0;
  const uint64_t lost = family.sent & ~arrived & (family.lossy_rounds == 0 ? UINT64_MAX : family.lost);
  if (lost == 0) {
    family.lossy_rounds = 0;
  } else if (!overflowed) {
    family.lost = lost;
    family.lossy_rounds = std::min(family.lossy_rounds + 1, most_lossy_rounds);
  }

  family.sent = 0;
  for (uint32_t number = 0; number < Service::max_ports * probes.size(); ++number) {
    const uint16_t port = service.ports[number / probes.size()];
    const Probe& kind = probes.at(number % probes.size());
    if (port == 0) break;
    family.sent |= uint64_t{1} << number;
    if (number % probes.size() == 0 && (family.lost >> number) % (1U << probes.size()) == 0)
      family.has_sound_port = true;
    std::ignore = queues_.front().write(build_from_client(service, {address, kind.port, port}, number, kind.flags));
  }
  if (family.lossy_rounds < most_lossy_rounds) return;
  throw Error(
      "a firewall drops what is forwarded to {}. Accept all that is forwarded into {}, from any device and "
      "in any state",
      address, service_device);
}

Forwarded classify_forwarded(ByteView packet) {
  const bool ipv4 = packet[0] >> 4 == 4;
  const size_t header_size = ipv4 ? 20 : 40;
  const size_t address_size = ipv4 ? 4 : 16;
  if (packet.size() <= header_size) return Forwarded::other;
  const uint8_t transport = packet[ipv4 ? 9 : 6];
  if (transport == (ipv4 ? protocol::icmp : protocol::icmpv6)) {
    return packet[header_size] == (ipv4 ? 5 : 137) ? Forwarded::redirect : Forwarded::other;
  }
  if (transport != protocol::tcp) return Forwarded::other;
  const ByteView addresses = packet.first(header_size).last(2 * address_size);
  const bool to_itself = std::ranges::equal(addresses.first(address_size), addresses.last(address_size));
  const bool is_gates = packet.size() > header_size + 13 && packet[header_size + 13] == (tcp::syn | tcp::ack);
  return to_itself && !is_gates ? Forwarded::probe : Forwarded::segment;
}

bool ServiceDevice::takes(ByteView packet) {
  const Forwarded kind = classify_forwarded(packet);
  const bool ipv4 = packet[0] >> 4 == 4;
  Family& family = ipv4 ? ipv4_ : ipv6_;
  if (kind == Forwarded::segment && !family.segments) family.segments = true;
  if (const size_t seq_at = ipv4 ? 24 : 44; kind == Forwarded::probe && packet.size() >= seq_at + 4)
    family.probes |= uint64_t{1} << load32(&packet[seq_at]) % 64;
  return kind == Forwarded::probe || kind == Forwarded::redirect;
}

}  // namespace hover
