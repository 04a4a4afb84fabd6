#pragma once

#include <atomic>
#include <functional>
#include <queue>

#include "lab/check/record_file.hpp"
#include "lab/fleet/role.hpp"
#include "lab/quic/model_quic.hpp"
#include "lab/scenario/random.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// One router's QUIC clients. They need no kernel, so they run in the router's own loop.
class QuicCrowd {
 public:
  QuicCrowd(const RoleSetup& role, const Scenario& scenario);
  QuicCrowd(const QuicCrowd&) = delete;
  QuicCrowd& operator=(const QuicCrowd&) = delete;

  // Any thread may call these. The first two return once every client has been answered, or has given up.
  void open();
  void finish();
  // Gives that share of the clients a new address and port.
  void rebind(double share);

  // Has `send` pass on the IP packets that are due.
  void tick(Micros now, const std::function<void(Bytes&)>& send);
  // Returns false unless the packet is for one of these clients.
  bool take(ByteView bytes, FlowId flow, Micros now);

 private:
  enum class Phase : uint8_t { idle, running, final_check };

  struct Client {
    ModelClient model{0, true};
    QuicCall call{};
    FlowId flow = 0;
    Micros asked_at = 0;  // Of the first packet that has no answer. Zero if all have one.
    Micros due = 0;
    Micros hangs_up_at = 0;
    uint8_t repeats = 0;
    bool must_rebind = false;
    bool is_awaited = true;  // By open() or finish().
    bool is_over = false;
  };

  void follow_orders(Micros now);
  void dial(uint32_t index, Micros now);
  void act(uint32_t index, Micros now, const std::function<void(Bytes&)>& send);
  void end(uint32_t index, Ending ending, Micros now);
  void stop_awaiting(Client& client);
  void wake_at(uint32_t index, Micros time);
  [[nodiscard]] FlowId new_flow(bool ipv6);

  const RoleSetup& role_;
  const Scenario& scenario_;
  Random random_;
  std::vector<Client> clients_;
  std::priority_queue<std::pair<Micros, uint32_t>, std::vector<std::pair<Micros, uint32_t>>, std::greater<>> alarms_;
  RecordWriter<QuicCall> records_;
  uint64_t flows_ = 0;
  uint64_t calls_ = 0;
  Phase phase_ = Phase::idle;

  std::atomic<Phase> ordered_ = Phase::idle;
  std::atomic<double> rebind_share_ = 0;
  std::atomic<int64_t> awaited_ = 0;
};

// Answers them at the service's port, for ever. It is bound to a wildcard, and leaves its replies' source to the
// kernel.
[[noreturn]] void serve_quic(uint32_t own_address);

}  // namespace hover::lab
