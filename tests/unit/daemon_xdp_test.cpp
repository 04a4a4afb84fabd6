// The XDP program against the socket engine's decision, on the same tables and the same packets.
#include <linux/bpf.h>

#include <random>
#include <set>

#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/engines/xdp_engine.hpp"
#include "os/sockets/socket.hpp"
#include "packet/balancer/paths/bfd.hpp"
#include "packet/checksum.hpp"
#include "support/own_network.hpp"
#include "unit/frames.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

constexpr uint64_t router_mac = 0x0200'0000'0002;

Exits& exits_in(const Mapping& pulse) { return reinterpret_cast<Pulse*>(pulse.bytes().data())->exits; }

// A fleet in which balancer 0 has stamped, tracked, new and unknown flows, a silent backend and a detour. XDP gets a
// copy of its tables.
struct Xdp : ::testing::Test, OwnNetwork, SmallFleet {
  Xdp() : SmallFleet(2, 8) {
    calls = connect_many(100);
    std::ranges::copy(connect_many(100, false), std::back_inserter(calls));
    for (uint32_t number = 2000; number < 2050; ++number) calls.push_back(dial(Call(number, false), 1));
    for (uint32_t stranger = 1000; stranger < 1100; ++stranger) calls.emplace_back(stranger).echo = stranger;
    for (size_t i = 0; i < 20; ++i) {
      calls[i].echo += 5;  // A middlebox.
      send(0, calls[i].from_client());
    }
    backends[6].machine.reset();
    cut(balancer_address(0), backend_address(7));
    run_for(1500ms);
    const auto all = balancers[0].memory->bytes();
    std::ranges::copy(all.first(memory.bytes().size()), memory.bytes().begin());
    std::ranges::copy(all.subspan(memory.bytes().size()), claims.bytes().begin());
    tables.lease_ns.set(UINT64_MAX);  // A slow machine would outlast a real lease.
    exits_in(engine.map_pulse()).assume_one_router(0, router_mac);
  }

  // Returns XDP's action, and leaves its frame in `frame`.
  uint32_t run(Bytes& frame) const { return run_program(engine.program_fd(), frame); }

  // With no `source`, the payload comes as plain IP.
  void compare(Ipv4 source, const Bytes& payload) {
    const Ipv4 self = balancer_address(0);
    const Bytes sent = in_ethernet(source ? in_udp(source, self, payload) : payload);
    Bytes frame = sent;
    const uint32_t action = run(frame);
    ++actions[action];

    const uint8_t* end = payload.data() + payload.size();
    Arrival arrival;
    const Verdict verdict = source ? decide_datagram(balancers[0].view, source, payload.data(), end, arrival)
                                   : decide_packet(balancers[0].view, payload.data(), end, arrival);
    const bool for_the_host = !source && (payload.size() < 28 || !tables.serves(arrival.packet.destination) ||
                                          verdict.reason == Drop::not_tcp);
    const bool is_bounced_syn = arrival.bounced && arrival.packet.opens();
    const bool needs_a_route = source && is_labelled(payload[0]) && verdict.next_hop && !is_bounced_syn;
    Label label;
    const bool is_gates_reply = source && read_label(payload.data(), end, label) == Drop::none &&
                                label.leg == Leg::reply && verdict.reason != Drop::untrusted_source;
    if (for_the_host || needs_a_route || is_gates_reply || verdict.slow_task != SlowTask::none) {
      ASSERT_EQ(action, XDP_PASS);
      ASSERT_EQ(frame, sent);
    } else if (verdict.reason != Drop::none) {
      ASSERT_EQ(action, XDP_DROP);
      drops.count(verdict.reason);
    } else {
      ASSERT_EQ(action, XDP_TX);
      const auto packet = std::span(payload).subspan(arrival.packet_at, arrival.packet.length);
      Bytes expected =
          in_ethernet(in_udp(self, verdict.next_hop, labelled(verdict.label, {packet.begin(), packet.end()})));
      std::rotate(expected.begin(), expected.begin() + 6, expected.begin() + 12);
      PathTable& paths = balancers[0].view.tables().paths;
      const BackendId gate = verdict.label.backend;
      store16(&expected[34], paths.port_for(gate, arrival.hash, paths.path_for(gate, arrival.hash)));
      frame.resize(expected.size());  // What follows the IP packet is padding.
      ASSERT_EQ(frame, expected);
    }
  }

