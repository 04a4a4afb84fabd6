// The XDP engine: packet/balancer/decide.hpp between an Ethernet frame coming in and one going back out.
// Whatever it does not finish itself it passes up, and the socket engine decides it again.
#include "bpf/balancer/claims.hpp"
#include "bpf/balancer/hello_frames.hpp"
#include "bpf/balancer/layout.hpp"
#include "bpf/balancer/observe.hpp"
#include "bpf/balancer/screen.hpp"
#include "bpf/balancer/udp.hpp"
#include "bpf/balancer/usual_packet.hpp"
#include "bpf/balancer/way_out.hpp"
#include "bpf/balancer/whole_checksum.hpp"
#include "bpf/frame.hpp"
#include "bpf/unusual_timestamp.hpp"
#include "packet/balancer/decide.hpp"
#include "packet/balancer/ecn.hpp"
#include "packet/balancer/udp/unwanted.hpp"

extern "C" {

[[gnu::section(".maps")]] MappedValue tables_map;
[[gnu::section(".maps")]] PerCpuValue counts_map;
[[gnu::section(".rodata")]] extern const volatile hover::XdpConstants constants = {};

[[gnu::noinline]] int hover_may_have_answered(uint64_t hash, uint32_t gate);

}  // extern "C"

namespace hover {
namespace {

// By fields: the compiler would fill the label's padding from any register, even one that holds a pointer.
HOVER_INLINE void copy_verdict(const Verdict& from, Verdict& to) {
  const auto [next_hop, label, slow_task, reason] = from;
  to = {next_hop, {label.backend, label.leg, label.evidence, label.attempt, label.table}, slow_task, reason};
}

struct Case {
  Arrival arrival;
  Label label;
  Trail trail;  // Of a SYN.
  Verdict verdict;
};

struct XdpView {
  Tables* fixed;
  Case* one = nullptr;  // The one that is being decided, in memory whose contents the verifier does not follow.
  ClaimCell claim;      // Of its hash. A search from within the decision would need too much stack.

  // The verifier then checks what follows once, and not again for each way to this verdict.
  HOVER_INLINE friend const Verdict& afresh(const XdpView& view, const Verdict& verdict) {
    copy_verdict(verdict, view.one->verdict);
    asm volatile("" ::: "memory");
    return view.one->verdict;
  }
  // Inlined in a loop, its index would be put on the stack, where Linux 6.1 forgets its bounds.
  HOVER_INLINE friend bool may_have_answered(const XdpView& /*view*/, const FlowHash& hash, BackendId gate) {
    return hover_may_have_answered(hash.bits, index_of(gate)) != 0;
  }
  // hover_retrace_syn() has done it. If the table's choice has changed since, that is a move too.
  HOVER_INLINE friend const Trail& retrace(const XdpView& view, const Arrival& syn, const Verdict& placed) {
    Trail& trail = view.one->trail;
    const uint16_t former = trail.placed;
    trail.placed = Trail::before(placed).placed;
    if (former != Trail::nobody && trail.would_take(view.tables(), syn, backend_id(former))) trail.next = former;
    asm volatile("" ::: "memory");
    return trail;
  }

  [[nodiscard]] HOVER_INLINE Tables& tables() const { return *fixed; }
  [[nodiscard]] HOVER_INLINE Credits& credits(uint32_t service = 0) const {
    return fixed->credits_of(Engine::xdp, service);
  }
  [[nodiscard]] HOVER_INLINE TrackingBucket& bucket(uint32_t index) const {
    return tracking()[bounded(index, constants.tracking_buckets)];
  }
  [[nodiscard]] HOVER_INLINE ClaimCell find_claim(FlowHash /*arrivals_hash*/) const { return claim; }

