#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "fleet/time.hpp"
#include "gate/connection.hpp"
#include "gate/host.hpp"

namespace hover {

// Makes the kernel speak on every connection that it already has, so that a starting gate learns their sequence numbers
// whatever became of its state: kept, old, lost, or never there because the server is older than the gate.
//
// The probe is a SYN-ACK in the phone's name. It changes no socket in any state, and an open one answers with a
// challenge ACK (RFC 5961, section 4.2) that gives both numbers. A socket that is still in its handshake would answer
// that with a RST, so it gets a segment with no flags, which it answers likewise (RFC 9293, section 3.10.7.4).
class Adoption {
 public:
  Adoption(const Service& service, Host& host);

  // Names one more connection to be probed until the kernel has spoken on it.
  void expect(const Flow& flow) { unheard_.emplace(flow, std::nullopt); }

  // Has this one probed next, if it is still awaited.
  void hasten(const Flow& flow);

  // Adds a bounded number of probes to `for_kernel`. Returns whether more are due at once.
  bool tick(Instant now, std::vector<Bytes>& for_kernel);

  [[nodiscard]] bool awaits(const Flow& flow) const { return !unheard_.empty() && unheard_.contains(flow); }

  // If the kernel's `segment` answers a probe, completes the record. No other will do: a retransmission stands behind
  // what the phone has been sent, so the phone's ACKs would never fit.
  // Returns whether the segment, which this may rewrite in `bytes`, is for the phone.
  [[nodiscard]] bool hear(const Packet& segment, std::span<uint8_t> bytes, Connection& connection);

  // Whether the kernel's `segment` is the first ACK since its socket was probed as a handshake.
  bool hear_handshake(const Packet& segment);

  // Sockets yet to be heard, less those known to be only handshakes: a flood leaves many that will never open.
  [[nodiscard]] uint32_t unheard() const { return unheard_.size() - handshaking_.size(); }

 private:
  void probe(const Flow& flow, std::vector<Bytes>& for_kernel);
  void undo_backoffs(const Flow& flow, uint32_t first_unacknowledged, int backoffs);

  Service service_;
  Host& host_;
  absl::flat_hash_map<Flow, std::optional<SocketFacts>> unheard_;  // Each as it was when last probed.
  // Those of them that were in a handshake when last asked about, and whether each has answered as one.
  absl::flat_hash_map<Flow, bool> handshaking_;
  std::vector<Flow> round_;
  std::vector<Flow> hastened_;
  std::vector<Bytes> prompts_;
  Instant next_round_;
};

}  // namespace hover