  Bytes draw_packet() {
    Segment segment =
        calls[random() % calls.size()].from_client(std::array{tcp::ack, tcp::ack, tcp::syn, tcp::rst}[random() % 4]);
    segment.payload.resize(random() % 200);
    if (random() % 8 == 0)
      segment.options = {tcp_option::mss, 4, 5, 0, tcp_option::nop, tcp_option::timestamp, 10, 0, 0, 0, 1, 1, 2, 3, 4};
    if (random() % 8 == 0)
      segment.options = {tcp_option::nop, tcp_option::nop, 5, 10, 0, 0, 0, 1, 0, 0, 0, 2};  // SACK.
    if (random() % 16 == 0) segment.flags = random();
    Bytes bytes = build_segment(segment);
    if (random() % 8 == 0 && !segment.source.is_ipv4()) {
      Bytes rest = {protocol::tcp, 0, 0, 0, 0, 0, 0, 0};
      rest.insert(rest.end(), bytes.begin() + 40, bytes.end());
      bytes = build_ip(segment.source, segment.destination, protocol::destination_options, rest);
    }
    return bytes;
  }

  void damage(Bytes& bytes) {
    for (uint32_t hits = random() % 4; hits > 0; --hits)
      bytes[random() % std::min<size_t>(bytes.size(), 80)] = random();
    if (random() % 4 == 0) bytes.resize(1 + random() % bytes.size());
  }

  XdpEngine engine{TableLayout(config)};
  Mapping memory = engine.map_tables();
  Mapping claims = engine.map_claims();
  Tables& tables = TableLayout(config).view(memory.bytes(), claims.bytes()).tables();
  std::vector<Call> calls;
  std::map<uint32_t, size_t> actions;
  DropCounts drops;
  std::mt19937 random{1};
};

