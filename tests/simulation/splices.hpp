#pragma once

#include <map>

#include "packet/gate/tcp/splice.hpp"
#include "support/gate_programs.hpp"

namespace hover::sim {

// The in-memory twin of bpf/gate/tcp/splice.hpp, for a host whose firewall answers at once. It keeps each flow's Splice
// and rewrites packets by it. The steps and the arithmetic are those of packet/gate/tcp/splice.hpp.
class Splices {
 public:
  explicit Splices(const GateView& gate) : gate_(gate) {}

  // The flow's splice, or null if the socket has none. Puts `socket` into the client's numbers.
  const Splice* follow(FlowHash hash, SocketView& socket);

  // As judge(), but it splices each connection that judge() would open. `socket` and `splice` are from follow().
  [[nodiscard]] Judgement judge(const SocketView& socket, const Splice* splice, Inbound& in, uint64_t now_us);

  // Puts a client's own packet, which is to be delivered, into the host's numbers.
  static void translate_inbound(const Splice& splice, const SocketView& socket, Admission& admission, uint64_t now_ms);

  // Puts a packet of the host's, and the open socket that sent it if any, into the client's numbers.
  // Returns false if the packet is for the gate and not for the client.
  [[nodiscard]] bool translate_outbound(Bytes& bytes, SocketView& sender, uint64_t now_ms);

 private:
  [[nodiscard]] Splice* find(FlowHash hash);
  void begin(const Inbound& in, Judgement& judgement);
  void challenge_syn(const SocketView& socket, FlowHash hash, uint64_t now_ms, Judgement& judgement);

  GateView gate_;
  std::map<uint64_t, Splice> splices_;
  std::map<uint64_t, uint64_t> challenged_at_ms_;
};

}  // namespace hover::sim
