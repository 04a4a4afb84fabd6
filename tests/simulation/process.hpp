#pragma once

#include <deque>

#include "fleet/channel/channel.hpp"
#include "simulation/world.hpp"

namespace hover::sim {

// What a process finds when it starts again.
enum class Disk : uint8_t { kept, old, empty };

// A daemon that can be killed, started, paused, starved and resumed. Subclasses are the shells round the real state
// machines. Each message and timer takes time, and those that come meanwhile wait in queues that are served in turn.
class Process {
 public:
  static constexpr Duration usual_cost = 10us;

  Process(World& shared, Ipv4 address);
  Process(const Process&) = delete;
  virtual ~Process() = default;

  void start(Disk disk);
  void kill();
  void pause();
  void resume();
  // Of each message and timer.
  void set_cost(Duration cost);

  // All that are one real process with this one, in the order in which they start. A fault strikes them together.
  [[nodiscard]] virtual std::vector<Process*> parts() { return {this}; }
  [[nodiscard]] Ipv4 address() const { return address_; }
  [[nodiscard]] bool is_up() const { return up_; }
  [[nodiscard]] bool runs() const { return up_ && !paused_; }
  [[nodiscard]] bool is_starved() const { return cost_ != usual_cost; }
  // It runs, with at least a hundredth of its usual speed, which is enough for all that it is sent.
  [[nodiscard]] bool keeps_up() const { return runs() && cost_ <= 100 * usual_cost; }

 protected:
  // The first are a balancer's lanes. Any other process has one socket, which is the first.
  enum class Queue : uint8_t { socket = 0, packets = lane_count, referrals = lane_count + 1, timers = lane_count + 2 };

  virtual void begin(Disk disk) = 0;
  virtual void receive(Port port, Ipv4 source, Bytes& bytes) = 0;
  // Sees what reaches the host, whether or not the process runs. Returns whether that is the end of it.
  virtual bool intercept(Port /*port*/, Ipv4 /*source*/, Bytes& /*bytes*/) { return false; }
  [[nodiscard]] virtual Queue queue_for(Port /*port*/, const Bytes& /*bytes*/) const { return Queue::socket; }

  // Runs `action` in this life of the process: after `delay`, or when it gets to it if that is later.
  template <typename Work>
  void after(Duration delay, Work action, Queue queue = Queue::timers) {
    world.time.after(delay, [this, life = life_, queue, due = std::move(action)]() mutable {
      if (life == life_) offer(queue, std::move(due));
    });
  }
  // Does all that waits in `queue` now. Returns whether it has overflowed since the last call.
  bool empty_out(Queue queue);
  void send(Port port, std::vector<Datagram> datagrams);

  World& world;
  Clock clock;

 private:
  struct Line {
    std::deque<Action> waiting;
    bool overflowed = false;
  };

  template <typename Work>
  void offer(Queue queue, Work&& work) {
    if (!up_) return;
    if (paused_ || serving_ || world.time.now() < free_at_) return enqueue(queue, std::forward<Work>(work));
    free_at_ = world.time.now() + cost_;
    work();
  }
  void enqueue(Queue queue, Action work);
  void start_afresh();
  void serve_later();
  void serve();
  void do_next(Line& line);

  Ipv4 address_;
  std::array<Line, static_cast<size_t>(Queue::timers) + 1> lines_;
  size_t turn_ = 0;
  size_t backlog_ = 0;
  Duration cost_ = usual_cost;
  Instant free_at_;
  uint64_t life_ = 0;
  uint64_t pace_ = 0;  // Tells a call of serve() that is due from one that is void.
  bool up_ = false;
  bool paused_ = false;
  bool serving_ = false;  // A call of serve() is due.
};

}  // namespace hover::sim