  [[nodiscard]] HOVER_INLINE TrackingBucket* tracking() const { return reinterpret_cast<TrackingBucket*>(fixed + 1); }
};

// A link inside the fleet may be narrower than the fleet's MTU says. A router must then be free to fragment, as it is
// with what the threads send: nobody would act on its error. Fragments are matched by the identification.
HOVER_INLINE void allow_fragments(uint8_t* ip, uint16_t identification) {
  const uint32_t word = uint32_t{identification} << 16;
  store16(ip + 10, with_word_replaced(load16(ip + 10), load32(ip + 4), word));
  store32(ip + 4, word);
}

// A frame, and how far it has been read.
struct Job {
  xdp_md* context;
  Tables& tables;
  Pulse& pulse;
  XdpCounts& counts;
  Frame frame{context};
  uint32_t packet_at = ethernet_size;  // Where the client's packet starts.

  [[nodiscard]] HOVER_INLINE const uint8_t* packet() const { return frame.begin + packet_at; }

  // A switch floods what is for a host that it has lost track of. Sent back, such a frame would bear that host's
  // address.
  [[nodiscard]] HOVER_INLINE bool holds_ip_for_us() const {
    if (frame.begin + ethernet_size + outer_size > frame.end) return false;
    if (pulse.exits.card_with(mac_in(load<uint64_t>(frame.begin))) == Exits::max_cards) return false;
    return ethertype() == ethertype_ipv4 || ethertype() == ethertype_ipv6;
  }

  // Steps over the tunnel's headers, if there are any.
  [[nodiscard]] HOVER_INLINE Drop open_tunnel(Label& label) {
    const uint8_t* ip = packet();
    if (ethertype() != ethertype_ipv4 || !is_tunnelled(ip, tables.self)) return Drop::none;
    packet_at += outer_size;
    return open_datagram(tables, {load32(ip + 12)}, ip + outer_size, frame.end, label, packet_at);
  }

  // Once open_tunnel() has found no label.
  [[nodiscard]] HOVER_INLINE bool holds_message() const {
    const uint8_t* payload = frame.begin + ethernet_size + outer_size;
    return packet_at == ethernet_size + outer_size && payload + 1 <= frame.end && *payload == control_format;
  }

  // Likewise.
  [[nodiscard]] HOVER_INLINE bool holds_kernels_tunnel() const {
    return packet_at != ethernet_size && pulse.leaves_tunnels.get() != 0;
  }

  // The ECN field of the tunnel's header, once open_tunnel() has stepped over it.
  [[nodiscard]] HOVER_INLINE Ecn outer_ecn() const {
    return packet_at == ethernet_size ? Ecn::not_ect : ecn_in(frame.begin[ethernet_size + 1]);
  }

  // Only the first buffer of a jumbo frame is in reach, so its packet looks cut short.
  [[nodiscard]] HOVER_INLINE int drop(Drop reason) const {
    if (reason == Drop::truncated) {
      const auto whole_size = call<long>(BPF_FUNC_xdp_get_buff_len, context);
      if (const Frame first(context); whole_size > first.end - first.begin) return XDP_PASS;
    }
    counts.drops.count(reason);
    if (reason != Drop::probe) observe(packet_at, Fate::dropped);
    return XDP_DROP;
  }

  HOVER_INLINE void observe(uint32_t at, Fate fate, BackendId backend = {}) const {
    if (tables.sampler.picks(counts.frames) || tables.tap.is_open.get() != 0) [[unlikely]]
      hover_observe(context, at, counts.frames, static_cast<uint32_t>(fate), index_of(backend));
  }

