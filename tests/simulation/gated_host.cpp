#include "simulation/gated_host.hpp"

#include "simulation/udp_calls.hpp"
#include "support/knocks.hpp"

namespace hover::sim {

using Act = hover::Action;

GatedHost::GatedHost(World& world, Ipv4 address, const Clock& clock)
    : world_(world),
      address_(address),
      clock_(clock),
      memory_({world.plan.gate_rows}),
      kernel_(world, address, clock,
              [this](Bytes packet, const SocketView& sender) { pass_outbound(std::move(packet), sender); }) {
  gate_.tables->host = {};
}

void GatedHost::receive(Ipv4 source, const Bytes& datagram) {
  if (names_udp(&datagram.at(label_size))) return receive_udp(source, datagram);
  const Incoming in{std::span(datagram).subspan(label_size)};
  reply_ways().hear(source, clock_ms());
  if (is_reply_probe(in)) return reply_ways().note_return(in.seq);
  world_.calls.reached_gate(in, address_);
  world_.services.reached_gate(in);
  if (passes_by_gate(in) && passes_firewall(in)) {
    ++world_.tally["SYNs that a kernel answered itself"];
    return kernel_.receive(in);
  }
  if (world_.plan.sabotage == Sabotage::deaf_gate) gate_.tables->answers_until_ms.set(UINT64_MAX);

  const uint64_t now_us = clock_.now().time_since_epoch() / 1us;
  SocketView socket = kernel_.view(in.inbound_flow());
  const Splice* splice = splices_.follow(hash_flow(gate_.tables->key, in.inbound_flow()), socket);
  const bool splices = world_.plan.firewalls && world_.plan.sabotage != Sabotage::unspliced;
  Admission admission = take_in(gate_, source, datagram, [&](Inbound& inbound) {
    const SynSender sender{source, inbound.evidence};
    if (in.opens()) passed_syns_->screen(inbound, sender, now_us / 1000);
    Judgement judgement =
        splices ? splices_.judge(socket, splice, inbound, now_us) : judge(gate_, socket, inbound, now_us);
    if (in.opens()) passed_syns_->witness(inbound, sender, now_us / 1000, judgement);
    if (judgement.action == Act::reset && socket.is_away) judgement.drop(Drop::no_owner);
    return judgement;
  });
  if (splice != nullptr && admission.judgement.action == Act::deliver && !admission.judgement.replaced)
    Splices::translate_inbound(*splice, socket, admission, clock_ms());
  const bool bounces = admission.judgement.action == Act::bounce;
  if (bounces && !in.opens() && world_.plan.sabotage == Sabotage::trusting_gate) return kernel_.receive(in);
  notify(admission.notice);
  act(source, admission, splice);
  if (admission.copy.empty()) return;
  world_.time.after(5us, [host = weak_from_this(), source, copy = std::move(admission.copy)] {
    if (const auto up = host.lock()) up->receive(source, copy);
  });
}

void GatedHost::receive_udp(Ipv4 source, Bytes datagram) {
  Label label;
  const GateTables& tables = *gate_.tables;
  if (!tables.balancers.contains(source) || read_label(datagram.data(), &datagram.back(), label) != Drop::none) return;
  const ByteView packet = std::span(datagram).subspan(label_size);
  const uint32_t now_s = clock_ms() / 1000;
  const bool is_open = clock_ms() < tables.answers_until_ms.get();
  if (udp_.admit(tables.key, packet, UdpOffer::unpack(label.attempt).least, is_open, now_s)) {
    Bytes reply = world_.udp->serve(address_, packet);
    if (reply.empty()) return;
    udp_.note_reply(tables.key, reply, now_s);
    return world_.network.send(address_, router_address, Port::data, std::move(reply));
  }
  world_.time.trace("{} refuses a datagram, at offer {}", address_, label.attempt);
  if (label.evidence == Evidence::lookup) return;
  ++world_.tally["datagrams bounced"];
  label.leg = Leg::bounce;
  write_label(datagram.data(), label, packet[0] >> 4 == 4);
  world_.network.send(address_, source, Port::data, std::move(datagram));
}

SocketView GatedHost::socket(const Address& /*service*/, const Flow& flow) {
  SocketView socket = kernel_.view(flow);
  splices_.follow(hash_flow(gate_.tables->key, flow), socket);
  return socket;
}

bool GatedHost::count_arrival(Ipv4 source, const Bytes& datagram) {
  const uint8_t* label = datagram.data();
  if (CountMark::is_in(label) && gate_.tables->balancers.contains(source))
    arrivals_->count(source, counter_for(CountMark::path_in(label), datagram.size() - label_size));
  return !CountMark::is_probe(label);
}

bool GatedHost::answer_knock(Ipv4 source, const Bytes& datagram) {
  auto answer = testing::answer_knock(gate_, *this, source, datagram);
  if (answer) world_.network.send(address_, source, Port::control, std::move(*answer));
  return answer.has_value();
}

// The server took the trial's first clients itself, as one does before a gate is put under it.
bool GatedHost::passes_by_gate(const Incoming& in) {
  return world_.time.now() < world_.gates_answer_from && in.opens() && kernel_.listener == Listener::ready &&
         clock_ms() < gate_.tables->answers_until_ms.get();
}

void GatedHost::act(Ipv4 source, Admission& admission, const Splice* splice) {
  const Packet& packet = admission.in.packet;
  const Judgement& judgement = admission.judgement;
  switch (judgement.action) {
    case Act::drop:
      world_.trace_packet(drop_names[static_cast<int>(judgement.reason)], address_, packet);
      ++world_.tally["packets dropped by a gate"];
      return;
    case Act::bounce:
      world_.trace_packet("gate bounces", address_, packet);
      ++world_.tally["packets bounced"];
      return world_.network.send(address_, source, Port::data, std::move(admission.bytes));
    case Act::deliver: {
      Incoming segment(admission.bytes);
      if (judgement.replaced && segment.opens()) segment.window = 0;  // No client hears the answer, so it has no tag.
      if (passes_firewall(segment)) kernel_.receive(segment, splice);
      return;
    }
    case Act::open: {
      const Incoming ack(admission.bytes);
      if (!passes_firewall(ack)) return;
      if (gate_.is_unsure(admission.in.hash, clock_ms())) ++world_.tally["sockets opened after a SYN cache overflowed"];
      return kernel_.open(ack, judgement.terms);
    }
    case Act::answer:
      if (!packet.opens()) {
        ++world_.tally["sockets whose phones were challenged"];
        return send(std::move(admission.bytes));
      }
      if ((judgement.segment.flags & tcp::syn) == 0) {
        ++world_.tally["SYNs that met another's handshake or spliced socket"];
        return send(std::move(admission.bytes));
      }
      if (gate_.is_unsure(admission.in.hash, clock_ms())) note_overflow();
      world_.changes.took_syn(address_, packet.destination_port);
      world_.services.took_syn(address_, packet.inbound_flow());
      world_.calls.answered(packet.window, address_, judgement.segment.seq);
      return send(std::move(admission.bytes));
    case Act::reset:
      ++world_.tally["resets by a grave or a void cookie"];
      world_.calls.drew_reset(packet.window, address_);
      return send(std::move(admission.bytes));
  }
}

bool GatedHost::passes_firewall(const Incoming& in) {
  if (!world_.plan.firewalls || firewall_.admits(in)) return true;
  world_.calls.reached_kernel(in, address_);  // A firewall does not excuse a packet of another backend's.
  world_.trace_packet("firewall drops", address_, in);
  ++world_.tally["packets dropped by a firewall"];
  return false;
}

void GatedHost::note_overflow() {
  world_.calls.syn_cache_overflowed(address_, [host = weak_from_this()](const Flow& flow, const Numbers& numbers) {
    const auto up = host.lock();
    return up && detail::may_follow_cookie(up->gate_, hash_flow(up->gate_.tables->key, flow), numbers, up->clock_ms());
  });
}

void GatedHost::pass_outbound(Bytes packet, SocketView sender) {
  if (world_.plan.firewalls) {
    firewall_.note_reply(Incoming(packet));
    if (!splices_.translate_outbound(packet, sender, clock_ms())) return;
  }
  const Departure departure = let_out(gate_, sender, packet, clock_ms());
  notify(departure.notice);
  ++replies_;
  reply_ways().note_reply(sender, Incoming(packet), packet.size());
  if (departure.reason == Drop::none) send(std::move(packet), sender.recovery.timeouts);
}

void GatedHost::send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) {
  const bool resets = (segment.flags & tcp::rst) != 0;
  if (resets && world_.plan.sabotage == Sabotage::no_orphans) return;
  ++world_.tally[resets ? "resets of orphans" : "SYN-ACKs repeated"];
  send(bytes_of(service, flow, segment));
}

void GatedHost::send(Bytes packet, uint32_t timeouts) {
  const Incoming reply(packet);
  world_.trace_packet("gate sends", address_, reply);
  const FlowHash hash = hash_flow(gate_.tables->key, reply.outbound_flow());
  const Ipv4 relay = reply_ways().relay_for(reply, hash, timeouts, clock_ms());
  if (!relay) return world_.network.send(address_, router_address, Port::data, std::move(packet));
  if (!is_reply_probe(reply)) ++world_.tally["replies sent through a balancer"];
  packet.insert(packet.begin(), label_size, 0);
  write_label(packet.data(), {.backend = gate_.tables->id, .leg = Leg::reply}, reply.source.is_ipv4());
  world_.network.send(address_, relay, Port::data, std::move(packet));
}

void GatedHost::notify(const Notice& notice) {
  if (notice.kind == Notice::Kind::none) return;
  if (notices_.size() < world_.plan.notice_room) return notices_.push_back(notice);
  world_.time.trace("{} loses a notice about port {}", address_, notice.flow.client_port);
  ++world_.tally["notices lost"];
  if (notice.kind != Notice::Kind::answered) gate_.tables->lost_notice.set(1);
}

}  // namespace hover::sim
