#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/routers/beacon.hpp"
#include "fleet/base/time.hpp"
#include "os/sockets/hello_port.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Answers the hellos that XDP does not: the host's BIRD's, and the routers' where there is no XDP. It has a thread of
// its own so that no backlog of packets or lookups delays an answer; the pulse says whether the other threads run.
//
// A routing daemon that listens for the routers' hellos itself keeps them, since a session cannot have two answerers.
class HelloThread {
 public:
  // `beacon` may be null. It calls `renew_pulse` at least 20 times a second.
  HelloThread(Pulse& pulse, const Tables& tables, const Beacon* beacon, std::function<void()> renew_pulse);

  // XDP forwards while this thread waits for a core, so BIRD must then wait as long as the pulse lasts.
  void set_patient(bool patient) { patient_ = patient; }

  // Call it often, from one other thread. Every 1 to 5 s it searches the kernel's list of sockets, which a starved
  // process takes longer over than a router waits.
  void share_ports();

 private:
  struct Listener : HelloPort {
    Listener(int family, uint16_t port);

    bool multihop;
  };

  void run(const std::stop_token& stop);
  void answer(Listener& listener) const;
  [[nodiscard]] std::optional<bool> readiness() const;

  Pulse& pulse_;
  const Tables& tables_;
  const Beacon* beacon_;
  std::function<void()> renew_pulse_;
  std::mutex mutex_;
  std::list<Listener> listeners_;  // Changed only by share_ports(), under the mutex.
  Instant share_at_;
  std::string complaint_;
  std::atomic<bool> patient_ = false;
  std::jthread thread_;
};

}  // namespace hover