  [[nodiscard]] HOVER_INLINE uint16_t ethertype() const { return load16(frame.begin + 12); }
};

// A sender that leaves the checksum to its card writes only the pseudo-header's sum there. A virtual link delivers the
// packet so, with a note that XDP would lose. One finished checksum in 65,536 looks the same.
HOVER_INLINE bool may_be_unfinished(const Job& job, uint32_t tcp_at, uint32_t length, bool ipv4,
                                    uint8_t transport = protocol::tcp) {
  if (constants.virtual_link == 0) return false;
  const uint8_t* ip = job.packet();
  const uint8_t* tcp = ip + bounded(tcp_at, 256);
  const uint32_t sum_at = transport == protocol::tcp ? 16 : udp_checksum_at;
  if (tcp + sum_at + 2 > job.frame.end || ip + 40 > job.frame.end) return true;
  // The sum is the same in either byte order.
  uint64_t sum = __builtin_bswap32(transport + length - tcp_at);
  const auto add = [&](int from, int to) __attribute__((always_inline)) {
    for (int at = from; at < to; at += 4) sum += load<uint32_t>(ip + at);
  };
  ipv4 ? add(12, 20) : add(8, 40);
  return load<uint16_t>(tcp + sum_at) == fold((sum >> 16) + (sum & 0xffff));
}

HOVER_INLINE bool is_too_large(const Job& job, uint64_t length) {
  const uint32_t link_mtu = job.pulse.link_mtu.get();
  return tunnel_overhead + length > job.tables.mtu || (tunnel_overhead + length > link_mtu && link_mtu != 0);
}

// Only the kernel's stack can fragment a packet, or finish its checksum.
HOVER_INLINE bool needs_the_stack(const Job& job, uint32_t tcp_at, uint32_t length, bool ipv4) {
  if (is_too_large(job, length)) return true;
  return may_be_unfinished(job, tcp_at, length, ipv4) &&
         hover_is_finished(job.context, job.packet_at + tcp_at, length - tcp_at) == 0;
}

// Sends the client's packet to the next hop, by the host's route.
HOVER_INLINE int send_back(const Job& job, const Verdict& verdict, FlowHash hash, uint32_t length, bool ipv4) {
  if (job.tables.paths.needs_a_thread(verdict.label.backend, length)) [[unlikely]]
    return XDP_PASS;
  const Frame before(job.context);
  if (before.begin + ethernet_size > before.end) return XDP_ABORTED;
  const auto our_mac_and_more = load<uint64_t>(before.begin);
  const Exit way = way_to(job.pulse, our_mac_and_more, verdict.next_hop, verdict.label.backend, hash);
  if (way.word == 0) return XDP_PASS;
  if (call<long>(BPF_FUNC_xdp_adjust_head, job.context,
                 static_cast<int>(job.packet_at - ethernet_size - tunnel_overhead)) != 0) {
    ++job.counts.cramped;
    return XDP_PASS;
  }

  const Frame frame(job.context);
  if (frame.begin + ethernet_size + tunnel_overhead > frame.end) return XDP_ABORTED;
  store(frame.begin, way.word);
  store(frame.begin + 6, our_mac_and_more);
  store16(frame.begin + 12, ethertype_ipv4);

  uint8_t* outer = frame.begin + ethernet_size;
  write_outer_headers(outer, job.tables.self, verdict.next_hop, hash, label_size + length);
  if (length > largest_small_packet) allow_fragments(outer, job.counts.frames + hash.low());
  write_label(outer + outer_size, verdict.label, ipv4);
  const uint32_t path = job.tables.paths.path_for(verdict.label.backend, hash);
  store16(outer + 20, job.tables.paths.port_for(verdict.label.backend, hash, path));
  job.tables.paths.depart(verdict.label, path, length, outer + outer_size);
  ++job.counts.forwarded;
  // A packet that came with a label has been observed already.
  if (job.packet_at != ethernet_size + tunnel_overhead)
    job.observe(ethernet_size + tunnel_overhead, verdict.fate(), verdict.label.backend);
  return leave_by(job.context, way.outlet());
}

extern "C" [[gnu::noinline]] int hover_may_be_wanted(xdp_md* context) {
  auto* tables = only_value<Tables>(&tables_map);
  const Frame frame(context);
  return tables != nullptr && unwanted_credit(tables->udp, frame.begin + ethernet_size, frame.end).left() != 0 ? 1 : 0;
}

HOVER_INLINE int shed_or_send(const Job& job, const Arrival& arrival, const Verdict& verdict) {
  const Packet& packet = arrival.packet;
  if (packet.opens() && !arrival.bounced &&
      job.tables.syn_sieve.sheds(arrival.hash, packet.seq, false, arrival.to.service))
    return job.drop(Drop::first_syn);
  return send_back(job, verdict, arrival.hash, packet.length, packet.destination.is_ipv4());
}

HOVER_INLINE int act(const Job& job, const Arrival& arrival, const Label& label, const Verdict& verdict) {
  const Tables& tables = job.tables;
  if (verdict.reason != Drop::none) [[unlikely]] {
    const bool for_the_host =
        job.packet_at == ethernet_size && (!tables.serves(arrival.packet.destination) ||
                                           (verdict.reason == Drop::not_tcp && hover_may_be_wanted(job.context) != 0));
    return for_the_host ? XDP_PASS : job.drop(verdict.reason);
  }
  const Packet& packet = arrival.packet;
  const bool is_bounced_syn = arrival.bounced && packet.opens();
  if (verdict.slow_task != SlowTask::none || (label.leg != Leg::to_gate && !is_bounced_syn)) return XDP_PASS;
  if (needs_the_stack(job, packet.transport_at, packet.length, packet.destination.is_ipv4())) return XDP_PASS;
  return shed_or_send(job, arrival, verdict);
}

template <bool ipv4>
HOVER_INLINE int take_hello(const Job& job) {
  const uint32_t outlet = hover_hello_outlet(job.context, is_up<ipv4>(Frame(job.context)));
  if (outlet == Exits::unknown_outlet || !answer_hello<ipv4>(job.context, job.tables.self, job.pulse)) return XDP_PASS;
  ++job.counts.hellos;
  return leave_by(job.context, outlet);
}

constexpr int unusual = -1;

}  // namespace
}  // namespace hover

