// Where a balancer sends the packets of many services.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "balancer/floods/allowances.hpp"
#include "balancer/floods/syn_throttle.hpp"
#include "balancer/health/health.hpp"
#include "balancer/health/laggards.hpp"
#include "balancer/placement/shares.hpp"
#include "balancer/placement/steering.hpp"
#include "bpf/balancer/usual_packet.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/maglev.hpp"
#include "os/files.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {
namespace {

Address vip(uint32_t number) { return Address::of({0xcb00'0000 + number}); }
Address vip6(uint64_t number) { return {0xb80d'0120, number << 48}; }

class ManyServices : public ::testing::Test {
 protected:
  using Counts = std::map<std::string, int>;
  static constexpr Condition well() { return {.heard = true, .accepting = true}; }

  ManyServices() {
    configure_tables(tables, config, {1, 2}, {100});
    health.note_informed();
    add_backends("default", 3);
    add_backends("stable", 3);
    add_backends("canary", 1);
    services.push_back({"default", vip(0), {}, {{443}}});
    services.push_back({"media", vip(1), vip6(1), {{443, true, {{"stable", 100}}}}});
    publish();
  }

  void add_backends(const std::string& pool, int count, uint16_t weight = 1) {
    for (; count > 0; --count) {
      const auto id = static_cast<uint32_t>(set.set.backends.size());
      health.set(set.set.backends.emplace_back(backend_id(id), Ipv4{1000 + id}, weight), well());
      set.terms.emplace_back().pool = pool;
      tables.routes[id].set(Route{{1000 + id}}.pack());
    }
  }
  void follow() {
    directory.follow(set, services);
    health.follow(std::make_shared<SignedSet>(set));
  }
  void publish() {
    follow();
    built = build_table(set, built);
    former.note_tables(built, directory.pool_numbering());
    install_table(tables, built, directory.pool_numbering());
  }

  static Bytes packet(const Address& to, uint16_t port, uint32_t client, uint8_t flags) {
    const Address from = to.is_ipv4() ? Address::of({client + 1}) : Address{1, client};
    return build_segment(
        {.source = from, .destination = to, .source_port = 9, .destination_port = port, .flags = flags});
  }
  Verdict decide(const Address& to, uint16_t port, uint32_t client, uint8_t flags = tcp::syn, Label label = {}) {
    const Bytes bytes = packet(to, port, client, flags);
    arrival = {};
    return decide_packet(view, bytes.data(), bytes.data() + bytes.size(), arrival, label);
  }
  // Where a SYN ends up, if no gate that it is offered to knows it.
  Verdict place(const Address& to, uint16_t port, uint32_t client) {
    Verdict verdict = decide(to, port, client);
    while (verdict.label.evidence == Evidence::tracked) {
      verdict.label.leg = Leg::bounce;
      verdict = decide(to, port, client, tcp::syn, verdict.label);
    }
    return verdict;
  }
  [[nodiscard]] std::string pool_of(const Verdict& verdict) const {
    return verdict.next_hop ? set.terms_of(verdict.label.backend).pool : "none";
  }
  Counts pools_at(const Address& to, uint16_t port = 443, uint32_t clients = 100) {
    Counts counts;
    for (uint32_t client = 0; client < clients; ++client) ++counts[pool_of(place(to, port, ++last_client))];
    return counts;
  }

  FleetConfig config{.service = {.ipv4 = vip(0), .ports = {443}}, .tracked_connections = 100, .fleet_connections = 100};
  Mapping memory{TableLayout(config).size()};
  TableView view = TableLayout(config).view(memory.bytes());
  Tables& tables = view.tables();
  Directory directory{tables};
  FormerChoices former{tables};
  HealthBoard health{tables, directory, former};
  SignedSet set;
  Services services;
  BuiltTable built;
  Arrival arrival;
  uint32_t last_client = 1'000;
};

TEST_F(ManyServices, MayShareAnAddressOrAPort) {
  services.push_back({"push", vip(0), {}, {{80, true, {{"canary", 100}}}}});
  publish();
  EXPECT_EQ(pools_at(vip(0)), (Counts{{"default", 100}}));
  EXPECT_EQ(pools_at(vip(0), 80), (Counts{{"canary", 100}}));
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"stable", 100}}));
  EXPECT_EQ(pools_at(vip6(1)), (Counts{{"stable", 100}}));
}

TEST_F(ManyServices, BothEnginesServeTheSameDoors) {
  services.push_back({"push", vip(0), {}, {{80}}});
  publish();
  int served = 0;
  for (const Address& address : {vip(0), vip(1), vip(2), vip6(1), vip6(2)}) {
    for (const uint16_t port : {0, 80, 443}) {
      const Bytes bytes = packet(address, port, 1, tcp::ack);
      const bool is_served = UsualPacket().read(tables, bytes.data(), bytes.data() + bytes.size());
      EXPECT_EQ(is_served, decide(address, port, 1, tcp::ack).reason != Drop::not_service);
      served += is_served ? 1 : 0;
    }
  }
  EXPECT_EQ(served, 4);
}

TEST_F(ManyServices, ASplitGivesEachPoolItsPercentage) {
  for (ServiceEntry& service : services) service.listeners[0].split = {{"stable", 95}, {"default", 0}, {"canary", 5}};
  publish();
  for (const Address& address : {vip(0), vip(1), vip6(1)}) {
    Counts counts = pools_at(address, 443, 10'000);
    EXPECT_NEAR(counts["canary"], 500, 90);
    EXPECT_EQ(counts["canary"] + counts["stable"], 10'000);
  }
}

TEST_F(ManyServices, ASilentOrEmptyPoolLosesItsPartToTheOthersOfItsSplit) {
  services[1].listeners[0].split = {{"canary", 30}, {"nobody", 30}, {"stable", 40}};
  health.set(set.set.backends.back(), {.contact = Condition::Contact::silent});
  publish();
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"stable", 100}}));
  services[1].listeners[0].split = {{"nobody", 100}, {"stable", 0}};
  publish();
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"none", 100}}));
}

