#include "simulation/process.hpp"

namespace hover::sim {

Process::Process(World& shared, Ipv4 address) : world(shared), clock(shared.time, shared.dice), address_(address) {
  world.network.attach(address, [this](Port port, Ipv4 source, Bytes bytes) {
    if (intercept(port, source, bytes)) return;
    const Queue queue = queue_for(port, bytes);
    offer(queue, [this, port, source, kept = std::move(bytes)]() mutable { receive(port, source, kept); });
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
  start_afresh();
  lines_ = {};
  backlog_ = 0;
}

void Process::pause() {
  world.time.trace("{} is paused", address_);
  paused_ = up_;
}

// A process that wakes may look at its timers or at any socket first.
void Process::resume() {
  world.time.trace("{} resumes", address_);
  paused_ = false;
  turn_ = world.dice.below(lines_.size());
  serve_later();
}

void Process::set_cost(Duration cost) {
  world.time.trace("{} starves at {} us a message", address_, cost / 1us);
  cost_ = cost;
  start_afresh();
  serve_later();
}

// What it had yet to pay for at the old cost is forgiven.
void Process::start_afresh() {
  free_at_ = world.time.now();
  serving_ = false;
  ++pace_;
}

void Process::enqueue(Queue queue, Action work) {
  Line& line = lines_.at(static_cast<size_t>(queue));
  if (queue != Queue::timers && line.waiting.size() >= world.plan.socket_room) {
    line.overflowed = true;
    ++world.tally["datagrams that found a full socket"];
    return;
  }
  line.waiting.push_back(std::move(work));
  ++backlog_;
  serve_later();
}

void Process::serve_later() {
  if (paused_ || backlog_ == 0 || std::exchange(serving_, true)) return;
  world.time.after(free_at_ - world.time.now(), [this, pace = pace_] {
    if (pace == pace_) serve();
  });
}

void Process::serve() {
  serving_ = false;
  if (paused_ || backlog_ == 0) return;
  while (lines_.at(++turn_ % lines_.size()).waiting.empty()) continue;
  do_next(lines_.at(turn_ % lines_.size()));
  serve_later();
}

void Process::do_next(Line& line) {
  Action work = std::move(line.waiting.front());
  line.waiting.pop_front();
  --backlog_;
  free_at_ = std::max(free_at_, world.time.now()) + cost_;
  work();
}

bool Process::empty_out(Queue queue) {
  Line& line = lines_.at(static_cast<size_t>(queue));
  while (!line.waiting.empty()) do_next(line);
  return std::exchange(line.overflowed, false);
}

void Process::send(Port port, std::vector<Datagram> datagrams) {
  for (Datagram& datagram : datagrams) {
    world.network.send(address_, datagram.to, datagram.port == data_port ? Port::data : port, std::move(datagram.bytes),
                       port == Port::data || datagram.path != 0 ? datagram.path : messages_path);
  }
}

}  // namespace hover::sim
