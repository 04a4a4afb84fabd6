// How a controller reads a stream of bytes from a node: one client's packets, or a summary of a balancer's traffic.
#pragma once

#include "fleet/base/time.hpp"
#include "fleet/records/signed.hpp"

namespace hover {

// A controller's leave for one node to send one stream. Every node has the control key, so an order needs this too.
struct TapPermit {
  static constexpr std::string_view purpose = "Windhover: leave to read a stream from one node\n";

  Ipv4 node;
  Ipv4 reader;
  uint64_t stream = 0;
  Flow flow;

  friend bool operator==(const TapPermit&, const TapPermit&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.node);
    field(2, self.reader);
    field.fixed(3, self.stream);
    field(4, self.flow);
  }
};

// Starts a stream, keeps it going and asks for more of it.
struct TapOrder {
  static constexpr Duration lease = 10s;  // A node forgets a stream for which no order has come in so long.
  static constexpr uint8_t max_reports = 16;

  uint64_t stream = 0;
  Flow flow;              // Port 0 stands for any. With no client, it asks for a TrafficSummary.
  uint64_t received = 0;  // So many bytes have come.
  uint8_t reports = 1;    // It may be answered with so many.
  bool stops = false;
  std::optional<Signed<TapPermit>> permit;
  bool has_begun = false;  // The node has said that the stream is open.

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.stream);
    field(2, self.flow);
    field(3, self.received);
    field(4, self.reports);
    field(5, self.stops);
    field(6, self.permit);
    field(7, self.has_begun);
  }
};

// A node also sends one unasked, while it has bytes that have not been received.
struct TapReport {
  static constexpr size_t max_bytes = 1200;

  enum class State : uint8_t {
    open,
    ended,      // Nothing will be added.
    busy,       // The node is capturing for another stream.
    forgotten,  // The node has restarted, so the stream must start again too.
  };

  uint64_t stream = 0;
  State state = State::open;
  uint64_t size = 0;  // Of the stream so far.
  uint64_t lost = 0;  // Packets for which the node had no room.
  uint64_t offset = 0;
  Bytes bytes;

  static void fields(auto& self, auto& field) {
    field.fixed(1, self.stream);
    field(2, self.state);
    field(3, self.size);
    field(4, self.lost);
    field(5, self.offset);
    field(6, self.bytes, max_bytes);
  }
};
constexpr TapReport::State last_of(TapReport::State /*tag*/) { return TapReport::State::forgotten; }

}  // namespace hover
