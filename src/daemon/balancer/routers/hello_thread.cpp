#include "daemon/balancer/routers/hello_thread.hpp"

#include <spdlog/spdlog.h>

#include "daemon/balancer/monotonic.hpp"
#include "os/net/host_facts.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"
#include "packet/balancer/paths/bfd.hpp"

namespace hover {
namespace {

// A search takes about 2 ms, which is a tenth of a starved process's second. One that took long is repeated later.
constexpr Duration sharing_interval = 1s;
constexpr Duration longest_sharing_interval = 5s;
constexpr int rest_per_search = 100;

bool kernel_has_ipv6() { return sysctl_value("net/ipv6/bindv6only").has_value(); }

}  // namespace

HelloThread::Listener::Listener(int family, uint16_t port)
    : HelloPort(family, port, bfd::answering_port), multihop(port == bfd::multihop_port) {}

HelloThread::HelloThread(Pulse& pulse, const Tables& tables, const Beacon* beacon, std::function<void()> renew_pulse)
    : pulse_(pulse), tables_(tables), beacon_(beacon), renew_pulse_(std::move(renew_pulse)) {
  share_ports();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void HelloThread::run(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
    std::array<int, 3> fds{-1, -1, -1};
    std::ranges::transform(listeners_, fds.begin(), &Listener::fd);
    lock.unlock();
    wait_readable({fds[0], fds[1], fds[2], beacon_ != nullptr ? beacon_->fd() : -1}, 50ms);
    renew_pulse_();
    lock.lock();
    for (Listener& listener : listeners_) answer(listener);
    if (beacon_ != nullptr) beacon_->answer(readiness(), patient_ ? Pulse::lifetime_us : 0);
  }
}

void HelloThread::share_ports() {
  const Instant began = now();
  if (began < share_at_) return;
  std::vector<int> own;
  std::ranges::transform(listeners_, std::back_inserter(own), &Listener::fd);
  const bool taken = others_listen_on({bfd::one_hop_port, bfd::multihop_port}, own, Beacon::birds_end);
  share_at_ = began + std::clamp(rest_per_search * (now() - began), sharing_interval, longest_sharing_interval);
  if (taken && pulse_.host_answers.get() == 0) spdlog::info("another program on this host answers the routers' BFD");
  pulse_.host_answers.set(taken ? 1 : 0);
  const std::scoped_lock lock(mutex_);
  if (taken) return listeners_.clear();
  try {
    if (listeners_.empty()) listeners_.emplace_back(AF_INET, bfd::one_hop_port);
    if (listeners_.size() == 1) listeners_.emplace_back(AF_INET, bfd::multihop_port);
    // Routers may reach even an IPv4 service by IPv6 next hops.
    if (listeners_.size() == 2 && kernel_has_ipv6()) listeners_.emplace_back(AF_INET6, bfd::one_hop_port);
  } catch (const Error& error) {
    if (std::exchange(complaint_, error.what()) != error.what()) spdlog::warn("BFD may go unanswered: {}", complaint_);
  }
}

void HelloThread::answer(Listener& listener) const {
  for (size_t i = 0; i < batch_size; ++i) {
    const HelloPort::Hello hello = listener.receive();
    if (hello.bytes.empty()) return;
    const bool from_a_router = listener.multihop ? tables_.trusted.contains({load32(hello.source.data())})
                                                 : hello.hop_limit == bfd::neighbours_ttl;
    const auto ready = readiness();
    if (!from_a_router || !ready || hello.bytes.size() != bfd::control_size) continue;
    if (!bfd::answer(hello.bytes.data(), *ready)) continue;
    listener.answer();
    if (bfd::state_in(hello.bytes.data()) == bfd::State::up)
      pulse_.note(hello.source, bfd::timing_in(hello.bytes.data()), monotonic_ns());
  }
}

std::optional<bool> HelloThread::readiness() const {
  if (monotonic_ns() > pulse_.ends_at_ns.get()) return std::nullopt;
  return pulse_.ready.get() != 0;
}

}  // namespace hover