// A global function takes only C types.
struct CaseWords {
  uint64_t words[sizeof(hover::Case) / sizeof(uint64_t)];
};

namespace {

template <bool opens>
HOVER_INLINE int decide_words(CaseWords* words, uint64_t claim) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  if (one.arrival.packet.opens() != opens) return 0;
  copy_verdict(decide_arrival(XdpView{tables, &one, {claim}}, one.arrival, one.label), one.verdict);
  return 0;
}

}  // namespace

// The verifier checks a global function once. Inlined, it would be checked again for each way through the parser,
// which is more than Linux 6.12 allows. SYNs have a function of their own, since one for both would need too much
// stack.
extern "C" [[gnu::noinline]] int hover_decide(CaseWords* words, uint64_t claim) {
  return decide_words<false>(words, claim);
}
extern "C" [[gnu::noinline]] int hover_decide_syn(CaseWords* words, uint64_t claim) {
  return decide_words<true>(words, claim);
}

// The parts of retrace() run before hover_decide_syn(). Inlined there, they would be checked again for each way to
// them, and a call from there would need too much stack.
extern "C" [[gnu::noinline]] int hover_begin_trail(CaseWords* words) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  one.trail = Trail::before(place_syn(*tables, one.arrival));
  return 0;
}

extern "C" [[gnu::noinline]] int hover_may_have_answered(uint64_t hash, uint32_t gate) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  return tables != nullptr && may_have_answered<XdpView>({tables}, {hash}, backend_id(gate)) ? 1 : 0;
}

extern "C" [[gnu::noinline]] int hover_add_former_gates(CaseWords* words, uint32_t door, uint32_t pool,
                                                        uint64_t slots) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  add_former_gates(XdpView{tables}, one.arrival, {{door, pool}, Stretch::unpack(slots)}, one.trail);
  return 0;
}

extern "C" [[gnu::noinline]] int hover_find_loss(CaseWords* words, uint32_t door, uint32_t pool, uint64_t slots) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  if (follows_loss(*tables, one.arrival.hash, {{door, pool}, Stretch::unpack(slots)}, one.trail.placed))
    one.trail.follows_loss = true;
  return 0;
}

extern "C" [[gnu::noinline]] int hover_retrace_syn(CaseWords* words) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  const Case& one = *reinterpret_cast<Case*>(words->words);
  for_each_recent_table(*tables, one.arrival, [&](const RecentTable& table) __attribute__((always_inline)) {
    hover_add_former_gates(words, table.door.value, table.door.pool, table.slots.pack());
    hover_find_loss(words, table.door.value, table.door.pool, table.slots.pack());
  });
  return 0;
}

extern "C" [[gnu::noinline]] int hover_hand_over(CaseWords* words) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  hand_to_deputy(*tables, one.arrival.hash, one.label, one.verdict);
  return 0;
}

