// One gate serves the services of its pool and no others, and only a removal's deadline ends a connection.
#include "daemon/gate/host/linux_host.hpp"
#include "fleet/messages/closing_services.hpp"
#include "fleet/set/door_names.hpp"
#include "gate/claims/ownership.hpp"
#include "gate/drain/service_closing.hpp"
#include "gate/placement/tenancy.hpp"
#include "os/net/tcp_sockets.hpp"
#include "unit/gate_part.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

ServiceEntry chat() { return {"default", test_service.ipv4, test_service.ipv6, {{5222}}}; }

ServiceEntry media(const std::string& pool, ServiceStage stage = ServiceStage::open) {
  const ServiceListener listener{5222, stage == ServiceStage::open, {{pool, 100}}};
  return {"media", *parse_address("192.0.2.2"), *parse_address("2001:db8::2"), {listener}, stage};
}

SharedServices fleet_of(Services services) { return std::make_shared<const Services>(std::move(services)); }

SharedFormerDoors doors_left_by(const ServiceEntry& service) {
  const uint16_t port = service.listeners.at(0).port;
  return std::make_shared<FormerDoors>(
      FormerDoors{{name_of_door(service.ipv4, port), service.name}, {name_of_door(service.ipv6, port), service.name}});
}

// A client that may call any service.
struct Caller {
  Caller(Bench& bench, uint32_t number, const ServiceEntry& service)
      : client(bench, number), address(client.is_ipv4() ? service.ipv4 : service.ipv6) {
    client.flow.service_port = service.listeners.at(0).port;
    client.flow.called = called_at(test_service, address);
  }

  Fate send(Segment segment) {
    segment.destination = address;
    return client.send(segment);
  }
  // The fate of its ACK, or of its SYN if that is not answered.
  Fate connect() {
    if (const Fate fate = send(client.syn()); fate != answered) return fate;
    const Packet answer = parsed(client.bench.take_sent().back());
    EXPECT_EQ(answer.source, address);
    client.hear_answer(answer);
    return speak();
  }
  Fate speak() { return send(client.next()); }

  Client client;
  Address address;
};

struct GateServices : GatePart {
  void follow(Services services, const std::string& pool = "default") {
    const SharedServices shared = fleet_of(std::move(services));
    tenancy->follow(shared, pool);
    closing.follow(shared, former);
  }
  void run_for(Duration time) {
    for (const Instant end = bench.now + time; bench.now <= end; bench.now += 1s) {
      tenancy->finish_socket_dump(bench.host.socket_dump(), bench.now);
      closing.finish_socket_dump(bench.host.socket_dump());
      closing.tick(1s, bench.now);
    }
  }
  Caller caller(const ServiceEntry& service) { return {bench, clients++, service}; }
  [[nodiscard]] std::vector<Address> held() const { return HeldAddresses(bench.view()).all(); }

  std::optional<Tenancy> tenancy{std::in_place, bench.view(), bench.host};
  Claims claims{bench.tables(), 1, {}, bench.now};
  SharedFormerDoors former;
  bool has_quorum = true;
  ServiceClosing closing{bench.view(), claims, bench.host,
                         [this](uint64_t /*services*/, Instant now) { return has_quorum ? now + 1s : Instant::min(); }};
};

TEST_F(GateServices, AHostTakesOnlyItsOwnPoolsClientsWhateverItListensOn) {
  for (const std::string pool : {"default", "default", "media", "media"}) {
    follow({chat(), media("media")}, pool);
    EXPECT_EQ(Caller(bench, clients, chat()).connect(), pool == "default" ? opened : bounced);
    EXPECT_EQ(caller(media("media")).connect(), pool == "media" ? opened : bounced);
  }
}

TEST_F(GateServices, AServiceThatSharesOneOfTheDefaultsAddressesOpensOnlyThatDoor) {
  const ServiceEntry push{"push", test_service.ipv4, {}, {{443, true, {{"push", 100}}}}};
  follow({chat(), push}, "push");
  EXPECT_THAT(held(), UnorderedElementsAre(chat().ipv4, chat().ipv6)) << "the second is left over";
  EXPECT_EQ(Caller(bench, 0, push).connect(), opened);
  EXPECT_EQ(Caller(bench, 1, {"", {}, test_service.ipv6, {{443}}}).connect(), bounced);
  EXPECT_EQ(Caller(bench, 0, chat()).connect(), bounced);
}

