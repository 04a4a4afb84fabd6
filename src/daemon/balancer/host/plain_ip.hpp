// What a balancer sets up on its host when the routers send it plain IP.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "balancer/withdrawal/host_fault.hpp"
#include "daemon/host_names.hpp"
#include "fleet/fleet_config.hpp"
#include "fleet/set/services.hpp"
#include "os/net/links.hpp"
#include "os/net/tun.hpp"

namespace hover {

// What the kernel has routed into the device. It redirects a probe, since that leaves by the device that it came from.
enum class Forwarded : uint8_t { segment, probe, redirect, other };

// `packet` is not empty.
[[nodiscard]] Forwarded classify_forwarded(ByteView packet);

// The TUN device that the services' addresses are routed into. It outlives the process: without its routes the host
// would send late packets back to the router, or answer them with ICMP errors.
class ServiceDevice {
 public:
  static constexpr uint32_t queue_length = 4096;

  // Throws Error.
  explicit ServiceDevice(unsigned queues);

  [[nodiscard]] const TunQueue& queue(size_t index) const { return queues_.at(index); }

  // Sets up again whatever has been removed, follows a change of address, and tries whether packets that come in by
  // `entrances` would get here. Throws Error if the device cannot be made.
  [[nodiscard]] HostFault tend(const Service& service, std::span<const Link> entrances);

  // tend() also routes these services' addresses here. Any thread may call it.
  void set_services(const SharedServices& services);

  // Of those services. One that several have comes as often.
  [[nodiscard]] std::vector<Address> addresses();

  // The packet threads show it each packet that they read. Returns whether that is a probe, or was drawn by one.
  [[nodiscard]] bool takes(ByteView packet);

 private:
  struct Family {
    Address address;
    uint64_t sent = 0;                 // A bit for each probe of the last round.
    std::atomic<uint64_t> probes = 0;  // Those that have come through.
    std::atomic<bool> segments = false;
    uint64_t lost = 0;  // Those that were lost in each of the last `lossy_rounds`.
    int lossy_rounds = 0;
    bool has_sound_port = false;
  };

  // These two throw an Error with the fix.
  static void mend(const Address& address);
  void probe(const Service& service, const Address& address, bool overflowed);

  // Queues the addresses that are new first, and returns how many they are.
  [[nodiscard]] size_t follow_services();
  // Returns what is wrong with any address of the other services'.
  [[nodiscard]] std::string tend_others(std::span<const Link> entrances, bool is_running);

  struct Other {
    Address address;
    std::string fault;
  };

  std::vector<TunQueue> queues_;
  std::mutex services_mutex_;
  SharedServices services_;
  SharedServices followed_;
  std::deque<Other> others_;  // The next to be looked over is first.
  Family ipv4_;
  Family ipv6_;
  uint64_t overflows_ = 0;
};

// Throws an Error with the fix unless the kernel will pass packets from the network on to that device.
void require_forwarding(const Service& service);

// If the queue's device has been removed, makes it again, under the same descriptor.
void reopen_if_removed(const TunQueue& queue, const std::string& device, TunQueue::Lifetime lifetime);

}  // namespace hover
