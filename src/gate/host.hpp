#pragma once

#include <vector>

#include "packet/bare_segment.hpp"
#include "packet/gate_tables.hpp"
#include "packet/socket_view.hpp"

namespace hover {

// One socket of the service, in a list of them all.
struct Sighting {
  Flow flow;
  bool live = false;  // Or else it is in TIME_WAIT.
};

// The backend's kernel and the gate's programs in it, as far as the gate's process can ask about them and act on them.
class Host {
 public:
  virtual ~Host() = default;

  // The clock that the programs read.
  [[nodiscard]] virtual uint64_t clock_ms() = 0;

  // What the programs would see for the flow's next packet to `service`.
  [[nodiscard]] virtual SocketView socket(const Address& service, const Flow& flow) = 0;

  // Those since the last call, in order.
  [[nodiscard]] virtual std::vector<Notice> take_notices() = 0;

  // Aborts the connection: the server gets an error, and the kernel sends the phone a RST. Returns false if it had
  // gone.
  virtual bool destroy_socket(const Address& service, const Flow& flow) = 0;

  virtual void send_to_phone(const Address& service, const Flow& flow, const BareSegment& segment) = 0;
};

}  // namespace hover
