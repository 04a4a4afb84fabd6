// What the streams of fleet/messages/tap_messages.hpp carry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "fleet/base/tagged.hpp"

namespace hover {

// A capture is a run of these, each followed by the `kept` bytes of a bare IP packet. That is how a pcap file has them.
struct CapturedPacket {
  uint32_t unix_s = 0;
  uint32_t nanoseconds = 0;
  uint32_t kept = 0;
  uint32_t length = 0;

  // Takes the first packet, with its header, off `rest`. Empty if that is not whole.
  [[nodiscard]] static ByteView take_from(ByteView& rest) {
    if (rest.size() < sizeof(CapturedPacket)) return {};
    const size_t size = sizeof(CapturedPacket) + load<uint32_t>(&rest[offsetof(CapturedPacket, kept)]);
    return size > rest.size() ? ByteView() : std::exchange(rest, rest.subspan(size)).first(size);
  }
};

// What the start of a packet shows, even if the rest is missing or malformed. Without TCP or UDP, the ports are zero.
struct Glimpse {
  Address source;
  Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t length = 0;
  bool opens = false;
  Protocol protocol = Protocol::tcp;  // On the wire, so never QUIC.

  // Nothing if it does not start with an IP header.
  [[nodiscard]] static std::optional<Glimpse> of(ByteView packet);
};

// Packets from clients. The dropped count among the packets and bytes, and not among the SYNs.
struct Volume {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  uint64_t syns = 0;
  uint64_t dropped = 0;
  uint64_t samples = 0;  // The figures are estimated from so many.

  Volume& operator+=(const Volume& other) {
    packets += other.packets;
    bytes += other.bytes;
    syns += other.syns;
    dropped += other.dropped;
    samples += other.samples;
    return *this;
  }

  static void fields(auto& self, auto& field) {
    field(1, self.packets);
    field(2, self.bytes);
    field(3, self.syns);
    field(4, self.dropped);
    field(5, self.samples);
  }
};

template <typename Name>
struct NamedVolume {
  Name name;
  Volume volume;

  static void fields(auto& self, auto& field) {
    field(1, self.name);
    field(2, self.volume);
  }
};

// The `most` entries of a map of volumes that have the most packets, in that order.
template <typename Map>
[[nodiscard]] auto busiest(const Map& volumes, size_t most) {
  std::vector<NamedVolume<typename Map::key_type>> all;
  all.reserve(volumes.size());
  for (const auto& [name, volume] : volumes) all.push_back({name, volume});
  const auto end = all.begin() + std::min(most, all.size());
  std::ranges::partial_sort(all, end, std::greater{}, [](const auto& one) { return one.volume.packets; });
  all.erase(end, all.end());
  return all;
}

// What has come to one balancer lately.
struct TrafficSummary {
  static constexpr uint32_t window_s = 5;
  static constexpr size_t max_backends = 2048;
  static constexpr size_t max_sources = 256;

  std::vector<NamedVolume<std::string>> services;  // Packets for no service are under the empty name.
  std::vector<NamedVolume<Ipv4>> backends;
  std::vector<NamedVolume<Address>> sources;

  static void fields(auto& self, auto& field) {
    field(1, self.services);
    field(2, self.backends, max_backends);
    field(3, self.sources, max_sources);
  }
};

// Volumes as they are being added up.
struct TrafficTally {
  struct AddressHash {
    size_t operator()(const Address& address) const { return absl::HashOf(address.head, address.tail); }
  };

  absl::flat_hash_map<std::string, Volume> services;
  absl::flat_hash_map<Ipv4, Volume> backends;
  absl::flat_hash_map<Address, Volume, AddressHash> sources;

  void add(const TrafficSummary& summary);
  [[nodiscard]] TrafficSummary summary(size_t most = SIZE_MAX) const;
};

}  // namespace hover
