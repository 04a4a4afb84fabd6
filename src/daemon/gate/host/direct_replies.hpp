// Lets replies take the host's own rules and routes, and stamps them at the device that they leave by. That spares
// them the way through the gate's device, and gives their sockets the routes' settings.
//
// The gate's rule passes a question on to the host's rules if its table answers with a device of the decoy's group.
// This makes such a device, with better routes than the gate's own. It goes with the process, however that ends, and
// the kernel then routes every reply into the gate's device again. While the process lives, it guards each device that
// comes, and a netfilter program drops any reply that would get round a guard. See journal/gate/direct-replies.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "bpf/gate/tcp/backstop.hpp"
#include "daemon/gate/host/gate_programs.hpp"
#include "fleet/base/time.hpp"
#include "os/net/links.hpp"
#include "os/net/tun.hpp"

namespace hover {

class DirectReplies {
 public:
  explicit DirectReplies(const GatePrograms& programs) : programs_(programs) {}

  // Whether tend() has something to do although neither the host nor the addresses have changed. It makes no system
  // call.
  [[nodiscard]] bool is_due(Instant now) const;

  // `addresses` are all that the host holds, and none if replies must take the gate's device. So they do if this fails,
  // which is only logged.
  void tend(std::span<const Address> addresses, Instant now);

 private:
  [[nodiscard]] BackstopState& state() const { return *reinterpret_cast<BackstopState*>(state_->bytes().data()); }
  void load_backstop();
  void guard_devices();
  void open_way(std::span<const Address> addresses);
  void stop();

  const GatePrograms& programs_;
  std::optional<Instant> retry_at_;
  std::optional<BpfObject> backstop_;
  std::optional<Mapping> state_;
  std::map<bool, Fd> hooks_;       // By whether the family is IPv4.
  std::map<unsigned, Fd> guards_;  // By device.
  std::unique_ptr<TunQueue> way_;  // It is last, so that it goes first.
};

}  // namespace hover