TEST_F(GateServices, AnAddressStaysWhileItHasSocketsEvenOverARestart) {
  follow({chat(), media("default")});
  Caller old = caller(media("default"));
  ASSERT_EQ(old.connect(), opened);
  bench.host.transmit(old.client.flow, tcp::ack);  // The handshake is over once its socket has been seen.
  follow({chat(), media("media")});
  tenancy.emplace(bench.view(), bench.host);
  follow({chat(), media("media")});
  run_for(2 * Tenancy::linger);
  EXPECT_THAT(held(), UnorderedElementsAre(chat().ipv4, chat().ipv6, old.address));
  EXPECT_EQ(old.speak(), delivered);
  EXPECT_EQ(Caller(bench, 100, media("media")).connect(), bounced);

  bench.vanish(old.client.flow);
  run_for(Tenancy::linger / 2);
  EXPECT_EQ(held().size(), 3) << "the socket may be on the move";
  run_for(Tenancy::linger / 2);
  EXPECT_THAT(held(), UnorderedElementsAre(chat().ipv4, chat().ipv6));
}

TEST_F(GateServices, AnAddressStaysForAHandshakeThatBeganThereAndNoLonger) {
  follow({chat(), media("default")});
  ASSERT_EQ(Caller(bench, 0, media("default")).send(Caller(bench, 0, media("default")).client.syn()), answered);
  follow({chat(), media("media")});
  run_for(30min);
  EXPECT_EQ(held().size(), 4);
  ASSERT_EQ(Caller(bench, 1, chat()).send(Caller(bench, 1, chat()).client.syn()), answered);
  run_for(6min);
  EXPECT_THAT(held(), UnorderedElementsAre(chat().ipv4, chat().ipv6));
}

TEST_F(GateServices, AClosedPortKeepsNoAddress) {
  ServiceEntry moved = media("media");
  moved.listeners.push_back({80, false, {{"default", 100}}});
  follow({chat(), moved});
  EXPECT_THAT(held(), UnorderedElementsAre(chat().ipv4, chat().ipv6));
}

TEST_F(GateServices, AGateThatJoinsAnotherPoolGivesUpTheDefaultAddressesAtOnce) {
  bench.tables().has_id = false;
  follow({chat(), media("media")}, "media");
  EXPECT_THAT(held(), UnorderedElementsAre(media("").ipv4, media("").ipv6));
}

TEST_F(GateServices, AProcessWithNoSetKnowsTheDoorsAndSocketsOfTheLast) {
  follow({chat(), media("default")});
  Caller old(bench, 1, media("default"));
  ASSERT_EQ(old.connect(), opened);
  EXPECT_EQ(Tenancy(bench.view(), bench.host).doors(), tenancy->doors());
  const Lookup lookup{1, old.client.flow, Proof::seq_and_ack, old.client.client_seq, old.client.server_seq};
  EXPECT_EQ(answer_lookup(bench.view(), bench.host, lookup).ownership, Ownership::established);
}

TEST_F(GateServices, OnlyTheDeadlineOfARemovalClosesConnectionsAndOnlyThatServices) {
  follow({chat(), media("default")});
  Caller spared(bench, 0, chat());
  Caller doomed(bench, 0, media("default"));
  for (Caller* one : {&spared, &doomed}) ASSERT_EQ(one->connect(), opened);
  for (const Services& harmless : {Services{chat()}, Services{chat(), media("default", ServiceStage::draining)}}) {
    follow(harmless);
    run_for(2 * Tenancy::linger);
    EXPECT_EQ(doomed.speak(), delivered);
    EXPECT_EQ(Caller(bench, 2, media("default")).connect(), bounced);
  }
  follow({chat(), media("another", ServiceStage::closing)});
  run_for(1s);
  EXPECT_EQ(closing.closed(), 1);
  EXPECT_EQ(bench.socket(doomed.client.flow).state, SocketState::none);
  EXPECT_EQ(spared.speak(), delivered);
}

TEST_F(GateServices, NothingIsClosedWithoutAQuorumsFreshWord) {
  follow({chat(), media("default")});
  Caller call = caller(media("default"));
  ASSERT_EQ(call.connect(), opened);
  has_quorum = false;
  follow({chat(), media("default", ServiceStage::closing)});
  run_for(10s);
  EXPECT_EQ(call.speak(), delivered);
  has_quorum = true;
  run_for(1s);
  EXPECT_EQ(closing.closed(), 1);
}

TEST_F(GateServices, AGateThatMissesAllOfClosingStillClosesTheConnections) {
  follow({chat(), media("default")});
  ASSERT_EQ(caller(media("default")).connect(), opened);
  follow({chat(), media("default", ServiceStage::draining)});
  former = doors_left_by(media("default"));
  follow({chat()});
  has_quorum = false;
  run_for(2 * Tenancy::linger);
  EXPECT_EQ(closing.closed(), 0);
  has_quorum = true;
  run_for(2 * Tenancy::linger);
  EXPECT_EQ(closing.closed(), 1);
  EXPECT_FALSE(closing.needs_socket_dump());
}

