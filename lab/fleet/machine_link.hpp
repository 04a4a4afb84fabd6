#pragma once

#include <netinet/in.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "lab/fleet/bundle.hpp"
#include "lab/fleet/link_lane.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/plan.hpp"
#include "lab/fleet/shortcuts.hpp"
#include "os/bpf.hpp"

namespace hover::lab {

// Joins this machine's fabric to the others'. Packets cross in UDP, many to a datagram, because a virtual machine's
// network costs far more by the datagram than by the byte. Its threads run until the sandbox ends.
//
//   the device "tunnel" --+                          +-- a lane for control traffic ---- the device "tunnel"
//                         +-- a datagram a round --> +-- lanes for clients' packets ------ hosts' veths, or else that
//                         device
//      routers' bundles --+      to each machine     +-- routers' bundles
//
// One thread does all but the lanes' work, which is most of it: to deliver a packet is to run its host's
// programs and TCP. So however far the lanes are behind, hellos and polls pass them, as in a switch's queue for
// control.
class MachineLink {
 public:
  // What happened to packets that came from other machines.
  struct Trouble {
    std::int64_t dropped = 0;  // On the way, or here.
    Duration longest_hold{};   // From entering the tunnel to leaving it.
  };

  // All that this machine has sent to the others.
  struct Sent {
    std::atomic<std::int64_t> packets = 0;
    std::atomic<std::int64_t> datagrams = 0;
    std::atomic<std::int64_t> bytes = 0;
  };

  // Make it in the fabric. Its socket is in `outside`. Work gathers for at least `gathering`.
  MachineLink(Plan plan, const Folder& folder, Shortcuts& shortcuts, const NetNamespace& outside,
              std::span<const std::string> machines, std::uint16_t port, Duration gathering);

  // Since the last call.
  [[nodiscard]] Trouble take_trouble();
  [[nodiscard]] const Sent& sent() const { return sent_; }

 private:
  // Begins each datagram, and a bundle follows. Every machine runs the same build, so it is sent as it is.
  struct Header {
    std::int64_t first_packet = 0;  // Packets are numbered, so that the receiver knows what the network lost.
    LabTime sent{};                 // No packet entered the tunnel before this.
  };
  // How soon a datagram must leave.
  enum class Haste : std::uint8_t { some_round, this_round, this_turn };
  struct Peer {
    sockaddr_in address{};
    std::size_t room = 0;  // What a datagram holds without being fragmented.
    Bytes waiting;         // The next datagram.
    Haste haste = Haste::some_round;
    std::int64_t packets_out = 0;
    std::int64_t packets_in = 0;
  };

  void switch_forever();
  // These return whether there may be more.
  bool read_fabric();
  bool read_machines();

  [[nodiscard]] static Haste haste_of(ByteView packet, Node to);
  void take_leaving(ByteView packet);
  void queue(ByteView packet);
  void flush(Peer& peer);
  void sort(ByteView packet, LabTime sent);
  void deliver_forever(LinkLane& lane);
  void note_hold(LabTime sent);

  Plan plan_;
  LabClock clock_;
  Shortcuts& shortcuts_;
  Duration round_;
  Fd tun_;
  BpfObject exit_;
  RingReader leaving_;
  Fd socket_;
  UdpSocket bundles_;
  ReceiveBatch received_;
  Bytes buffer_;
  LabTime emptied_{};                                // When the fabric last had nothing more to send.
  std::vector<Peer> peers_;                          // By machine.
  std::map<std::uint32_t, std::size_t> machine_at_;  // By address, in network byte order.
  std::map<std::uint32_t, BundleSender> routers_;    // This machine's, by address.
  std::deque<LinkLane> lanes_;                       // The first is for control traffic.
  std::uint32_t bundles_dropped_ = 0;                // As last read.
  Sent sent_;
  std::atomic<std::int64_t> dropped_ = 0;
  std::atomic<Duration> longest_hold_{};
};

}  // namespace hover::lab
