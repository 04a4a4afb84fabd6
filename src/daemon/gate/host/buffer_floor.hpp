#pragma once

#include "daemon/alarm.hpp"
#include "daemon/gate/host/gate_programs.hpp"
#include "os/wait.hpp"

namespace hover {

// A splice offers its client whole KiB, which is more than a tiny receive buffer takes. If the server shrank that
// buffer after the client had been offered a wide window, the client must repeat a whole flight through it. It then
// loses a part of every window, and without timestamps its timeout doubles each time
// (journal/bugs/shrunk_buffer_backs_off.md).
//
// So once such a socket has lost a segment, all of them get a buffer that holds several.
class BufferFloor {
 public:
  explicit BufferFloor(const GatePrograms& programs) : programs_(programs) {}

  // Has another thread enforce() it, if the programs have asked for that.
  void tick();
  // It visits every socket of the host. Throws Error.
  void enforce();

 private:
  const GatePrograms& programs_;
  std::optional<BpfObject> object_;  // Most gates never load it.
  Alarm alarm_{"shrunk receive buffers are enlarged again"};
  Instant rests_until_;
  std::future<Instant> work_;  // Gives the end of the next rest.
};

}  // namespace hover