TEST_F(ManyServices, AFullPoolGetsItsSynsFirstAndWhatItBouncesGoesToTheOthersOfItsSplit) {
  services[1].listeners[0].split = {{"canary", 99}, {"stable", 1}};
  health.set(set.set.backends.back(), {.heard = true, .accepting = true, .is_booked = true});
  publish();
  EXPECT_GT(pools_at(vip(1))["canary"], 90);
  for (uint32_t client = 0; client < 100; ++client)
    EXPECT_EQ(pool_of(decide(vip(1), 443, client, tcp::syn, {set.set.backends.back().id, Leg::bounce})), "stable");
}

TEST_F(ManyServices, OneUnconfirmedBootIsNoPowerCutHoweverSmallItsPool) {
  services[1].listeners[0].split = {{"canary", 50}, {"stable", 50}};
  health.set(set.set.backends.back(), {.heard = true, .accepting = true, .unconfirmed = true});
  publish();
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"stable", 100}}));
  services[1].listeners[0].split = {{"canary", 100}};
  publish();
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"canary", 100}})) << "the port has no other backend";
}

TEST_F(ManyServices, BouncedSynsStayInTheirPool) {
  for (uint32_t client = 0; client < 100; ++client) {
    Label label;
    for (uint32_t round = 0; round < syn_rounds; ++round) {
      const Verdict verdict = decide(vip(1), 443, client, tcp::syn, label);
      ASSERT_EQ(pool_of(verdict), "stable");
      label = verdict.label;
      label.leg = Leg::bounce;
    }
  }
}

TEST_F(ManyServices, ABackendThatHasLeftAPoolGetsNoneOfItsSynsFromAnOldTable) {
  set.terms[0].pool = set.terms[3].pool = "canary";
  follow();
  EXPECT_EQ(pools_at(vip(0)), (Counts{{"default", 100}}));
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"stable", 100}}));
}

