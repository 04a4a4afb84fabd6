#include "lab/wire/observer.hpp"

#include <net/if.h>

#include <iostream>
#include <thread>

#include "fleet/base/ports.hpp"
#include "fleet/channel/channel.hpp"
#include "lab/check/marks.hpp"
#include "lab/check/record_file.hpp"
#include "lab/fleet/steady_time.hpp"
#include "lab/wire/capture.hpp"
#include "packet/hash.hpp"
#include "packet/paths.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t udp_header_size = 8;

// A tunnelled packet of one family that is a probe, or whose outer destination is a backend but not the marked one.
std::string marked_packets(uint8_t family, const MarkOffsets& marks) {
  const uint32_t inner = udp_header_size + label_size;
  return fmt::format(
      "(udp[9] = {family} and (udp[{hops}] = {probe} or (udp[{hops}] >= {owner} and ip[17] >= {owner} and "
      "(udp[{hops}] != ip[17] or udp[{host}:2] != ip[18:2]))))",
      fmt::arg("family", family), fmt::arg("hops", inner + marks.hops), fmt::arg("host", inner + marks.host),
      fmt::arg("probe", probe_hops), fmt::arg("owner", least_owner_hops));
}

std::string packets_of_interest() {
  return fmt::format("(udp dst port {} and udp[8] < 0x40 and ({} or {})) or (udp dst port {} and udp[9] & {} = {})",
                     data_port, marked_packets(protocol::ipv4, marks4), marked_packets(protocol::ipv6, marks6),
                     control_port, bundle_bit - 1, Query::type);
}

// Turns what the filter lets through into records.
class Observer {
 public:
  explicit Observer(const RoleSetup& role)
      : clock_(role.clock),
        deliveries_(role.folder.records()),
        lookups_(role.folder.records()),
        table_uses_(role.folder.records()) {}

  void see(const Capture::SocketEntry& socket_entry) {
    const uint8_t* ip = socket_entry.bytes.data();
    const ByteView udp = socket_entry.bytes.subspan((ip[0] & 0x0fU) * size_t{4});
    const Micros at = micros(clock_.at(socket_entry.at));
    if (load16(&udp[2]) == control_port) {
      see_query(udp.subspan(udp_header_size), at);
    } else {
      see_tunnelled(load32(ip + 12), load32(ip + 16), udp.subspan(udp_header_size), at);
    }
  }

 private:
  // The lookups of one fan-out come within this time, and make one record.
  static constexpr Micros fan_out = 10 * one_millisecond;

  void see_query(ByteView datagram, Micros at) {
    for (const Message& message : peek_all(datagram)) {
      const auto* query = std::get_if<Query>(&message);
      if (query == nullptr) continue;
      for (const Lookup& lookup : query->lookups) see_lookup(lookup, at);
    }
  }

  void see_lookup(const Lookup& lookup, Micros at) {
    const auto flow = lookup.proof != Proof::none ? id_of(lookup.flow) : std::nullopt;
    if (!flow) return;
    LookupSeen& recent = recent_lookups_[remix(*flow) % recent_lookups_.size()];
    if (recent.flow == *flow && at - recent.at < fan_out) return;
    recent = {at, *flow};
    lookups_.write(recent);
  }

  void see_tunnelled(uint32_t from, uint32_t to, ByteView payload, Micros at) {
    Label label;
    if (read_label(payload.data(), payload.data() + payload.size(), label) != Drop::none) return;
    // If the outer packet was fragmented, this is only its start. The headers are all that is read.
    const uint8_t* inner = payload.data() + label_size;
    std::ranges::copy(payload.subspan(label_size), whole_.begin());
    Packet packet;
    if (parse(whole_.data(), whole_.data() + whole_.size(), packet) != Drop::none) return;

    if (is_probe(inner, packet)) {
      if (packet.seq == from) table_uses_.write({at, from, label.table & CountMark::table_mask});
    } else if (const auto flow = id_of(packet.inbound_flow()); flow && !packet.opens()) {
      deliveries_.write({at, *flow, packet.seq, to});
    }
  }

  LabClock clock_;
  Bytes whole_ = Bytes(0x10000);
  std::vector<LookupSeen> recent_lookups_ = std::vector<LookupSeen>(4096);
  RecordWriter<Delivery> deliveries_;
  RecordWriter<LookupSeen> lookups_;
  RecordWriter<TableUse> table_uses_;
};

}  // namespace

int run_observer(const RoleSetup& role) {
  // What comes from another machine was seen there.
  Capture capture(packets_of_interest(), if_nametoindex("tunnel"));
  Observer observer(role);
  {
    const std::jthread watching([&](const std::stop_token& stop) {
      const auto see = [&](const Capture::SocketEntry& socket_entry) { observer.see(socket_entry); };
      while (!stop.stop_requested()) capture.read(50ms, see);
      // The probes may never pause, so the last packets get a fixed time to come out of the ring.
      const Instant until = steady_now() + 30ms;
      while (capture.read(20ms, see) && steady_now() < until) {
      }
    });
    std::cout << "ready\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  }
  if (const uint64_t missed = capture.take_missed(); missed > 0) {
    throw Error("the observer missed {} packets, so this run proves nothing: lower --scale", missed);
  }
  return 0;
}

}  // namespace hover::lab