TEST_F(GateServices, AProcessClosesAtAFormerDoorWhatTheLastOneDidNotGetTo) {
  follow({chat(), media("default")});
  ASSERT_EQ(caller(media("default")).connect(), opened);
  former = doors_left_by(media("default"));
  follow({chat()});
  ServiceClosing next{bench.view(), claims, bench.host, [](uint64_t /*services*/, Instant now) { return now + 1s; }};
  next.follow(fleet_of({chat()}), former);
  for (int round = 0; round < 3; ++round) {
    next.finish_socket_dump(bench.host.socket_dump());
    next.tick(4s, bench.now += 4s);
  }
  EXPECT_EQ(next.closed(), 1);
  ServiceClosing last{bench.view(), claims, bench.host, nullptr};
  last.follow(fleet_of({chat()}), former);
  EXPECT_FALSE(last.needs_socket_dump()) << "the door has been found empty";
}

TEST_F(GateServices, AGateClosesNothingAtAFormerDoorThatItDidNotSeeGo) {
  tenancy->follow(fleet_of({chat(), media("default")}), "default");
  ASSERT_EQ(caller(media("default")).connect(), opened);
  former = doors_left_by(media("default"));
  follow({chat()});
  run_for(2 * Tenancy::linger);
  EXPECT_EQ(closing.closed(), 0);
}

TEST_F(GateServices, AGateKnowsEveryAddressOfTheFleetAndHoldsOnlyItsOwn) {
  Services services{chat()};
  while (services.size() < max_services) {
    ServiceEntry& next = services.emplace_back(media("media"));
    next.ipv4 = Address::of({0xcb00'0000 + static_cast<uint32_t>(services.size())});
    next.ipv6 = *parse_address(fmt::format("2001:db8:{:x}::1", services.size()));
  }
  follow(services);
  EXPECT_EQ(held().size(), 2);
  for (const ServiceEntry& service : services) {
    for (const Caller& one : {caller(service), caller(service)})
      ASSERT_EQ(address_for(bench.view(), one.client.flow), one.address);
  }
}

TEST_F(GateServices, AnAilmentNamesAnyServiceButTheDefault) {
  const Services services{chat(), media("default")};
  follow(services);
  EXPECT_THAT(
      describe_each({{tenancy->doors().front().door}, {tenancy->doors().back().door}}, services),
      UnorderedElementsAre("IPv4 port 5222: no server listens", "service media, IPv6 port 5222: no server listens"));
}

struct GateServicesOnLinux : ::testing::Test {
  ~GateServicesOnLinux() override { std::memset(static_cast<void*>(bench.view().services), 0, sizeof(ServiceTable)); }

  void mend() { ASSERT_THAT(bench.host_setup().mend(bench.host_setup().plan()).fault, IsEmpty()); }

  KernelBench bench;
  LinuxHost host{bench.programs, bench.host_setup()};
  Tenancy tenancy{bench.view(), host};
};

TEST_F(GateServicesOnLinux, OneClientPortCallsTwoAddressesOnceTheHostHasBoth) {
  const SharedServices services = fleet_of({chat(), media("default")});
  tenancy.follow(services, "default");
  EXPECT_EQ(Caller(bench, 0, media("default")).connect(), bounced);
  mend();
  tenancy.follow(services, "default");
  for (const uint32_t number : {40'000, 40'001}) {
    for (const ServiceEntry& service : *services) {
      Caller one(bench, number, service);
      ASSERT_EQ(one.connect(), opened);
      const SocketDump listed = TcpSockets().list(HeldAddresses(bench.view()));
      EXPECT_EQ(std::ranges::count(listed.all(), one.client.flow, &SocketEntry::flow), 1);
      EXPECT_EQ(one.send(one.client.next("hello")), delivered);
      const Packet reply = parsed(bench.take_sent().back());
      EXPECT_EQ(reply.source, one.address);
      EXPECT_TRUE(is_own_stamp(bench.tables(), one.client.hash(), reply.timestamp));
    }
  }
}

TEST_F(GateServicesOnLinux, AnotherPoolsClientsCanBeResetAndTheHostsOwnAddressIsNeverServed) {
  tenancy.follow(fleet_of({chat(), media("media")}), "default");
  mend();
  EXPECT_EQ(Caller(bench, 0, {"", Address::of(Bench::self), {}, {{5222}}}).connect(), bounced);
  for (const uint32_t number : {0, 1}) {
    const Caller one(bench, number, media("media"));
    host.send_to_client(address_for(bench.view(), one.client.flow), one.client.flow, reset_for(7));
    KernelBench::settle();
    const Packet sent = parsed(bench.take_sent().at(0));
    EXPECT_EQ(std::tuple(sent.source, sent.flags, sent.seq), std::tuple(one.address, tcp::rst, 7U));
  }
}

}  // namespace
}  // namespace hover::testing