extern "C" [[gnu::noinline]] int hover_seek_timestamp(xdp_md* context, CaseWords* words, uint32_t packet_at) {
  using namespace hover;
  if (words != nullptr)
    seek_unusual_timestamp(Frame(context), packet_at, reinterpret_cast<Case*>(words->words)->arrival.packet);
  return 0;
}

// Parses any packet in full, and returns a Drop. It is global too, or it would be checked for each way of reaching it.
extern "C" [[gnu::noinline]] int hover_parse(xdp_md* context, CaseWords* words, uint32_t packet_at) {
  using namespace hover;
  if (words == nullptr) return static_cast<int>(Drop::truncated);
  const Frame frame(context);
  const uint8_t* ip = frame.begin + bounded(packet_at, ethernet_size + tunnel_overhead + 1);
  Packet& packet = reinterpret_cast<Case*>(words->words)->arrival.packet;
  const Drop fault = parse(ip, frame.end, packet, Seek::usual_place);
  if (fault == Drop::none && !packet.opens() && may_have_unusual_timestamp(packet))
    hover_seek_timestamp(context, words, packet_at);
  return static_cast<int>(fault);
}

extern "C" [[gnu::noinline]] int hover_recognise(CaseWords* words) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  return words != nullptr && tables != nullptr && reinterpret_cast<Case*>(words->words)->arrival.recognise(*tables) ? 1
                                                                                                                    : 0;
}

extern "C" [[gnu::noinline]] int hover_direct(CaseWords* words) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words != nullptr && tables != nullptr) reinterpret_cast<Case*>(words->words)->arrival.direct(*tables);
  return 0;
}

// For a SYN that balance_usual_frame() has checked. Returns the action, or `unusual` if it needs the whole decision.
extern "C" [[gnu::noinline]] int hover_balance_new_syn(xdp_md* context, uint32_t packet_at, uint64_t hash,
                                                       uint32_t called, uint64_t claim) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  auto* pulse = only_value<Pulse>(&pulse_map);
  auto* counts = only_value<XdpCounts>(&counts_map);
  if (tables == nullptr || pulse == nullptr || counts == nullptr) return XDP_ABORTED;
  Job job{context, *tables, *pulse, *counts};
  job.packet_at = packet_at;
  Arrival arrival{.hash = {hash}};
  const uint8_t* ip = job.frame.begin + bounded(packet_at, ethernet_size + outer_size + 1);
  if (!parse_usual(ip, job.frame.end, arrival.packet) || !arrival.packet.opens()) return unusual;
  arrival.packet.called = called;
  arrival.direct(*tables);
  const Verdict verdict = place_new_syn(XdpView{.fixed = tables, .claim = {claim}}, arrival);
  return verdict.next_hop ? shed_or_send(job, arrival, verdict) : unusual;
}

