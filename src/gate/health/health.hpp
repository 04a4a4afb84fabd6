#pragma once

#include <array>
#include <optional>

#include "fleet/set/pool_doors.hpp"
#include "gate/health/outcomes.hpp"
#include "gate/host.hpp"

namespace hover {

// Finds out, for each door of the gate's pool, whether a client would be served there. A server that is well sees
// nothing of it, unless it is both busy and without clients.
//
// Time is counted in calls of examine(), which should come every 100 ms. So a pause of the whole host blames nobody.
class Health {
 public:
  explicit Health(Host& host) : host_(host) {}

  // `may_knock` says that the gate may open a connection of its own to a server that may be frozen.
  void examine(std::span<const PoolDoor> doors, bool may_knock);

  // While clients come, they show whether they are served. `is_new` says that the notice is a connection's first.
  void take(const Notice& notice, bool is_new);
  void note_dropped(const Flow& flow);
  // A balancer says that these doors serve far fewer clients than the pool's. Each has the bit of its place in
  // served().
  void note_behind(uint32_t doors, uint32_t left_behind);
  // Whatever kept that family's clients from being served may be over.
  void forgive(bool ipv6);

  // What ails every door of each family, if anything does.
  void set_general(std::optional<Ill> ipv4, std::optional<Ill> ipv6) { general_ = {ipv4, ipv6}; }

  [[nodiscard]] std::vector<Ailment> ailments() const;
  [[nodiscard]] bool serves_any() const { return ailments().size() < doors_.size(); }
  [[nodiscard]] bool listens() const;
  // Running counts of the clients that were served: for each port, those of IPv4 and then those of IPv6.
  [[nodiscard]] std::vector<uint32_t> served() const { return by_door(&Outcomes::served); }
  // The same for those that may have been. Empty if there have been none.
  [[nodiscard]] std::vector<uint32_t> maybe_served() const;
  // As in GateStatus.
  [[nodiscard]] uint32_t doors_that_reply() const;
  // At all the doors that it has ever had.
  [[nodiscard]] uint64_t ever_served() const { return ever_served_; }
  // What it can tell a controller, which may ask about doors that the gate does not have.
  [[nodiscard]] GateFindings findings(std::span<const ReadinessProbe> readiness_probes) const;
  // Whether these are the doors that it last examined.
  [[nodiscard]] bool watches(std::span<const PoolDoor> doors) const;

 private:
  struct Watched {
    PoolDoor at;
    Listener listener = Listener::none;
    uint8_t caller = 0;  // Picks one of the listeners that share a port.
    uint32_t oldest = 0;
    uint32_t waited = 0;      // Looks that have found `oldest` there.
    uint32_t unattended = 0;  // Looks that have found neither a connection nor a thread.
    uint32_t stuck_for = 0;   // Looks until it is trusted again.
    uint32_t probe_in = 0;    // Looks until the next probe.
    uint32_t unanswered = 0;
    uint8_t prober = 0;        // The caller that probes come from, until one is unanswered.
    uint8_t spare_prober = 0;  // The last that was tried.
    uint8_t probes = 0;
    uint32_t place = UINT32_MAX;  // Its index at the last look, under which the host keeps a probe's answer.
    bool diverted = false;
    bool has_answered = false;         // A probe.
    uint32_t trial_left = UINT32_MAX;  // Looks until it would have found any fault.
    Outcomes outcomes;

    [[nodiscard]] std::optional<Ill> ill() const;
  };

  [[nodiscard]] std::vector<uint32_t> by_door(uint32_t (Outcomes::*count)() const) const;
  [[nodiscard]] Watched* find(Door door);
  [[nodiscard]] Watched* door_of(const Flow& flow) {
    return find({flow.service_port, !flow.client.is_ipv4(), flow.called});
  }
  void watch_queue(Watched& watched, bool may_knock);
  static void judge_trial(Watched& watched, bool is_active);
  void take_answer(Watched& watched, uint32_t index);
  void probe(Watched& watched, uint32_t index);

  Host& host_;
  std::vector<Watched> doors_;
  uint64_t ever_served_ = 0;
  uint32_t looks_ = 0;
  std::array<std::optional<Ill>, 2> general_;
};

}  // namespace hover
