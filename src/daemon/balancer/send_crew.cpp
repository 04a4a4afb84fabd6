#include "daemon/balancer/send_crew.hpp"

namespace hover {
namespace {

// Fewer datagrams are not worth waking a thread for.
constexpr size_t least_load = 16;

// More than a tick's polls in all but the largest fleets, so a balancer at rest uses one thread.
constexpr size_t least_batch = 64;

// One hand is slower than none, and the control thread cannot keep more than these busy (journal/lookup-speed.md).
constexpr size_t most_hands = 4;

// A starved process can take a second over a few hundred datagrams.
constexpr size_t longest_step = 32;

}  // namespace

uint64_t SendCrew::Outlet::send(const Load& load) {
  const auto send_in_steps = [&](SendBatch& batch, std::span<const Datagram> rest) {
    while (!rest.empty()) {
      const size_t step = std::min(rest.size(), longest_step);
      batch.send(rest.first(step));
      rest = rest.subspan(step);
      progress();
    }
  };
  send_in_steps(messages, load.messages);
  send_in_steps(packets, load.packets);
  return packets.take_failures();
}

SendCrew::Hand::Hand(Ipv4 address, int control_socket, const Progress& progress)
    : outlet_(address, control_socket, progress), thread_([this](const std::stop_token& stop) { run(stop); }) {}

uint64_t SendCrew::Hand::finish() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !busy_; });
  load.messages.clear();
  load.packets.clear();
  return std::exchange(failures_, 0);
}

void SendCrew::Hand::begin() {
  {
    const std::scoped_lock lock(mutex_);
    busy_ = true;
  }
  changed_.notify_all();
}

void SendCrew::Hand::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return busy_; })) {
    lock.unlock();
    const uint64_t failures = outlet_.send(load);
    lock.lock();
    failures_ = failures;
    busy_ = false;
    changed_.notify_all();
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
  for (Hand& hand : hands_) failures_ += hand.finish();
  if (count < least_batch || hands_.empty()) {
    failures_ += own_.send({std::move(messages), std::move(packets)});
    return;
  }
  const size_t used = std::min(hands_.size(), count / least_load);
  const auto load_for = [&](const Datagram& datagram) -> Load& { return hands_[remix(datagram.to.value) % used].load; };
  for (Datagram& message : messages) load_for(message).messages.push_back(std::move(message));
  for (Datagram& packet : packets) load_for(packet).packets.push_back(std::move(packet));
  for (size_t hand = 0; hand < used; ++hand) hands_[hand].begin();
}

}  // namespace hover