namespace hover {
namespace {

HOVER_INLINE void decide(Case& one) {
  auto* words = reinterpret_cast<CaseWords*>(&one);
  hover_direct(words);
  if (one.arrival.packet.opens()) {
    hover_begin_trail(words);
    hover_retrace_syn(words);
    hover_decide_syn(words, hover_find_claim(one.arrival.hash.bits));
  } else {
    hover_decide(words, hover_find_claim(one.arrival.hash.bits));
  }
  if (one.verdict.slow_task != SlowTask::none) hover_hand_over(words);
}

// A short way to what balance_frame() would do with a router's usual packet.
HOVER_INLINE int balance_usual_frame(Job job) {
  const Tables& tables = job.tables;
  if (!job.holds_ip_for_us()) return unusual;
  if (const uint8_t* ip = job.packet(); job.ethertype() == ethertype_ipv4 && ip[9] != protocol::tcp) {
    job.packet_at += outer_size;
    const bool from_router = is_tunnelled(ip, tables.self) && tables.trusted.contains({load32(ip + 12)});
    if (!from_router || job.pulse.leaves_tunnels.get() != 0 || may_change_inner(job.outer_ecn())) return unusual;
  }
  UsualPacket packet;
  if (!packet.read(tables, job.packet(), job.frame.end)) return unusual;
  if (is_too_large(job, packet.length)) return unusual;
  if (may_be_unfinished(job, packet.tcp_at(), packet.length, packet.flow.is_ipv4())) return unusual;
  if (tables.screens.get() != 0) [[unlikely]] {
    const uint8_t* ip = job.packet();
    const Address source = packet.flow.is_ipv4() ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
    const auto reason = static_cast<Drop>(hover_screen(source.head, source.tail, packet.opens()));
    if (reason != Drop::none) return job.drop(reason);
  }
  const FlowHash hash = packet.flow.hash(tables.key, packet.called);
  const XdpView view{&job.tables};
  if (!packet.opens()) [[likely]] {
    const Verdict verdict = follow_plain_evidence(view, hash, packet.timestamp_echo, packet.numbers());
    if (verdict.next_hop) [[likely]]
      return send_back(job, verdict, hash, packet.length, packet.flow.is_ipv4());
  } else if (const int action = hover_balance_new_syn(job.context, job.packet_at, hash.bits, packet.called,
                                                      hover_find_claim(hash.bits));
             action != unusual) {
    return action;
  }

  // Reads the frame afresh, so that the lines above have the registers to themselves.
  asm volatile("" : : : "memory");
  job.frame = Frame(job.context);
  Case one{{.hash = hash}};
  if (!parse_usual(job.packet(), job.frame.end, one.arrival.packet)) return unusual;
  one.arrival.packet.called = packet.called;
  decide(one);
  return act(job, one.arrival, one.label, one.verdict);
}

HOVER_INLINE int balance_frame(Job job) {
  if (job.frame.begin + ethernet_size > job.frame.end) ++job.counts.headless;
  if (!job.holds_ip_for_us()) return XDP_PASS;
  if (is_ipv4_hello(job.frame, job.tables)) return take_hello<true>(job);
  if (is_ipv6_hello(job.frame)) return take_hello<false>(job);
  Case one;
  if (const Drop fault = job.open_tunnel(one.label); fault != Drop::none) return job.drop(fault);
  if (job.holds_message() || one.label.leg == Leg::reply || job.holds_kernels_tunnel()) return XDP_PASS;
  if (!inherit_ecn(job.outer_ecn(), job.frame.begin + job.packet_at, job.frame.end)) return job.drop(Drop::bad_tunnel);
  one.verdict.reason = static_cast<Drop>(hover_parse(job.context, reinterpret_cast<CaseWords*>(&one), job.packet_at));
  if (one.verdict.reason == Drop::none && hover_recognise(reinterpret_cast<CaseWords*>(&one)) == 0)
    one.verdict.reason = Drop::not_service;
  if (const Packet& packet = one.arrival.packet;
      job.tables.screens.get() != 0 && one.verdict.reason == Drop::none && is_screened(packet, one.label)) {
    one.verdict.reason = static_cast<Drop>(hover_screen(packet.source.head, packet.source.tail, packet.opens()));
    if (one.verdict.reason == Drop::none && packet.kind == PacketKind::too_big) {
      const Address sender = sender_of(job.packet(), job.frame.end, packet);
      one.verdict.reason = static_cast<Drop>(hover_screen(sender.head, sender.tail, 0));
    }
  }
  if (one.verdict.reason == Drop::none) {
    one.arrival.complete(job.tables.key, one.label);
    decide(one);
  }
  return act(job, one.arrival, one.label, one.verdict);
}

}  // namespace
}  // namespace hover

extern "C" [[gnu::noinline]] int hover_has_other_choice(UdpCaseWords* words, uint32_t door, uint32_t pool,
                                                        uint64_t slots) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  const UdpCase& one = *reinterpret_cast<UdpCase*>(words->words);
  return has_other_choice(*tables, one.arrival.hash, {{door, pool}, Stretch::unpack(slots)}, one.placed) ? 1 : 0;
}

extern "C" [[gnu::noinline]] int hover_follow_usual_udp(xdp_md* context) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  auto* pulse = only_value<Pulse>(&pulse_map);
  auto* counts = only_value<XdpCounts>(&counts_map);
  if (tables == nullptr || pulse == nullptr || counts == nullptr) return XDP_ABORTED;
  return follow_usual_udp(Job{context, *tables, *pulse, *counts}, XdpView{tables});
}

