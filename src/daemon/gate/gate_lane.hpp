#pragma once

#include <atomic>
#include <stop_token>

#include "daemon/gate/way_out.hpp"
#include "daemon/node.hpp"
#include "daemon/syn_shedder.hpp"
#include "gate/gate.hpp"
#include "os/tun.hpp"
#include "os/wait.hpp"

namespace hover {

// The state machine and its lock, which only packets that miss the shortcut wait for.
struct SharedGate {
  Gate& gate;
  LoanTable loans;
  SpinningMutex& mutex;
};

// One thread's share of a gate's packets: a queue of the TUN device and a socket on the data port.
class GateLane {
 public:
  GateLane(const NodeOptions& options, const TunQueue& tun, SharedGate& shared);

  void run(const std::stop_token& stop);

  // Any thread may ask.
  [[nodiscard]] ShortcutCounts counts() const { return {delivered_, returned_}; }
  [[nodiscard]] const UdpSocket& socket() const { return socket_; }

 private:
  void turn(unsigned readable);
  size_t pass_inbound(Instant time);
  size_t pass_outbound(Instant time);
  Gate::Admission judge_inbound(Ipv4 source, std::span<uint8_t> datagram, Instant time);
  std::optional<uint32_t> judge_outbound(std::span<uint8_t> packet, Instant time);

  SharedGate& shared_;
  const TunQueue& tun_;
  UdpSocket socket_;
  ReceiveBatch in_;
  SendBatch bounces_;
  WayOut way_out_;
  SynShedder shedder_;
  PacketBuffers from_kernel_;
  Pacer pacer_;
  // Drops that the gate has not yet been told of.
  uint64_t shed_ = 0;
  uint64_t refused_ = 0;
  std::atomic<uint64_t> delivered_ = 0;
  std::atomic<uint64_t> returned_ = 0;
};

}  // namespace hover
