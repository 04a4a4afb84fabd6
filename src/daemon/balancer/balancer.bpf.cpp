// The XDP engine: packet/decide.hpp between an Ethernet frame coming in and one going back out.
// Whatever it does not finish itself it passes up, and the socket engine decides it again.
#include "daemon/balancer/hello_frames.hpp"
#include "daemon/balancer/xdp_layout.hpp"
#include "daemon/bpf_frame.hpp"
#include "packet/decide.hpp"
#include "packet/ecn.hpp"

extern "C" {

[[gnu::section(".maps")]] MappedValue tables_map;
[[gnu::section(".maps")]] MappedValue pulse_map;
[[gnu::section(".maps")]] PerCpuValue counts_map;
[[gnu::section(".rodata")]] extern const volatile hover::XdpConstants constants = {};

}  // extern "C"

namespace hover {
namespace {

constexpr uint32_t any_links_mtu = 576;

struct XdpView {
  Tables* fixed;

  [[nodiscard]] HOVER_INLINE Tables& tables() const { return *fixed; }
  [[nodiscard]] HOVER_INLINE Credits& credits() const { return fixed->credits[static_cast<int>(Engine::xdp)]; }
  [[nodiscard]] HOVER_INLINE TrackingBucket& bucket(uint32_t index) const {
    return tracking()[bounded(index, constants.tracking_buckets)];
  }
  [[nodiscard]] HOVER_INLINE Shared<uint64_t>& filter_word(uint32_t index) const {
    return reinterpret_cast<Shared<uint64_t>*>(tracking() +
                                               constants.tracking_buckets)[bounded(index, constants.filter_words)];
  }

  [[nodiscard]] HOVER_INLINE TrackingBucket* tracking() const { return reinterpret_cast<TrackingBucket*>(fixed + 1); }
};

// A link inside the fleet may be narrower than the fleet's MTU says. A router must then be free to fragment, as it is
// with what the threads send: nobody would act on its error. Fragments are matched by the identification.
HOVER_INLINE void allow_fragments(uint8_t* ip, uint16_t identification) {
  const uint32_t word = uint32_t{identification} << 16;
  store16(ip + 10, with_word_replaced(load16(ip + 10), load32(ip + 4), word));
  store32(ip + 4, word);
}

// Sends the phone's packet, which starts `packet_at` bytes into the frame, back to the router that it came from, now
// addressed to the next hop.
HOVER_INLINE int send_back(xdp_md* context, const Tables& tables, const Verdict& verdict, const Arrival& arrival,
                           int packet_at, uint64_t serial) {
  const Frame before(context);
  if (before.begin + ethernet_size > before.end) return XDP_ABORTED;
  const auto our_mac_and_more = load<uint64_t>(before.begin);
  const auto router_mac_and_more = load<uint64_t>(before.begin + 6);
  if (call<long>(BPF_FUNC_xdp_adjust_head, context, packet_at - ethernet_size - int{tunnel_overhead}) != 0) {
    return XDP_PASS;
  }

  const Frame frame(context);
  if (frame.begin + ethernet_size + tunnel_overhead > frame.end) return XDP_ABORTED;
  store(frame.begin, router_mac_and_more);
  store(frame.begin + 6, our_mac_and_more);
  store16(frame.begin + 12, ethertype_ipv4);

  uint8_t* outer = frame.begin + ethernet_size;
  write_outer_headers(outer, tables.self, verdict.next_hop, arrival.hash, label_size + arrival.packet.length);
  if (arrival.packet.length > any_links_mtu - tunnel_overhead) allow_fragments(outer, serial + arrival.hash.low());
  write_label(outer + outer_size, verdict.label, arrival.packet.destination.is_ipv4());
  return XDP_TX;
}

// A frame, and how far it has been read.
struct Job {
  xdp_md* context;
  Tables& tables;
  Pulse& pulse;
  XdpCounts& counts;
  Frame frame{context};
  uint32_t packet_at = ethernet_size;  // Where the phone's packet starts.

  [[nodiscard]] HOVER_INLINE const uint8_t* packet() const { return frame.begin + packet_at; }

