#pragma once

#include <span>

#include "gate/connection.hpp"
#include "packet/stamp.hpp"

namespace hover {

// Writes stamps into the timestamps that leave, and hides them from the kernel when they come back.
//
// A phone drops a segment whose timestamp is older than the last (PAWS, RFC 7323), so one rule governs all of this:
// what a phone sees never goes backwards, whether stamping starts, stops or changes its id.
class Stamper {
 public:
  // With no id, timestamps leave as the kernel wrote them.
  void stamp_with(StampChoice stamp) { stamp_ = stamp; }

  // Call before the first stamp() of a connection whose last timestamps this gate may not have seen.
  void adopt(Connection& connection, FlowHash hash, const Packet& packet) const;

  // Whether the connection's next timestamps change nothing else in its record, so that the shortcut can write them.
  [[nodiscard]] bool is_steady(const Connection& connection, FlowHash hash) const;

  // These rewrite `bytes`, the IP packet that `packet` was parsed from, and may change the connection's claim.
  void stamp(Connection& connection, FlowHash hash, const Packet& packet, std::span<uint8_t> bytes) const;
  void unstamp(Connection& connection, FlowHash hash, const Packet& packet, std::span<uint8_t> bytes) const;

 private:
  [[nodiscard]] uint32_t no_earlier_than_last(const Connection& connection, FlowHash hash, uint32_t timestamp) const;
  void catch_up(Connection& connection, FlowHash hash, uint32_t echo) const;

  StampChoice stamp_;
};

}  // namespace hover
