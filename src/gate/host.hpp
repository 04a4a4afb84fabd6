#pragma once

#include <span>
#include <vector>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/time.hpp"
#include "gate/drain/closer.hpp"
#include "gate/notes.hpp"
#include "packet/gate/paths/arrivals.hpp"
#include "packet/gate/paths/reply_ways.hpp"
#include "packet/gate/tables.hpp"
#include "packet/gate/tcp/bare_segment.hpp"
#include "packet/gate/tcp/examination.hpp"
#include "packet/gate/tcp/socket_view.hpp"

namespace hover {

class UdpHost;

struct SocketName {
  Address service;
  Flow flow;
};

// The backend's kernel and the gate's programs in it, as far as the gate's process can ask about them and act on them.
class Host {
 public:
  virtual ~Host() = default;

  // The clock that the programs read.
  [[nodiscard]] virtual uint64_t clock_ms() = 0;

  // Reads the clock afresh, since the process may have been paused in the middle of a tick.
  [[nodiscard]] virtual bool has_passed(Instant /*time*/) { return false; }

  // Of the way in. Clients are invited to send no more than fits it, whatever the fleet's setting.
  [[nodiscard]] virtual uint32_t device_mtu() { return UINT32_MAX; }

  // Whether the host has been set up with an address that the gate's tables hold.
  [[nodiscard]] virtual bool has_address(const Address& /*service*/) { return true; }

  // What the programs would see for the flow's next packet to `service`.
  [[nodiscard]] virtual SocketView socket(const Address& service, const Flow& flow) = 0;
  // The same for each of many, at a fraction of the cost.
  [[nodiscard]] virtual std::vector<SocketView> sockets(std::span<const SocketName> names) {
    std::vector<SocketView> views;
    for (const auto& [service, flow] : names) views.push_back(socket(service, flow));
    return views;
  }

  [[nodiscard]] virtual GateNotes& notes() { return notes_; }

  // Null if it carries only TCP.
  [[nodiscard]] virtual UdpHost* udp() { return nullptr; }

  // Where the programs count the packets that balancers have marked. Null if they do not.
  [[nodiscard]] virtual Arrivals* arrivals() { return nullptr; }

  // Those since the last call, in order.
  [[nodiscard]] virtual std::vector<Notice> take_notices() = 0;

  [[nodiscard]] virtual std::unique_ptr<Closer> make_closer() = 0;

  virtual void send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) = 0;

  // The rest is for health. By default a host has no faults but those that socket() shows.

  // The queue of the listener that the flow would reach.
  [[nodiscard]] virtual QueueView queue(const Address& service, const Flow& flow) {
    return {socket(service, flow).listener};
  }

  // Leaves a connection, already closed, in the server's queue.
  virtual void knock(const Address& /*service*/, uint16_t /*port*/) {}

  // `index` is under max_probes.
  virtual void probe(const Address& /*service*/, const Flow& /*flow*/, uint32_t /*index*/) {}
  [[nodiscard]] virtual ProbeAnswer take_probe_answer(uint32_t /*index*/) { return ProbeAnswer::answered; }

  [[nodiscard]] virtual ReplyWays& reply_ways() { return sound_ways_; }
  [[nodiscard]] virtual uint64_t replies_sent() { return 0; }  // Probes are not counted.
  virtual void send_reply_probe(const Segment& probe) { reply_ways().note_return(probe.seq); }

 private:
  ReplyWays sound_ways_{};
  GateNotes notes_;
};

}  // namespace hover
