#pragma once

#include "daemon/balancer/engines/socket_engine.hpp"
#include "daemon/balancer/host/host_repair.hpp"
#include "daemon/balancer/routers/hello_thread.hpp"
#include "daemon/balancer/routers/router_pace.hpp"
#include "daemon/metrics.hpp"

namespace hover {

// A balancer's forwarding path: the tables, the engines that read them, and what the routers hear of it.
// All of its functions but show_progress() and answer_ready() are for the control thread.
class Forwarding {
 public:
  // Make it before any thread: it gives up CAP_SYS_ADMIN. Throws Error.
  Forwarding(const NodeOptions& options, ReferralQueue& referrals);

  [[nodiscard]] TableView view() const { return layout_.view(tables_.bytes(), claims_.bytes()); }
  [[nodiscard]] Screening& screening() { return *screening_; }

  // Starts the threads, and attaches the XDP program unless an earlier process's is still at work.
  // Call it once the tables are configured.
  void start();

  void set_services(const SharedServices& services) {
    if (plain_) plain_->set_services(services);
  }

  // Call it on every tick. It takes over from an earlier process's program once the balancer `is_fit` and has
  // its blocks.
  void tend(bool is_fit, bool ready);

  // Whether its blocks are in force, and it has taken over or has waited for that as long as the clients should.
  [[nodiscard]] bool is_in_charge() const {
    return has_blocks() && (!report_.has_predecessor || now() >= waits_until_);
  }

  // Keeps XDP forwarding and the routers answered. On a starved host one turn of the control thread can take longer
  // than their patience, so call it after each small piece of that thread's work.
  void show_progress();

  // Says what BFD would. If a router or keepalived asks, that counts as a session, so peers may leave to this balancer.
  [[nodiscard]] bool answer_ready(bool is_routers);
  [[nodiscard]] RouterPace routers_pace() const { return slowest_routers(pulse()); }

  [[nodiscard]] const HostFault& fault() const { return report_.fault; }

  [[nodiscard]] std::string_view engine_name() const;
  [[nodiscard]] bool has_session() const;
  [[nodiscard]] std::vector<Address> bfd_routers() const;  // Each once.
  [[nodiscard]] PacketCounts counts();
  void describe(Metrics& metrics) const;

 private:
  // The pulse lasts while the control thread and every packet thread are at work. Any thread may renew it.
  void renew_pulse();
  [[nodiscard]] bool has_blocks() const {
    return screening_->in_force() >= first_blocks_.value_or(screening_->offered());
  }
  [[nodiscard]] Pulse& pulse() const { return *reinterpret_cast<Pulse*>(pulse_.bytes().data()); }

  const NodeOptions& options_;
  ReferralQueue& referrals_;
  Fd host_claim_;
  TableLayout layout_;
  std::optional<XdpEngine> xdp_;
  Mapping tables_;
  Mapping claims_;
  Mapping pulse_;
  Attachment attachment_;
  std::optional<FloatingAddresses> floating_;
  std::atomic<Instant> asked_by_router_at_ = Instant::min();
  VitalSign control_thread_;
  std::atomic<uint64_t> stalls_ = 0;
  std::optional<ServiceDevice> plain_;
  std::optional<Screening> screening_;
  std::optional<SocketEngine> threads_;
  std::optional<Beacon> beacon_;
  std::optional<HelloThread> hellos_;
  std::optional<HostRepair> host_repair_;
  HostRepair::Report report_;
  Instant waits_until_ = Instant::max();
  std::optional<uint64_t> first_blocks_;  // The table of the set with which it first caught up. It awaits no later one.
};

}  // namespace hover
