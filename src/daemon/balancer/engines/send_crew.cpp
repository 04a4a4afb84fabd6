#include "daemon/balancer/engines/send_crew.hpp"

#include "os/wait.hpp"

namespace hover {
namespace {

// On a busy host a thread takes milliseconds to wake. Waiting for that at every batch halves a rehash's lookups.
constexpr Duration longest_lag = 20ms;

// More than a tick's polls in all but the largest fleets, so a balancer at rest uses one thread.
constexpr size_t least_batch = 64;

// One hand is slower than none, and the control thread cannot keep more than these busy (journal/lookup-speed.md).
constexpr size_t most_hands = 4;

// A starved process can take a second over a few hundred datagrams.
constexpr size_t longest_step = 32;

}  // namespace

uint64_t SendCrew::Outlet::send(const Load& load) {
  const auto send_in_steps = [&](std::span<const Datagram> rest, const auto& send_some) {
    while (!rest.empty()) {
      const size_t step = std::min(rest.size(), longest_step);
      send_some(rest.first(step));
      rest = rest.subspan(step);
      progress();
    }
  };
  uint64_t refused = 0;
  send_in_steps(load.messages, [&](std::span<const Datagram> some) {
    for (const Datagram& message : some)
      message.path != 0 ? packets.add(message) : messages.add(message.to, message.port, message.bytes);
    messages.flush();
    refused += packets.flush();
  });
  send_in_steps(load.packets, [&](std::span<const Datagram> some) {
    for (const Datagram& packet : some) packets.add(packet);
    refused += packets.flush();
  });
  return refused;
}

SendCrew::Hand::Hand(Ipv4 address, int control_socket, const Progress& progress)
    : outlet_(address, control_socket, progress), thread_([this](const std::stop_token& stop) { run(stop); }) {}

uint64_t SendCrew::Hand::give(Load load) {
  std::unique_lock lock(mutex_);
  if (now() > waiting_since_ + longest_lag) changed_.wait(lock, [&] { return waiting_.empty(); });
  if (waiting_.empty()) waiting_since_ = now();
  std::ranges::move(load.messages, std::back_inserter(waiting_.messages));
  std::ranges::move(load.packets, std::back_inserter(waiting_.packets));
  if (!waiting_.empty()) changed_.notify_all();
  return std::exchange(failures_, 0);
}

bool SendCrew::Hand::is_idle() {
  const std::scoped_lock lock(mutex_);
  return !busy_ && waiting_.empty() && failures_ == 0;
}

void SendCrew::Hand::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
    Load load = std::exchange(waiting_, {});
    busy_ = true;
    changed_.notify_all();
    lock.unlock();
    const uint64_t failures = outlet_.send(std::exchange(load, {}));
    lock.lock();
    failures_ += failures;
    busy_ = false;
  }
}

SendCrew::SendCrew(Ipv4 address, int control_socket, unsigned threads, const Progress& hands_progress,
                   Progress own_progress)
    : own_(address, control_socket, std::move(own_progress)) {
  const size_t hands = threads == 1 ? 0 : std::min<size_t>(threads, most_hands);
  while (hands_.size() < hands) hands_.emplace_back(address, control_socket, hands_progress);
}

void SendCrew::send(std::vector<Datagram> messages, std::vector<Datagram> packets) {
  const size_t count = messages.size() + packets.size();
  if (count == 0) return;
  if (hands_.empty() || (count < least_batch && std::ranges::all_of(hands_, &Hand::is_idle))) {
    failures_ += own_.send({std::move(messages), std::move(packets)});
    return;
  }
  std::vector<Load> loads(hands_.size());
  const auto load_for = [&](const Datagram& datagram) -> Load& {
    return loads[remix(datagram.to.value) % loads.size()];
  };
  for (Datagram& message : messages) load_for(message).messages.push_back(std::move(message));
  for (Datagram& packet : packets) load_for(packet).packets.push_back(std::move(packet));
  for (size_t hand = 0; hand < loads.size(); ++hand) failures_ += hands_[hand].give(std::move(loads[hand]));
}

}  // namespace hover