  // A switch floods what is for a host that it has lost track of. Sent back, such a frame would bear that host's
  // address.
  [[nodiscard]] HOVER_INLINE bool holds_ip_for_us() const {
    if (frame.begin + ethernet_size + outer_size > frame.end) return false;
    const uint64_t own_mac = pulse.own_mac.get();
    if ((load<uint64_t>(frame.begin) ^ own_mac) << 16 != 0 && own_mac != 0) return false;
    return ethertype() == ethertype_ipv4 || ethertype() == ethertype_ipv6;
  }

  // Steps over the tunnel's headers, if there are any.
  [[nodiscard]] HOVER_INLINE Drop open_tunnel(Label& label) {
    const uint8_t* ip = packet();
    if (ethertype() != ethertype_ipv4 || !is_tunnelled(ip, tables.self)) return Drop::none;
    packet_at += outer_size;
    return open_datagram(tables, {load32(ip + 12)}, ip + outer_size, frame.end, label, packet_at);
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
    return XDP_DROP;
  }

  [[nodiscard]] HOVER_INLINE uint16_t ethertype() const { return load16(frame.begin + 12); }
};

// A sender that leaves the checksum to its card writes only the pseudo-header's sum there. A virtual link delivers the
// packet so, with a note that XDP would lose. One finished checksum in 65,536 looks the same, and takes the long way.
HOVER_INLINE bool may_be_unfinished(const Job& job, const Packet& packet) {
  const uint8_t* tcp = job.packet() + bounded(packet.transport_at, 256);
  if (tcp + 18 > job.frame.end) return true;
  // The sum is the same in either byte order, and an IPv4 address's marker adds nothing to it.
  const auto halves = [](uint64_t word) { return (word >> 32) + static_cast<uint32_t>(word); };
  const uint64_t sum = halves(packet.source.head) + halves(packet.source.tail) + halves(packet.destination.head) +
                       halves(packet.destination.tail) +
                       __builtin_bswap32(protocol::tcp + packet.length - packet.transport_at);
  return load<uint16_t>(tcp + 16) == fold((sum >> 16) + (sum & 0xffff));
}

HOVER_INLINE int act(const Job& job, const Arrival& arrival, const Label& label, const Verdict& verdict) {
  const Tables& tables = job.tables;
  if (verdict.reason != Drop::none) [[unlikely]] {
    const bool for_the_host = job.packet_at == ethernet_size && !tables.service.has_address(arrival.packet.destination);
    return for_the_host ? XDP_PASS : job.drop(verdict.reason);
  }
  // Only the kernel's stack can fragment.
  if (verdict.errand != Errand::none || tunnel_overhead + arrival.packet.length > tables.mtu) [[unlikely]] {
    return XDP_PASS;
  }
  // A peer or gate on this link would be sent the frame back, and is no router.
  if (label.leg != Leg::to_gate) return XDP_PASS;
  if (constants.virtual_link != 0 && may_be_unfinished(job, arrival.packet)) return XDP_PASS;
  const int action = send_back(job.context, tables, verdict, arrival, job.packet_at, job.counts.frames);
  if (action == XDP_TX) ++job.counts.forwarded;
  return action;
}

// Whether a TCP header is a mid-stream segment's, with a timestamp in the usual place.
HOVER_INLINE bool is_usual_tcp(const uint8_t* tcp, const uint8_t* end) {
  return tcp + 32 <= end && tcp[12] == 0x80 && (tcp[13] & tcp::syn) == 0 && load32(tcp + 20) == 0x0101080a;
}

HOVER_INLINE bool is_usual_ipv4(const uint8_t* ip, const uint8_t* end) {
  return is_usual_tcp(ip + 20, end) && ip[0] == 0x45 && ip[9] == protocol::tcp && (load16(ip + 6) & 0x3fff) == 0;
}

HOVER_INLINE bool is_usual_ipv6(const uint8_t* ip, const uint8_t* end) {
  return is_usual_tcp(ip + 40, end) && ip[0] >> 4 == 6 && ip[6] == protocol::tcp;
}

HOVER_INLINE int balance_usual_packet(const Job& job) {
  Arrival arrival;
  const XdpView view{&job.tables};
  return act(job, arrival, {}, decide_packet(view, job.packet(), job.frame.end, arrival, {}, Seek::usual_place));
}

constexpr int unusual = -1;

// The same as balance_frame(), but compiled knowing the layout, which removes most of the parser. That takes the
// optimiser two passes, and a function gets them only if it is not HOVER_INLINE: one alone, and one in its caller.
int balance_usual_frame(Job job) {
  Label label;
  if (!job.holds_ip_for_us() || job.open_tunnel(label) != Drop::none || label.leg != Leg::to_gate) return unusual;
  if (may_change_inner(job.outer_ecn())) return unusual;
  if (is_usual_ipv4(job.packet(), job.frame.end)) [[likely]]
    return balance_usual_packet(job);
  if (is_usual_ipv6(job.packet(), job.frame.end)) [[likely]]
    return balance_usual_packet(job);
  return unusual;
}

template <bool ipv4>
HOVER_INLINE int take_hello(const Job& job) {
  if (!answer_hello<ipv4>(job.context, job.tables.self, job.pulse)) return XDP_PASS;
  ++job.counts.hellos;
  return XDP_TX;
}

struct Case {
  Arrival arrival;
  Label label;
  Verdict verdict;
};

}  // namespace
}  // namespace hover