TEST_F(ManyServices, AStopgapKeepsThePoolsApart) {
  install_table(tables, build_stopgap(set, tables, directory.pool_numbering()), directory.pool_numbering());
  EXPECT_EQ(pools_at(vip(0)), (Counts{{"default", 100}}));
  EXPECT_EQ(pools_at(vip(1)), (Counts{{"stable", 100}}));
}

TEST_F(ManyServices, ADrainingServiceIsCarriedButOpensNothing) {
  const Allowances allowances(tables);
  services[1].listeners[0].is_open = false;
  publish();
  EXPECT_EQ(decide(vip(1), 443, 1).reason, Drop::not_service);
  EXPECT_NE(decide(vip(1), 443, 1, tcp::ack).slow_task, SlowTask::none);
  services.pop_back();
  publish();
  EXPECT_EQ(decide(vip(1), 443, 1, tcp::ack).reason, Drop::not_service);
  EXPECT_FALSE(tables.serves(vip(1)));
}

TEST_F(ManyServices, AThousandWithLopsidedWeightsFitAndOnlyAChangedPoolIsRebuilt) {
  for (uint32_t number = 2; number < 1'000; ++number) {
    const std::string name = std::to_string(number);
    add_backends(name, 15, 20);
    add_backends(name, 1);
    ServiceEntry& service = services.emplace_back(name, vip(number), vip6(number));
    for (uint16_t port = 1; port <= Service::max_ports; ++port)
      service.listeners.push_back({port, true, {{name, 100}}});
  }
  publish();
  const BuiltTable before = built;
  set.set.backends[3].state = BackendState::draining;
  publish();
  for (const auto& [name, table] : built.pools) EXPECT_EQ(table == before.pools.at(name), name != "stable");
  for (const ServiceEntry& service : std::span(services).subspan(2)) {
    for (const ServiceListener& listener : service.listeners) {
      ASSERT_EQ(pool_of(decide(service.ipv4, listener.port, 1)), service.name);
      ASSERT_EQ(pool_of(decide(service.ipv6, listener.port, 1)), service.name);
    }
  }
}

