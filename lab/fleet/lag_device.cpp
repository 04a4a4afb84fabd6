#include "lab/fleet/lag_device.hpp"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/tasks.hpp"

namespace hover::lab {
namespace {

constexpr std::size_t max_held = 1000000;

}  // namespace

LagDevice::LagDevice() : tun_(NetNamespace::current().make_tun(device_name)) {
  NetNamespace::current().ip(fmt::format(
      "link set {0} txqueuelen 10000 up\nroute add default dev {0} table {1}\nrule add fwmark {1} table {1}\n",
      device_name, packet_mark));
  NetNamespace::current().set(fmt::format("ipv4/conf/{}/accept_local", device_name), "1");  // For the routers' packets.
  thread_ = std::jthread([this](const std::stop_token& stop) { carry(stop); });
}

void LagDevice::set_delays(std::map<Node, Duration> delays, std::multimap<Node, Bursts> stalls) {
  const std::scoped_lock lock(mutex_);
  delays_ = std::move(delays);
  stalls_ = std::move(stalls);
}

Instant LagDevice::due_at(std::uint32_t source, std::uint32_t destination) {
  const std::scoped_lock lock(mutex_);
  Instant due = steady_now();
  const auto sender = host_at(source);
  const auto host = host_at(destination);
  if (!host) return due;
  if (sender && sender->kind == NodeKind::control && delays_.contains(*host)) due += delays_[*host];
  for (auto [stall, end] = stalls_.equal_range(*host); stall != end; ++stall) due = stall->second.next_rest(due);
  return due;
}

void LagDevice::take_arrivals() {
  std::array<std::uint8_t, lab_mtu> packet{};
  ssize_t size = 0;
  while ((size = ::read(tun_.get(), packet.data(), packet.size())) > 0) {
    iphdr header{};
    std::memcpy(&header, packet.data(), sizeof header);
    if (held_.size() == max_held) continue;
    held_.emplace(due_at(ntohl(header.saddr), ntohl(header.daddr)), std::vector(packet.begin(), packet.begin() + size));
  }
}

void LagDevice::carry(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    pollfd readable{.fd = tun_.get(), .events = POLLIN, .revents = 0};
    ::poll(&readable, 1, held_.empty() ? 100 : 1);
    take_arrivals();
    while (!held_.empty() && held_.begin()->first <= steady_now()) {
      const auto due = held_.extract(held_.begin());
      std::ignore = ::write(tun_.get(), due.mapped().data(), due.mapped().size());
    }
  }
}

}  // namespace hover::lab