TEST_F(Xdp, BothEnginesSendTheSameBytesAndDropForTheSameReasons) {
  for (int i = 0; i < 40'000; ++i) {
    Bytes payload = draw_packet();
    Ipv4 source = std::array{router, router, Ipv4{}, Ipv4{77}}[random() % 4];
    if (random() % 4 == 0) {
      const Label label{backend_id(random() % 9), static_cast<Leg>(random() % 4), Evidence::stamp,
                        static_cast<uint8_t>(random() % 40)};
      source = label.leg == Leg::bounce ? backend_address(index_of(label.backend)) : balancer_address(1);
      payload = labelled(label, payload);
    }
    if (random() % 2 == 0) damage(payload);
    ASSERT_NO_FATAL_FAILURE(compare(source, payload)) << "packet " << i;
  }
  for (const uint32_t action : {XDP_TX, XDP_DROP, XDP_PASS}) EXPECT_GT(actions[action], 2'000);
  const XdpCounts counts = engine.counts();
  EXPECT_EQ(counts.forwarded, actions[XDP_TX]);
  EXPECT_TRUE(std::ranges::equal(counts.drops.by_reason, drops.by_reason));
}

TEST_F(Xdp, BothEnginesPlaceOtherServicesSynsAlike) {
  const auto next_to = [](const Address& address, uint64_t step) {
    return Address{address.head, address.tail ^ step << 56};
  };
  for (Tables* both : {&tables, &balancers[0].view.tables()}) {
    both->pool_of[0].set(1);
    for (auto& slots : both->pool_slots) slots[1].set(Stretch{Tables::max_slots, 1}.pack());
    both->splits[100].set(0, {.pool = 1}, Split::whole / 2);
    both->splits[100].set(1, {.pool = 0}, Split::whole);
    for (const Address& address : {test_service.ipv4, test_service.ipv6}) {
      ASSERT_TRUE(both->doors.put(DoorTable::key_of(next_to(address, 1), 0), DoorTable::unnumbered));
      for (const int step : {0, 1}) ASSERT_TRUE(both->doors.put(DoorTable::key_of(next_to(address, step), 80), 100));
    }
  }
  for (int i = 0; i < 4'000; ++i) {
    Segment segment = calls[random() % calls.size()].from_client(random() % 4 == 0 ? tcp::ack : tcp::syn);
    segment.destination = next_to(segment.destination, random() % 3);
    segment.destination_port = 80 + random() % 2;
    ASSERT_NO_FATAL_FAILURE(compare(random() % 2 == 0 ? router : Ipv4{}, build_segment(segment))) << "packet " << i;
  }
  for (const uint32_t action : {XDP_TX, XDP_DROP, XDP_PASS}) EXPECT_GT(actions[action], 500);
}

void begin_second(Tables& tables, uint32_t second) {
  tables.moves.set_clock(uint64_t{1'000} * second);
  tables.recent_syns.set_clock(uint64_t{2'000} * second);  // So that some copies come too late to follow.
  for (Credits& credits : tables.credits) {
    for (Credit* credit : {&credits.claimed_syns, &credits.surplus_syns, &credits.roaming_syns}) credit->set(1);
    credits.sought_syns.set(second % 2);
  }
}

void change_placing(Tables& tables, uint32_t slot, uint32_t dice) {
  const BackendId gate = backend_id(dice % 8);
  const uint32_t change = dice / 8 % 16;
  const uint32_t on = dice / 128 % 2;
  if (change == 0) tables.moves.note_slot(slot, gate);
  if (change == 1) tables.moves.note_doors(gate);
  if (change == 2) tables.maglev[LiveTable::unpack(tables.live_table.get()).buffer][slot].set(gate);
  if (change == 3) tables.open_doors[index_of(gate)].set(on * UINT32_MAX);
  if (change == 4) tables.surplus[index_of(gate)].set(on * 128);
  if (change == 5) tables.is_by_load.set(on);
  if (change == 7) tables.may_lack_room.set(on);
  if (change == 8) tables.is_overdue[index_of(gate)].set(on != 0);
  if (change == 9 && dice / 256 % 8 == 0) tables.moves.note_table(0, Stretch{0, 61}.pack_short());
  if (change == 10) tables.maglev[Tables::retired_buffer][slot % 61].set(gate);
  if (change == 11) tables.moves.note_split(on, {{1 - on}, dice / 256 % Split::whole, Split::whole});
  if (change == 13) tables.moves.set_new(dice / 256 % 4 == 0);
  if (change == 12) tables.moves.set_has_peers(on != 0);
  if (change == 6) tables.ignores_drain[index_of(gate)].set(on != 0);
}

TEST_F(Xdp, BothEnginesPlaceNewSynsAndTheirCopiesAlikeWhileTheTableChanges) {
  const LiveTable live = LiveTable::unpack(tables.live_table.get());
  for (uint32_t i = 0; i < 20'000; ++i) {
    const Bytes syn = build_segment(Call(5'000 + i + random() % 4).from_client(tcp::syn));
    Packet packet;
    ASSERT_EQ(parse(syn.data(), syn.data() + syn.size(), packet), Drop::none);
    const uint32_t slot = scale(hash_flow(tables.key, packet.inbound_flow()).high(), live.size);
    const uint32_t dice = random();
    for (Tables* both : {&tables, &balancers[0].view.tables()}) {
      begin_second(*both, i);
      change_placing(*both, slot, dice);
    }
    ASSERT_NO_FATAL_FAILURE(compare(random() % 2 == 0 ? router : Ipv4{}, syn)) << "packet " << i;
    if (i % 4 != 0) continue;
    const Label offer{backend_id(random() % 7), Leg::bounce, Evidence::tracked};
    ASSERT_NO_FATAL_FAILURE(compare(backend_address(index_of(offer.backend)), labelled(offer, syn))) << "bounce " << i;
  }
  for (const uint32_t action : {XDP_TX, XDP_PASS}) EXPECT_GT(actions[action], 500);
}

TEST_F(Xdp, ASickPathsRemedyHoldsUntilItIsLifted) {
  const auto port_taken = [&](uint64_t swaps, Ipv4 relay, bool splits) {
    for (uint32_t gate = 0; gate < 8; ++gate) tables.paths.set_remedy(backend_id(gate), swaps, relay, splits);
    Segment segment = Call(7'000).from_client(tcp::syn);
    segment.payload.resize(largest_small_packet);
    Bytes frame = in_ethernet(build_segment(segment));
    return run(frame) == XDP_TX ? load16(&frame[34]) : 0;
  };
  const int usual = port_taken(0, {}, false);
  ASSERT_GE(usual, first_path_port);
  EXPECT_EQ(port_taken(0x5555'5555'5555'5555, {}, false), first_path_port + (usual % path_count ^ 5));
  EXPECT_EQ(port_taken(0, balancer_address(1), false), 0);
  EXPECT_EQ(port_taken(0, {}, true), 0);
  EXPECT_EQ(port_taken(0, {}, false), usual);
}

TEST_F(Xdp, FakeAcksAndResetsDieThereBeyondTheBestEffortBudget) {
  const size_t budget = balancers[0].view.credits().best_effort.left();
  for (uint32_t i = 0; i < 20'000; ++i) {
    Call fake(5'000 + i, i % 4 < 2);
    fake.echo = random();
    compare(router, build_segment(fake.from_client(i % 3 == 0 ? tcp::rst : tcp::ack)));
  }
  EXPECT_LE(actions[XDP_PASS], budget + 5);
  EXPECT_LE(actions[XDP_TX], 15);  // 8 ids in 16,384 match one of 10,000 timestamps each.
}

TEST_F(Xdp, InAnOverloadOnlyAFirstSynIsLost) {
  tables.syn_sieve.set_shed_part(SynSieve::whole);
  const auto action_for = [&](const Segment& segment) {
    Bytes frame = in_ethernet(build_segment(segment));
    return run(frame);
  };
  for (const uint32_t number : {7'000, 7'001}) {
    EXPECT_EQ(action_for(Call(number).from_client(tcp::syn)), XDP_DROP);
    EXPECT_EQ(action_for(Call(number).from_client(tcp::syn)), XDP_TX);
  }
  EXPECT_EQ(engine.counts().drops[Drop::first_syn], 2);
  const auto is_forwarded = [&](const Call& call) { return action_for(call.from_client()) == XDP_TX; };
  const auto in_overload = std::ranges::count_if(calls, is_forwarded);
  tables.syn_sieve.set_shed_part(0);
  EXPECT_EQ(in_overload, std::ranges::count_if(calls, is_forwarded));
  EXPECT_GT(in_overload, 100);
}

TEST_F(Xdp, TheHostsOwnTrafficAndOversizedPacketsPassUp) {
  Segment large = calls[50].from_client();
  large.payload.resize(1'448);
  for (const Bytes& ip :
       {in_udp(router, balancer_address(0), {1, 2, 3}, data_port + 1),
        in_udp(router, balancer_address(1), build_segment(calls[50].from_client())), build_segment(large)}) {
    Bytes frame = in_ethernet(ip);
    EXPECT_EQ(run(frame), XDP_PASS);
  }
}

TEST_F(Xdp, ACongestionMarkOnTheTunnelReachesTheClientsPacket) {
  constexpr size_t inner_at = 14 + tunnel_overhead;
  const auto marked = [](Bytes ip, uint8_t ecn) {
    ip[1] |= ip[0] >> 4 == 4 ? ecn : ecn << 4;
    if (ip[0] >> 4 == 4) seal_ipv4_header(ip.data(), 20);
    return ip;
  };
  // RFC 6040's figure 4, by inner and outer field: not ECT, ECT(1), ECT(0), CE.
  constexpr uint8_t dropped = 4;
  constexpr uint8_t outcomes[4][4] = {{0, 0, 0, dropped}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}};
  for (const bool ipv6 : {false, true}) {
    const Bytes packet = build_segment(Call(ipv6 ? 7'001 : 7'000).from_client(tcp::syn));
    for (uint8_t fields = 0; fields < 16; ++fields) {
      const uint8_t inner = fields / 4;
      const uint8_t outer = fields % 4;
      const uint8_t outcome = outcomes[inner][outer];
      Bytes frame = in_ethernet(marked(in_udp(router, balancer_address(0), marked(packet, inner)), outer));
      ASSERT_EQ(run(frame), outcome == dropped ? XDP_DROP : XDP_TX);
      if (outcome == dropped) continue;
      EXPECT_EQ(Bytes(frame.begin() + inner_at, frame.end()), marked(packet, outcome));
    }
  }
}

TEST_F(Xdp, OnAVirtualLinkOnlyAnUnfinishedChecksumPassesUp) {
  const XdpEngine on_veth(TableLayout(config), true);
  const Mapping its_memory = on_veth.map_tables();
  exits_in(on_veth.map_pulse()).assume_one_router(0, router_mac);
  std::ranges::copy(memory.bytes(), its_memory.bytes().begin());
  for (const auto& [ipv6, size] : {std::pair{false, 0}, {true, 0}, {false, 1}, {true, 77}, {false, 1301}}) {
    Segment segment = Call(ipv6 ? 7'001 : 7'000).from_client(tcp::syn);
    segment.payload.resize(size);
    std::ranges::generate(segment.payload, std::ref(random));
    Bytes packet = build_segment(segment);
    Bytes frame = in_ethernet(packet);
    EXPECT_EQ(run_program(on_veth.program_fd(), frame), XDP_TX);
    const uint32_t tcp_at = ipv6 ? 40 : 20;
    const uint32_t addresses_at = ipv6 ? 8 : 12;
    store16(&packet[tcp_at + 16],
            fold(add_words(protocol::tcp + packet.size() - tcp_at, &packet[addresses_at], tcp_at - addresses_at)));
    frame = in_ethernet(packet);
    EXPECT_EQ(run_program(on_veth.program_fd(), frame), XDP_PASS);

    // With this window the same field is the true checksum.
    store16(&packet[tcp_at + 14], 0);
    store16(&packet[tcp_at + 14],
            checksum(add_words(load16(&packet[tcp_at + 16]), &packet[tcp_at], packet.size() - tcp_at)));
    frame = in_ethernet(packet);
    EXPECT_EQ(run_program(on_veth.program_fd(), frame), XDP_TX);
  }
}

TEST_F(Xdp, ARouterMayFragmentALargePacket) {
  Segment large = calls[50].from_client();
  large.payload.resize(1'300);
  std::set<uint16_t> identifications;
  for (int i = 0; i < 10; ++i) {
    Bytes frame = in_ethernet(build_segment(large));
    ASSERT_EQ(run(frame), XDP_TX);
    EXPECT_EQ(load16(&frame[14 + 6]), 0);
    EXPECT_EQ(checksum(add_words(0, &frame[14], 20)), 0);
    identifications.insert(load16(&frame[14 + 4]));
  }
  EXPECT_GT(identifications.size(), 5);
}

struct XdpHellos : Xdp {
  XdpHellos() {
    pulse.ends_at_ns.set(UINT64_MAX);
    pulse.ready.set(1);
    set_option(data_socket.get(), IPPROTO_IP, IP_FREEBIND, 1);
    set_option(data_socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
    const sockaddr_in local = socket_address(balancer_address(0), data_port);
    checked(bind(data_socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local), "bind");
  }

  static Bytes hello(const Address& from, const Address& to, uint16_t port, uint8_t hop_limit) {
    Bytes udp = encode(std::array<uint16_t, 4>{50'000, port, 32, 0});
    udp.resize(32);
    bfd::write(&udp[8], {.multiplier = 3, .sender = 7, .sends_every_us = 10'000, .accepts_every_us = 10'000});
    return in_ethernet(build_ip(from, to, protocol::udp, udp, hop_limit));
  }

  // The state in the answer, if there is one.
  std::optional<bfd::State> ask(Ipv4 from = router, uint16_t port = bfd::one_hop_port, uint8_t hop_limit = 255) {
    Bytes frame = hello(as_address(from), as_address(balancer_address(0)), port, hop_limit);
    if (run(frame) != XDP_TX) return std::nullopt;
    bfd::Control answer;
    EXPECT_TRUE(bfd::read(&frame[42], answer));
    EXPECT_EQ(checksum(add_words(0, &frame[14], 20)), 0);
    EXPECT_EQ(load32(&frame[30]), from.value);
    EXPECT_EQ(load16(&frame[36]), port);
    return answer.state;
  }

  Mapping pulse_memory = engine.map_pulse();
  Pulse& pulse = *reinterpret_cast<Pulse*>(pulse_memory.bytes().data());
  Fd data_socket{socket(AF_INET, SOCK_DGRAM, 0)};
};

TEST_F(XdpHellos, AreAnsweredByThePulse) {
  EXPECT_EQ(ask(), bfd::State::init);
  pulse.ready.set(0);
  EXPECT_EQ(ask(), bfd::State::down);
  pulse.host_answers.set(1);
  EXPECT_EQ(ask(), std::nullopt);
  pulse.host_answers.set(0);
  pulse.ends_at_ns.set(1);
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(XdpHellos, OnlyNeighboursAndKnownRoutersAreAnswered) {
  EXPECT_EQ(ask(Ipv4{77}), bfd::State::init);
  EXPECT_EQ(ask(router, bfd::one_hop_port, 254), std::nullopt);
  EXPECT_EQ(ask(router, bfd::multihop_port, 60), bfd::State::init);
  EXPECT_EQ(ask(Ipv4{77}, bfd::multihop_port), std::nullopt);
}

TEST_F(XdpHellos, WhatASwitchFloodsForAnotherHostIsLeftAlone) {
  for (Exits::Card& card : pulse.exits.cards) card.mac.set(0x0700'0000'0002);
  EXPECT_EQ(ask(), std::nullopt);
  Bytes frame = in_ethernet(build_segment(Call(7'000).from_client(tcp::syn)));
  EXPECT_EQ(run(frame), XDP_PASS);
  std::ranges::copy(Bytes{2, 0, 0, 0, 0, 7}, frame.begin());
  EXPECT_EQ(run(frame), XDP_TX);
}

// The card has a VLAN 7, which outlet 2 leads to.
struct XdpVlans : XdpHellos {
  XdpVlans() {
    pulse.exits.cards[0].has_vlans.set(1);
    pulse.exits.outlets[2].vlan.set(7);
  }

  static Bytes tagged(Bytes frame) {
    frame.insert(frame.begin() + 12, {0x81, 0, 0, 7});
    return frame;
  }

  Bytes segment = in_ethernet(build_segment(calls[50].from_client()));
};

TEST_F(XdpVlans, AFrameLeavesWithTheTagOfItsRouteWhateverItCameWith) {
  Bytes untagged = segment;
  ASSERT_EQ(run(untagged), XDP_TX);
  for (const uint64_t outlet : {0, 2}) {
    pulse.exits.only_exit.set(Exit::to(router_mac, outlet).word);
    for (Bytes frame : {segment, tagged(segment)}) {
      EXPECT_EQ(run(frame), XDP_TX);
      EXPECT_EQ(frame, outlet == 0 ? untagged : tagged(untagged));
    }
  }
}

TEST_F(XdpVlans, AFrameWithNoExitPassesUpWithItsTag) {
  pulse.exits.only_exit.set(0);
  Bytes frame = tagged(segment);
  EXPECT_EQ(run(frame), XDP_PASS);
  EXPECT_EQ(frame, tagged(segment));
}

TEST_F(XdpVlans, AHelloIsAnsweredOnlyOnceItsVlanIsKnown) {
  Bytes frame = hello(as_address(router), as_address(balancer_address(0)), bfd::one_hop_port, 255);
  bfd::write(&frame[frame.size() - bfd::control_size],
             {bfd::State::up, false, false, 3, 7, bfd::balancers_discriminator, 1'000'000, 1'000'000});
  pulse.exits.cards[0].hello_outlet.set(Exits::unknown_outlet);
  EXPECT_EQ(run(frame), XDP_PASS);
  pulse.exits.cards[0].hello_outlet.set(2);
  EXPECT_EQ(ask(), std::nullopt);  // A new session may be on another.
  ASSERT_EQ(run(frame), XDP_TX);
  EXPECT_EQ(load32(&frame[12]), 0x8100'0007);
}

struct XdpLostHellos : XdpHellos {
  // Brings a session up, at an interval so short that the next hello is always overdue. Returns the answer.
  Bytes bring_up(const Address& from, const Address& to, uint16_t port) {
    Bytes frame = hello(from, to, port, 255);
    const bfd::Control up{bfd::State::up, false, false, 3, 7, bfd::balancers_discriminator, 1, 1};
    bfd::write(&frame[frame.size() - bfd::control_size], up);
    EXPECT_EQ(run(frame), XDP_TX);
    return frame;
  }

  // How many of a flood's frames come back as `answer`. Each core counts frames for itself.
  size_t repeats(const Bytes& answer, const Bytes& flood) {
    size_t count = 0;
    for (int i = 0; i < 4'096; ++i) {
      Bytes frame = flood;
      count += run(frame) == XDP_TX && frame == answer ? 1 : 0;
    }
    return count;
  }

  Bytes syn = build_segment(Call(7'000).from_client(tcp::syn));
};

TEST_F(XdpLostHellos, ANeighboursOtherFramesStandInWhileTheBalancerIsReady) {
  const Bytes ipv4 = bring_up(as_address(Ipv4{77}), as_address(balancer_address(0)), bfd::one_hop_port);
  EXPECT_GT(repeats(ipv4, in_ethernet(syn)), 0);
  Bytes strangers = in_ethernet(syn);
  strangers[11] ^= 1;
  EXPECT_EQ(repeats(ipv4, strangers), 0);
  pulse.ready.set(0);
  EXPECT_EQ(repeats(ipv4, in_ethernet(syn)), 0);
  pulse.ready.set(1);
  data_socket = Fd();
  EXPECT_EQ(repeats(ipv4, in_ethernet(syn)), 0);
}

// The old interval would shorten the router's patience to less than the time between its new hellos.
TEST_F(XdpLostHellos, AnAnswerIsNotRepeatedOnceAPollHasChangedItsInterval) {
  const Address from = as_address(Ipv4{77});
  const Address to = as_address(balancer_address(0));
  const Bytes answer = bring_up(from, to, bfd::one_hop_port);
  const auto poll = [&](uint32_t sends_every_us) {
    Bytes frame = hello(from, to, bfd::one_hop_port, 255);
    bfd::write(&frame[frame.size() - bfd::control_size],
               {bfd::State::up, true, false, 3, 7, bfd::balancers_discriminator, sends_every_us, 1});
    EXPECT_EQ(run(frame), XDP_TX);
  };
  poll(1);
  EXPECT_GT(repeats(answer, in_ethernet(syn)), 0);
  poll(1'000'000);
  EXPECT_EQ(repeats(answer, in_ethernet(syn)), 0);
  bring_up(from, to, bfd::one_hop_port);
  EXPECT_GT(repeats(answer, in_ethernet(syn)), 0);
}

TEST_F(XdpLostHellos, AnIpv6AnswerIsRepeatedWhole) {
  const Bytes ipv6 = bring_up(*parse_address("fe80::1"), *parse_address("fe80::2"), bfd::one_hop_port);
  EXPECT_GT(repeats(ipv6, in_ethernet(syn)), 0);
  pulse.ends_at_ns.set(1);
  EXPECT_EQ(repeats(ipv6, in_ethernet(syn)), 0);
}

TEST_F(XdpLostHellos, OnlyATunnellingRoutersOwnFramesStandIn) {
  const Bytes answer = bring_up(as_address(router), as_address(balancer_address(0)), bfd::multihop_port);
  EXPECT_GT(repeats(answer, in_ethernet(in_udp(router, balancer_address(0), syn))), 0);
  EXPECT_EQ(repeats(answer, in_ethernet(in_udp(balancer_address(1), balancer_address(0), syn))), 0);
}

TEST_F(XdpHellos, AProgramWhoseProcessHasDiedSaysSoOnce) {
  data_socket = Fd();
  EXPECT_EQ(ask(), bfd::State::down);
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(XdpHellos, AnIpv6AnswerHasItsChecksum) {
  const Address from = *parse_address("fe80::1");
  const Address to = *parse_address("fe80::2");
  Bytes frame = hello(from, to, bfd::one_hop_port, 255);
  ASSERT_EQ(run(frame), XDP_TX);
  EXPECT_EQ(Address::from_ipv6(&frame[38]), from);
  EXPECT_EQ(checksum(add_words(pseudo_header_sum(to, from, protocol::udp, 32), &frame[54], 32)), 0);
}

TEST_F(Xdp, AJumboFrameInSeveralBuffersPassesUp) {
  Segment jumbo = calls[50].from_client();
  jumbo.payload.resize(8'000);
  Bytes frame = in_ethernet(build_segment(jumbo));
  EXPECT_EQ(run(frame), XDP_PASS);
}

TEST_F(Xdp, AProgramThatOnlyDropsStillNoticesThatItsLeaseHasEnded) {
  Bytes forwarded = in_ethernet(build_segment(Call(7'000).from_client(tcp::syn)));
  ASSERT_EQ(run(forwarded), XDP_TX);
  tables.lease_ns.set(1);
  size_t dropped = 0;
  for (int i = 0; i < 10'000; ++i) {
    Bytes untrusted = in_ethernet(in_udp(Ipv4{77}, balancer_address(0), build_segment(calls[0].from_client())));
    dropped += run(untrusted) == XDP_DROP ? 1 : 0;
  }
  EXPECT_LT(dropped, 256);
}

TEST_F(Xdp, AProgramWhoseLeaseHasEndedStandsAside) {
  Bytes frame = in_ethernet(build_segment(Call(7'000).from_client(tcp::syn)));
  tables.lease_ns.set(1);
  EXPECT_EQ(run(frame), XDP_PASS);
  renew_lease(tables);
  EXPECT_EQ(run(frame), XDP_TX);
}

}  // namespace
}  // namespace hover::testing