namespace {

// A datagram has several hashes that may be claimed.
struct UdpView : hover::XdpView {
  [[nodiscard]] HOVER_INLINE static hover::ClaimCell find_claim(hover::FlowHash hash) {
    return {hover_find_claim(hash.bits)};
  }
};

}  // namespace

#define HOVER_UDP_STEP(name, body)                                                                          \
  extern "C" [[gnu::noinline]] int name(xdp_md* context, UdpCaseWords* words) {                             \
    using namespace hover;                                                                                  \
    asm volatile("" : "+r"(context)); /* Or an unused argument is left out. */                              \
    auto* tables = only_value<Tables>(&tables_map);                                                         \
    auto* pulse = only_value<Pulse>(&pulse_map);                                                            \
    auto* counts = only_value<XdpCounts>(&counts_map);                                                      \
    if (words == nullptr || tables == nullptr || pulse == nullptr || counts == nullptr) return XDP_ABORTED; \
    UdpCase& one = *reinterpret_cast<UdpCase*>(words->words);                                               \
    [[maybe_unused]] const Job job{context, *tables, *pulse, *counts, Frame(context), one.packet_at};       \
    return body;                                                                                            \
  }

HOVER_UDP_STEP(hover_read_udp, read_udp(job, one))
HOVER_UDP_STEP(hover_follow_udp, follow_udp(job, XdpView{tables}, one))
HOVER_UDP_STEP(hover_seek_claimed_id, seek_claimed_id(job.frame, UdpView{{tables}}, one))
HOVER_UDP_STEP(hover_direct_udp, direct_udp(UdpView{{tables}}, one))
HOVER_UDP_STEP(hover_choose_for_udp, (copy_verdict(place_syn(*tables, one.arrival), one.placed), go_on))
HOVER_UDP_STEP(hover_retrace_udp, retrace_udp(XdpView{tables}, one))
HOVER_UDP_STEP(hover_place_udp, place_udp(XdpView{tables}, one))
HOVER_UDP_STEP(hover_send_udp, send_udp(job, one))

// Global, so that the verifier checks it apart from the packets' path. Returns the outlet, or `unusual`.
extern "C" [[gnu::noinline]] int hover_repeat(xdp_md* context) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  auto* pulse = only_value<Pulse>(&pulse_map);
  if (tables == nullptr || pulse == nullptr) return unusual;
  const uint32_t outlet = hello_outlet(context, pulse->exits, true);
  if (outlet == Exits::unknown_outlet || !repeat_answer(context, tables->self, *pulse)) return unusual;
  return static_cast<int>(outlet);
}

extern "C" [[gnu::section("xdp.frags")]] int hover_balance(xdp_md* context) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  auto* pulse = only_value<Pulse>(&pulse_map);
  auto* counts = only_value<XdpCounts>(&counts_map);
  if (tables == nullptr || pulse == nullptr || counts == nullptr) return XDP_ABORTED;
  // The clock is too dear to read for every frame. Once the lease has ended the count stands still, and so does this.
  if (counts->frames % 256 == 0) [[unlikely]] {
    if (call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) > tables->lease_ns.get()) return XDP_PASS;
    if (const int outlet = hover_repeat(context); outlet != unusual) {
      ++counts->frames;
      return leave_by(context, outlet);
    }
  }
  ++counts->frames;
  if (const int action = balance_usual_frame({context, *tables, *pulse, *counts}); action != unusual) return action;
  if (const int action = tables->udp.has_ports.get() ? hover_follow_usual_udp(context) : go_on; action != go_on)
    return action;
  const int tag = hover_take_tag(context);
  int action = tables->udp.has_ports.get() ? balance_udp_frame(Job{context, *tables, *pulse, *counts}) : not_udp;
  if (action == not_udp) action = balance_frame({context, *tables, *pulse, *counts});
  return action != XDP_PASS || tag == no_tag || add_tag(context, tag) ? action : XDP_ABORTED;
}
