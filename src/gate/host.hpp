#pragma once

#include <vector>

#include "fleet/time.hpp"
#include "packet/gate/bare_segment.hpp"
#include "packet/gate/examination.hpp"
#include "packet/gate/socket_view.hpp"
#include "packet/gate/tables.hpp"

namespace hover {

// One socket of the service, in a list of them all.
struct Sighting {
  Flow flow;
  bool live = false;      // Or else it is in TIME_WAIT.
  bool finished = false;  // Its server has no more to send.
};

// The backend's kernel and the gate's programs in it, as far as the gate's process can ask about them and act on them.
class Host {
 public:
  virtual ~Host() = default;

  // The clock that the programs read.
  [[nodiscard]] virtual uint64_t clock_ms() = 0;

  // Whether `time` has come since the call began. Only a real process can be paused in the middle of one.
  [[nodiscard]] virtual bool has_passed(Instant /*time*/) { return false; }

  // Of the way in. Phones are invited to send no more than fits it, whatever the fleet's setting.
  [[nodiscard]] virtual uint32_t device_mtu() { return UINT32_MAX; }

  // What the programs would see for the flow's next packet to `service`.
  [[nodiscard]] virtual SocketView socket(const Address& service, const Flow& flow) = 0;

  // Those since the last call, in order.
  [[nodiscard]] virtual std::vector<Notice> take_notices() = 0;

  // Aborts the connection: the server gets an error, and the kernel sends the phone a RST. Returns false if it had
  // gone.
  virtual bool destroy_socket(const Address& service, const Flow& flow) = 0;

  virtual void send_to_phone(const Address& service, const Flow& flow, const BareSegment& segment) = 0;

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
};

}  // namespace hover
