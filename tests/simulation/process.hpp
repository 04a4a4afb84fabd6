#pragma once

#include "fleet/channel.hpp"
#include "simulation/world.hpp"

namespace hover::sim {

// What a process finds when it starts again.
enum class Disk : uint8_t { kept, old, empty };

// A daemon that can be killed, started, paused and resumed. Subclasses are the shells round the real state machines.
class Process {
 public:
  Process(World& shared, Ipv4 address);
  Process(const Process&) = delete;
  virtual ~Process() = default;

  void start(Disk disk);
  void kill();
  void pause();
  void resume();

  [[nodiscard]] Ipv4 address() const { return address_; }
  [[nodiscard]] bool is_up() const { return up_; }
  [[nodiscard]] bool runs() const { return up_ && !paused_; }

 protected:
  virtual void begin(Disk disk) = 0;
  virtual void receive(Port port, Ipv4 source, Bytes& bytes) = 0;
  // Sees what reaches the host, whether or not the process runs. Returns whether that is the end of it.
  virtual bool intercept(Port /*port*/, Ipv4 /*source*/, Bytes& /*bytes*/) { return false; }

  // Runs `action` in this life of the process: after `delay`, or when it wakes if that is later.
  void after(Duration delay, Action action);
  void send(Port port, std::vector<Datagram> datagrams);

  World& world;
  Clock clock;

 private:
  static constexpr size_t socket_buffer = 128;  // Datagrams.

  Ipv4 address_;
  std::vector<Action> overdue_;
  std::vector<Action> unread_;
  uint64_t life_ = 0;
  bool up_ = false;
  bool paused_ = false;
};

}  // namespace hover::sim
