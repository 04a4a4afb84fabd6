#include "simulation/process.hpp"

namespace hover::sim {

Process::Process(World& shared, Ipv4 address) : world(shared), clock(shared.time, shared.dice), address_(address) {
  world.network.attach(address, [this](Port port, Ipv4 source, Bytes bytes) {
    if (intercept(port, source, bytes)) return;
    if (runs()) return receive(port, source, bytes);
    if (up_ && unread_.size() < socket_buffer) {
      unread_.emplace_back([this, port, source, kept = std::move(bytes)]() mutable { receive(port, source, kept); });
    }
  });
}

void Process::start(Disk disk) {
  world.time.trace("{} starts, disk {}", address_, std::array{"kept", "old", "empty"}.at(static_cast<size_t>(disk)));
  up_ = true;
  begin(disk);
}

void Process::kill() {
  world.time.trace("{} is killed", address_);
  ++life_;
  up_ = paused_ = false;
  overdue_.clear();
  unread_.clear();
}

void Process::pause() {
  world.time.trace("{} is paused", address_);
  paused_ = up_;
}

// A process that wakes may look at its timers or at its sockets first.
void Process::resume() {
  world.time.trace("{} resumes", address_);
  paused_ = false;
  std::array backlogs = {std::exchange(overdue_, {}), std::exchange(unread_, {})};
  if (world.dice.chance(0.5)) std::ranges::reverse(backlogs);
  for (const auto& backlog : backlogs) {
    for (const Action& action : backlog) action();
  }
}

void Process::after(Duration delay, Action action) {
  world.time.after(delay, [this, life = life_, due = std::move(action)]() mutable {
    if (life != life_ || !up_) return;
    if (paused_) return overdue_.push_back(std::move(due));
    due();
  });
}

void Process::send(Port port, std::vector<Datagram> datagrams) {
  for (Datagram& datagram : datagrams) world.network.send(address_, datagram.to, port, std::move(datagram.bytes));
}

}  // namespace hover::sim