// A global function takes only C types.
struct CaseWords {
  uint64_t words[sizeof(hover::Case) / sizeof(uint64_t)];
};

// The verifier checks a global function once. Inlined, it would be checked again for each way through the parser,
// which is more than Linux 6.12 allows.
extern "C" [[gnu::noinline]] int hover_decide(CaseWords* words) {
  using namespace hover;
  auto* tables = only_value<Tables>(&tables_map);
  if (words == nullptr || tables == nullptr) return 0;
  Case& one = *reinterpret_cast<Case*>(words->words);
  const auto [next_hop, label, errand, reason] = decide_parsed(XdpView{tables}, one.arrival, one.label);
  // By fields: the compiler would fill the label's padding from any register, even one that holds a pointer.
  one.verdict = {next_hop, {label.backend, label.leg, label.evidence, label.attempt, label.table}, errand, reason};
  return 0;
}

namespace hover {
namespace {

HOVER_INLINE int balance_frame(Job job) {
  if (job.frame.begin + ethernet_size > job.frame.end) ++job.counts.headless;
  if (!job.holds_ip_for_us()) return XDP_PASS;
  if (is_ipv4_hello(job.frame, job.tables)) return take_hello<true>(job);
  if (is_ipv6_hello(job.frame)) return take_hello<false>(job);
  Case one;
  if (const Drop fault = job.open_tunnel(one.label); fault != Drop::none) return job.drop(fault);
  if (!inherit_ecn(job.outer_ecn(), job.frame.begin + job.packet_at, job.frame.end)) return job.drop(Drop::bad_tunnel);
  one.verdict.reason = parse_inbound(job.tables.service, job.packet(), job.frame.end, one.arrival.packet);
  if (one.verdict.reason == Drop::none) hover_decide(reinterpret_cast<CaseWords*>(&one));
  return act(job, one.arrival, one.label, one.verdict);
}

}  // namespace
}  // namespace hover

// Global, so that the verifier checks it apart from the packets' path.
extern "C" [[gnu::noinline]] int hover_repeat(xdp_md* context) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  auto* pulse = only_value<Pulse>(&pulse_map);
  return tables != nullptr && pulse != nullptr && repeat_answer(context, tables->self, *pulse) ? 1 : 0;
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
    if (hover_repeat(context) != 0) {
      ++counts->frames;
      return XDP_TX;
    }
  }
  ++counts->frames;
  if (const int action = balance_usual_frame({context, *tables, *pulse, *counts}); action != unusual) return action;
  // Reads the frame afresh. Otherwise the verifier goes through the whole parser again for each way of being unusual.
  asm volatile("" : : : "memory");
  return balance_frame({context, *tables, *pulse, *counts});
}
