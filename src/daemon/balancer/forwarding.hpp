#pragma once

#include "daemon/balancer/attachment.hpp"
#include "daemon/balancer/beacon.hpp"
#include "daemon/balancer/socket_engine.hpp"
#include "daemon/balancer/xdp_engine.hpp"

namespace hover {

// A balancer's forwarding path: the tables, the engines that read them, and what the routers hear of it.
// All of its functions are for the control thread.
class Forwarding {
 public:
  // Make it before any thread: it gives up CAP_SYS_ADMIN. Throws Error.
  Forwarding(const NodeOptions& options, ReferralQueue& referrals);

  [[nodiscard]] TableView view() const { return layout_.view(tables_.bytes()); }

  // Starts the packet threads. Call it once the tables are configured.
  void start();

  // Call it on every tick, which is how it knows that the control thread runs.
  void tend(bool ready, Instant now);

  // Why this host cannot forward, and so must not be sent traffic. Empty if it can.
  [[nodiscard]] const std::string& fault() const { return fault_; }

  [[nodiscard]] std::string_view engine_name() const { return attachment_.attached() ? "xdp" : "threads"; }
  [[nodiscard]] PacketCounts counts();

 private:
  const NodeOptions& options_;
  ReferralQueue& referrals_;
  TableLayout layout_;
  std::optional<XdpEngine> xdp_;
  Mapping tables_;
  Attachment attachment_;
  std::vector<TunQueue> plain_;
  std::optional<SocketEngine> threads_;
  std::optional<Beacon> beacon_;
  std::string fault_;
  Instant take_over_by_;
  Instant inspect_at_;
};

}  // namespace hover
