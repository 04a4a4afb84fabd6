#include "simulation/splices.hpp"

#include "simulation/tcp_socket.hpp"

namespace hover::sim {

using detail::rewrite_word;

Splice* Splices::find(FlowHash hash) {
  const auto found = splices_.find(hash.bits);
  return found == splices_.end() ? nullptr : &found->second;
}

const Splice* Splices::follow(FlowHash hash, SocketView& socket) {
  const Splice* splice = find(hash);
  if (splice == nullptr || !splice->is_answered()) return nullptr;
  if (socket.state == SocketState::open && !socket.is_restored && !splice->made(socket)) return nullptr;
  if (socket.state != SocketState::none) splice->translate(socket);
  return splice;
}

Judgement Splices::judge(const SocketView& socket, const Splice* splice, Inbound& in, uint64_t now_us) {
  Judgement judgement;
  if (go_on_splicing(splice, socket, in, judgement, /*repeats_syn=*/false)) return judgement;
  judgement = hover::judge(gate_, socket, in, now_us);
  if (judgement.action == hover::Action::open) begin(in, judgement);
  if (in.packet.opens() && socket.state == SocketState::open && judgement.action == hover::Action::deliver)
    challenge_syn(socket, in.hash, now_us / 1000, judgement);
  return judgement;
}

void Splices::begin(const Inbound& in, Judgement& judgement) {
  Splice splice{};
  splice.begin(judgement, in.packet, first_stamp(*gate_.tables, in.hash, judgement.terms.counts_stalls));
  if (const Splice* earlier = find(in.hash)) splice.follow(*earlier);
  splices_[in.hash.bits] = splice;
  start_splicing(splice, judgement);
}

// The gate challenges a SYN in an open socket's place, and lets one through only if that has long had no effect.
void Splices::challenge_syn(const SocketView& socket, FlowHash hash, uint64_t now_ms, Judgement& judgement) {
  constexpr uint64_t longest_reset_ms = 700;
  const auto [challenge, is_first] = challenged_at_ms_.try_emplace(hash.bits ^ socket.own_isn(), now_ms);
  if (!is_first && now_ms > challenge->second + longest_reset_ms) {
    challenge->second = now_ms;
    return;
  }
  judgement.replace(
      hover::Action::answer,
      {.seq = socket.send_unacked - 1, .ack = socket.receive_next, .window = 1, .flags = tcp::ack, .to_client = true});
}

// No simulated client scales its window, so windows need no rewriting in either direction.
void Splices::translate_inbound(const Splice& splice, const SocketView& socket, Admission& admission, uint64_t now_ms) {
  const Packet& packet = admission.in.packet;
  if (!packet.has(tcp::ack)) return;
  rewrite_word(admission.bytes, packet, packet.transport_at + 8, splice.seq_for_host(packet.ack));
  if (packet.timestamp_at == 0) return;
  const uint32_t echo = splice.echo_for_host(admission.judgement.echo, socket, now_ms);
  rewrite_word(admission.bytes, packet, packet.echo_at(), echo);
}

bool Splices::translate_outbound(Bytes& bytes, SocketView& sender, uint64_t now_ms) {
  const Incoming packet(bytes);
  const FlowHash hash = hash_flow(gate_.tables->key, packet.outbound_flow());
  const bool is_opening = gate_.syns(hash).has_flow(hash, now_ms);
  Splice* recent = find(hash);
  if (packet.has(tcp::syn)) {
    if (recent != nullptr && recent->take_answer(packet, Offer::no_scale)) return false;
    if (!is_opening) splices_.erase(hash.bits);  // The host has begun a connection by itself.
    return true;
  }

  const bool is_open = sender.state == SocketState::open;
  if (!is_open && ((recent != nullptr && !recent->is_answered()) || (packet.has(tcp::rst) && is_opening))) return false;
  const Splice* splice = is_open ? follow(hash, sender) : recent;
  if (splice == nullptr) return true;
  rewrite_word(bytes, packet, packet.transport_at + 4, splice->seq_for_client(packet.seq));
  if (packet.timestamp_at != 0)
    rewrite_word(bytes, packet, packet.timestamp_at, splice->clock_for_client(packet.timestamp));
  return true;
}

}  // namespace hover::sim