// The first copy of each SYN came by another balancer.
struct AfterAChange : ManyServices {
  // Returns how many of a thousand SYNs have moved. Each must be offered to the gate that it had before.
  int moved_by(const auto& change) {
    tables.moves.set_clock(uint64_t{1'000} * (second += 20));
    std::vector<BackendId> gates;
    for (uint32_t client = 0; client < 1'000; ++client) {
      decide(vip(1), 443, ++last_client, tcp::ack);
      gates.push_back(place_syn(tables, arrival).label.backend);
    }
    change();
    publish();
    int moved = 0;
    for (uint32_t client = last_client - 999; const BackendId gate : gates) {
      Verdict verdict = decide(vip(1), 443, client++);
      if (place_syn(tables, arrival).label.backend == gate) continue;
      ++moved;
      while (verdict.label.evidence == Evidence::tracked && verdict.label.backend != gate) {
        verdict.label.leg = Leg::bounce;
        verdict = decide(vip(1), 443, client - 1, tcp::syn, verdict.label);
      }
      EXPECT_EQ(std::pair(verdict.label.backend, verdict.label.evidence), std::pair(gate, Evidence::tracked));
      EXPECT_FALSE(place_new_syn(view, arrival).next_hop);
    }
    return moved;
  }
  auto& split() { return services[1].listeners[0].split; }

  uint32_t second = 0;
};

TEST_F(AfterAChange, OfASplitASynIsOfferedToItsFormerPool) {
  EXPECT_GT(moved_by([&] { split() = {{"stable", 90}, {"canary", 10}}; }), 50);
  EXPECT_GT(moved_by([&] { health.set(set.set.backends[6], {.heard = true}); }), 50);
  EXPECT_EQ(moved_by([&] {
              split() = {{"default", 100}};
              publish();
              split() = {{"canary", 100}};
            }),
            1'000);
}

TEST_F(AfterAChange, ThatEmptiesAPoolASynIsOfferedToItsLastBackend) {
  split() = {{"stable", 50}, {"canary", 50}};
  publish();
  EXPECT_GT(moved_by([&] { set.set.backends[6].state = BackendState::draining; }), 400);
}

TEST_F(AfterAChange, OfABackendsPoolOrATablesSizeASynIsOfferedToItsFormerGate) {
  EXPECT_GT(moved_by([&] { set.terms[3].pool = "spare"; }), 250);
  EXPECT_GT(moved_by([&] { set.set.backends[4].weight = 30; }), 400);
  EXPECT_GT(moved_by([&] { set.set.backends[4].state = BackendState::draining; }), 900);
}

TEST_F(AfterAChange, OfATablesSizeThreeTimesOverASynIsOfferedToItsFirstGate) {
  const auto grow = [&] {
    for (const int more : {3, 20, 80}) {
      add_backends("stable", more);
      publish();
    }
  };
  EXPECT_GT(moved_by(grow), 900);
}

TEST_F(ManyServices, TheBackendsThatAreLeftInAPoolShareByWeight) {
  const uint32_t first = set.set.backends.size();
  const std::array<uint16_t, 5> weights{1, 6, 2, 11, 1'000};
  for (const uint16_t weight : weights) add_backends("chat", 1, weight);
  services[1].listeners[0].split = {{"chat", 100}};
  health.set(set.set.backends.back(), {.contact = Condition::Contact::silent});
  publish();
  std::array<int, 5> got{};
  for (uint32_t client = 0; client < 100'000; ++client)
    ++got.at(index_of(place(vip(1), 443, client).label.backend) - first);
  for (size_t place = 0; place < 4; ++place)
    EXPECT_NEAR(got.at(place), 5'000 * weights.at(place), 250 * weights.at(place));
}

// Each repeat (--gtest_repeat) draws another set.
TEST_F(ManyServices, EachPoolOfADrawnSetKeepsItsSharesWithAndWithoutItsHeaviestBackend) {
  static uint32_t seed = 0;
  std::mt19937 random(++seed);
  const auto up_to = [&](double most) {
    return static_cast<int>(std::lround(std::pow(most, random() / 4'294'967'296.0)));
  };
  const SignedSet before = set;
  for (const std::string pool : {"default", "stable", "canary"}) {
    add_backends(pool, up_to(3), up_to(max_weight));
    for (int kinds = up_to(3); kinds > 0; --kinds) add_backends(pool, up_to(300), up_to(30));
  }
  for (int pools = up_to(300); pools > 0; --pools) add_backends(std::to_string(pools), up_to(10), up_to(30));
  ASSERT_NO_THROW(check_weights(before, set));
  services[1].listeners.push_back({80, true, {{"canary", 100}}});
  publish();
  for (const auto& [pool, to, port] :
       {std::tuple("default", vip(0), 443), {"stable", vip(1), 443}, {"canary", vip(1), 80}}) {
    std::vector<Backend> members = members_by_pool(set).at(pool);
    std::ranges::sort(members, {}, &Backend::weight);
    decide(to, port, 1);
    for (const bool has_died : {false, true}) {
      if (has_died) {
        health.set(members.back(), {.contact = Condition::Contact::silent});
        health.tick({});
        members.pop_back();
      }
      // Evenly spaced hashes, of which the lightest backend is due at least 2,000.
      const uint64_t step = (uint64_t{1} << 32) / std::max<uint64_t>(2'000 * total_weight(members), 1 << 18);
      std::vector<double> got(set.set.backends.size());
      for (uint64_t high = 0; high >> 32 == 0; high += step)
        got[index_of(place_syn(tables, {high << 32 | random()}, arrival.to.door).label.backend)] +=
            step / 4'294'967'296.0;
      for (const Backend& member : members) {
        ASSERT_NEAR(got[index_of(member.id)] * total_weight(members) / member.weight, 1, 0.1)
            << "seed " << seed << ": " << pool << " of " << members.size() << ", weight " << member.weight << " of "
            << total_weight(members) << (has_died ? ", after a death" : "");
      }
    }
  }
}

TEST_F(ManyServices, AFloodOfFragmentsOnOneLeavesTheOthersTheirs) {
  const auto takes_fragment = [&](const Address& to, uint32_t client) {
    Bytes bytes = packet(to, 443, client, tcp::ack);
    bytes[6] = 0x20;  // More fragments follow.
    seal_ipv4_header(bytes.data(), 20);
    return decide_packet(view, bytes.data(), bytes.data() + bytes.size(), arrival = {}).slow_task != SlowTask::none;
  };
  Allowances allowances(tables);
  ASSERT_TRUE(takes_fragment(vip(0), 1));
  for (int tick = 0; tick < 30; ++tick) {
    allowances.tick(10ms);
    for (int fake = 0; fake < 5'000; ++fake) takes_fragment(vip(1), ++last_client);
  }
  EXPECT_TRUE(takes_fragment(vip(0), 1));
}

TEST_F(ManyServices, PoolsAreAcceptedForAsLongAsEachMemberGetsTwentySlots) {
  const auto add_lopsided_pool = [&](int number) {
    const SignedSet before = set;
    add_backends(std::to_string(number), 1, 300);
    add_backends(std::to_string(number), 1);
    check_weights(before, set);
  };
  for (int number = 0; number < 128; ++number) ASSERT_NO_THROW(add_lopsided_pool(number));
  for (const auto& [name, table] : build_table(set).pools)
    EXPECT_GE(std::ranges::count(table->slots, table->plan.members.back().id), 20) << name;
  EXPECT_THROW(add_lopsided_pool(128), Error);
  EXPECT_NO_THROW(check_weights(set, set));
}

TEST_F(ManyServices, AnAckFloodOnOneLeavesTheOthersTheirLookups) {
  Allowances allowances(tables);
  for (int tick = 0; tick < 30; ++tick) {
    allowances.tick(10ms);
    for (int fake = 0; fake < 1'000; ++fake) decide(vip(1), 443, ++last_client, tcp::ack);
  }
  EXPECT_EQ(decide(vip(1), 443, 1, tcp::ack).reason, Drop::over_budget);
  for (uint32_t client = 0; client < 500; ++client)
    ASSERT_NE(decide(vip(0), 443, client, tcp::ack).slow_task, SlowTask::none);
}

TEST_F(ManyServices, ASynFloodOnOneCostsTheOthersNoSyn) {
  SynThrottle throttle(tables.syn_sieve);
  const auto shed = [&](const Address& to, int syns) {
    int count = 0;
    for (; syns > 0; --syns) {
      decide(to, 443, ++last_client);
      count += tables.syn_sieve.sheds(arrival.hash, 0, false, arrival.to.service) ? 1 : 0;
    }
    return count;
  };
  for (uint64_t step = 1; step <= 6; ++step) {
    shed(vip(1), 10'000);
    EXPECT_EQ(shed(vip(0), 300), 0);
    throttle.tick(200ms, {.sent = 10 * step, .answered = 5 * step, .lost = 5 * step}, {}, 0, 1);
  }
  EXPECT_GT(shed(vip(1), 1'000), 700);
}

TEST_F(ManyServices, AQuietPoolIsNotJudgedAgainstABusyOne) {
  Laggards laggards(tables);
  ShareKeeper shares(tables);
  for (uint32_t second = 1; second < 30; ++second) {
    const Instant now = Instant() + second * 1s;
    for (const Backend& backend : set.set.backends) {
      const uint32_t total = second * (set.terms_of(backend.id).pool == "stable" ? 2 : 1'000);
      laggards.note_served(backend.id, std::array{backend.id == backend_id(0) ? 0 : total});
      shares.note_opened(backend.id, total, total, now);
    }
    laggards.tick(100ms, now);
    shares.tick(set.set.backends, 100ms, now);
  }
  for (const Backend& backend : set.set.backends) {
    EXPECT_EQ(laggards.doors_behind(backend.id), backend.id == backend_id(0) ? 1U : 0U);
    EXPECT_EQ(tables.surplus[index_of(backend.id)].get(), 0);
  }
}

}  // namespace
}  // namespace hover
