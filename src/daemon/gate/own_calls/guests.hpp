// What a host needs so that its guests, which are containers and virtual machines, can call a service whose address it
// has. See bpf/gate/own_calls/guest_calls.hpp.
#pragma once

#include <map>
#include <span>

#include "daemon/gate/host/gate_programs.hpp"
#include "daemon/node.hpp"
#include "os/net/links.hpp"
#include "packet/address.hpp"

namespace hover {

[[nodiscard]] bool may_lead_to_guests(const Link& link);

// Lets the kernel route a marked packet as if the host lacked the services' addresses of this one's family. A host with
// neither guests nor rules of its own has no use for that, and is left as it is. Returns whether it forwards for
// guests.
bool let_marks_pass(const Address& service, std::span<const Link> uplinks, std::span<const Link> to_guests);

// Keeps hover_gate_box on the devices that lead to guests. A bridge gets it as a filter. A guest's own device must stay
// free for any qdisc that its runtime wants, so there it is attached by tcx, and pinned.
class GuestFilters {
 public:
  GuestFilters(const GatePrograms& programs, const NodeOptions& options) : programs_(programs), options_(options) {}

  void tend(std::span<const Link> to_guests);

 private:
  const GatePrograms& programs_;
  const NodeOptions& options_;
  std::map<unsigned, Fd> attachments_;  // By device.
};

}  // namespace hover
