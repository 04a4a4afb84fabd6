// Lost replies, and backends that serve nobody: what is noticed, and what must not be.
#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <set>

#include "balancer/health/laggards.hpp"
#include "fleet/base/build_packet.hpp"
#include "gate/health/outcomes.hpp"
#include "packet/balancer/paths/relay.hpp"
#include "packet/gate/paths/reply_ways.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

// Four backends with equal shares, and two doors each.
struct Pool {
  using Mean = std::function<double(int period, uint32_t id, uint32_t door)>;

  Pool() {
    tables->live_table.set(LiveTable{.counter = 1, .size = 4}.pack());
    for (uint32_t id = 0; id < 4; ++id) {
      tables->maglev[0][id].set(backend_id(id));
      tables->open_doors[id].set(3);
    }
  }

  // Returns the period in which one is first found behind, if any is.
  std::optional<int> first_laggard(int periods, const Mean& mean) {
    std::mt19937 dice(periods);
    std::array<std::array<uint32_t, 2>, 4> served{};
    const auto draw = [&](double clients) {
      return clients > 0 ? std::poisson_distribution<uint32_t>(clients)(dice) : 0;
    };
    for (int period = 1; period <= periods; ++period) {
      for (uint32_t id = 0; id < 4; ++id) {
        for (const uint32_t door : {0, 1}) served.at(id).at(door) += draw(mean(period, id, door));
        laggards.note_served(backend_id(id), served.at(id));
        if (laggards.doors_behind(backend_id(id)) != 0) return period;
      }
      laggards.tick(400ms, Instant{period * 500ms});
    }
    return std::nullopt;
  }

  std::unique_ptr<Tables> tables = std::make_unique<Tables>();
  Laggards laggards{*tables};
};

TEST(Laggards, ChanceAndOutagesPutNoSoundBackendBehind) {
  for (const double mean : {0.1, 1.0, 10.0, 1000.0})
    EXPECT_FALSE(Pool().first_laggard(50'000, [&](int period, auto...) { return period % 100 < 80 ? mean : 0; }));
}

TEST(Laggards, ABurstMayBeCountedAPeriodLate) {
  EXPECT_FALSE(
      Pool().first_laggard(20, [](int period, uint32_t id, auto) { return period == (id == 0 ? 11 : 10) ? 5000 : 0; }));
}

TEST(Laggards, OneThatServesNobodyIsFoundOnEnoughSamples) {
  const auto found_at = [](double mean) {
    return Pool().first_laggard(200, [&](int, uint32_t id, auto) { return id == 0 ? 0 : mean; }).value();
  };
  EXPECT_LE(found_at(50), 6);
  EXPECT_GE(found_at(0.5), 20);
}

TEST(Laggards, SoIsOneThatFailsAThirdOfItsClients) {
  const auto found = Pool().first_laggard(200, [](int, uint32_t id, auto) { return id == 0 ? 100 : 150; });
  KNOWN_ISSUE("Health", EXPECT_TRUE(found));
}

TEST(Laggards, ALittleUsedDoorIsFoundBesideASoundOne) {
  Pool pool;
  ASSERT_TRUE(
      pool.first_laggard(100, [](int, uint32_t id, uint32_t door) { return door == 0 ? 100 : std::min(id, 1U); }));
  EXPECT_EQ(pool.laggards.doors_behind(backend_id(0)), 2);
}

TEST(Laggards, ACrowdOnOneBackendPutsNoOtherBehind) {
  EXPECT_FALSE(Pool().first_laggard(100, [](int, uint32_t id, auto) { return id == 0 ? 1000 : 1; }));
}

TEST(Laggards, NoneIsNamedOnceHalfOfThePoolIsOut) {
  Pool pool;
  for (const uint32_t id : {0, 1}) pool.tables->open_doors[id].set(0);
  EXPECT_FALSE(pool.first_laggard(100, [](int, uint32_t id, auto) { return id == 3 ? 100 : 0; }));
}

TEST(Laggards, OneIsLeftBehindOnlyAfterSecondsAndOnlyAlone) {
  for (const uint32_t faulty : {1, 2}) {
    Pool pool;
    std::array<uint32_t, 4> served{};
    int first_behind = 0;
    int first_left_behind = 0;
    for (int period = 1; period <= 30; ++period) {
      for (uint32_t id = 0; id < 4; ++id)
        pool.laggards.note_served(backend_id(id), std::array{served.at(id) += id < faulty ? 5 : 50});
      pool.laggards.tick(400ms, Instant{period * 500ms});
      if (first_behind == 0 && pool.laggards.doors_behind(backend_id(0)) != 0) first_behind = period;
      if (first_left_behind == 0 && pool.laggards.doors_left_behind(backend_id(0)) != 0) first_left_behind = period;
    }
    ASSERT_NE(first_behind, 0);
    EXPECT_EQ(first_left_behind, faulty == 1 ? first_behind + 4 : 0);
  }
}

TEST(Laggards, OneIsLeftBehindAtOnceUnlessItsShareHasJustRisen) {
  enum Change : uint8_t { none, door_opens, slots_double };
  for (const Change change : {none, door_opens, slots_double}) {
    Pool pool;
    if (change == door_opens) pool.tables->open_doors[0].set(1);
    std::array<uint32_t, 4> served{};
    for (int period = 1; pool.laggards.doors_behind(backend_id(0)) == 0; ++period) {
      ASSERT_LT(period, 30);
      if (period == 20) pool.tables->open_doors[0].set(3);
      if (period == 20 && change == slots_double) {
        pool.tables->maglev[0][4].set(backend_id(0));
        pool.tables->live_table.set(LiveTable{.counter = 2, .size = 5}.pack());
      }
      for (uint32_t id = 0; id < 4; ++id)
        pool.laggards.note_served(backend_id(id), std::array{served.at(id) += id == 0 && period > 20 ? 5 : 50});
      pool.laggards.tick(400ms, Instant{period * 500ms});
    }
    EXPECT_EQ(pool.laggards.doors_left_behind(backend_id(0)) != 0, change == none) << change;
  }
}

TEST(Laggards, OneIsBehindOnlyIfItIsSoWithAndWithoutTheClientsInDoubt) {
  using Counts = std::array<uint32_t, 2>;  // Served and in doubt, in each period.
  const auto is_behind = [](Counts own, Counts others) {
    const Pool pool;
    SureLaggards laggards(*pool.tables);
    for (uint32_t period = 1; period <= 20; ++period) {
      for (uint32_t id = 0; id < 4; ++id) {
        const Counts counts = id == 0 ? own : others;
        laggards.note_served(backend_id(id), {period * counts[0]}, std::array{period * counts[1]});
      }
      laggards.tick(400ms, Instant{period * 500ms}, {});
    }
    return laggards.doors_behind(backend_id(0)) != 0;
  };
  EXPECT_FALSE(is_behind({0, 50}, {50, 0}));
  EXPECT_FALSE(is_behind({0, 0}, {0, 50}));
  EXPECT_TRUE(is_behind({0, 4}, {50, 0}));
}

// Three backends have nine parts of a split in ten, and the fourth is a canary.
struct Canary : Pool {
  Canary() {
    tables->pool_of[3].set(1);
    tables->splits[0].set(0, {0, 0}, Split::whole / 10 * 9);
    tables->splits[0].set(1, {0, 1}, Split::whole);
  }

  // The backends that are ever behind, if each serves so many clients in a period.
  std::set<uint32_t> laggards_at(double in_main_pool, double in_canary) {
    const std::vector<Directory::Entrance> entrances{{0, {{0, {0, 0}, 9}, {1, {0, 1}, 1}}}};
    std::mt19937 dice(entrances.size());
    std::array<uint32_t, 4> served{};
    std::set<uint32_t> behind;
    for (int period = 1; period <= 5'000; ++period) {
      for (uint32_t id = 0; id < 4; ++id) {
        const double mean = id == 3 ? in_canary : in_main_pool;
        served.at(id) += mean > 0 ? std::poisson_distribution<uint32_t>(mean)(dice) : 0;
        laggards.note_served(backend_id(id), std::array{served.at(id)});
        laggards.note_replies(backend_id(id), mean > 0 ? 1 : 0);
        if (laggards.doors_behind(backend_id(id)) != 0) behind.insert(id);
      }
      laggards.tick(400ms, Instant{period * 500ms}, entrances);
    }
    return behind;
  }
};

TEST(Laggards, ACanaryIsJudgedByItsSplitButIsNeverLeftWithEveryone) {
  EXPECT_EQ(Canary().laggards_at(30, 10), std::set<uint32_t>{});
  EXPECT_EQ(Canary().laggards_at(0.3, 0.1), std::set<uint32_t>{});
  EXPECT_EQ(Canary().laggards_at(30, 0), std::set<uint32_t>{3});
  EXPECT_EQ(Canary().laggards_at(0, 10), std::set<uint32_t>{});
}

TEST(Outcomes, FakeSynsAloneBlameNobodyAndNorDoesBeingSentFew) {
  Outcomes flooded;
  for (int fakes = 0; fakes < 1000; ++fakes) flooded.note_answered();
  flooded.tick();
  EXPECT_FALSE(flooded.ill());

  Outcomes spared;
  spared.note_answered();
  spared.note_opened({});
  spared.note_behind();
  EXPECT_FALSE(spared.ill());
}

// A balancer says at each tick that the door is behind, as it does if an outsider's handshakes favour other backends.
struct Flooded {
  // Returns whether the door was shut. One real client comes every `gap` ticks, or none if that is zero.
  bool run(uint16_t ticks, uint16_t gap) {
    for (uint16_t tick = 1; tick <= ticks && !outcomes.ill(); ++tick) {
      for (int fakes = 0; fakes < 100; ++fakes) outcomes.note_answered();
      if (gap != 0 && tick % gap == 0) outcomes.note_opened({.client_port = tick});
      outcomes.tick();
      outcomes.note_behind();
    }
    return outcomes.ill().has_value();
  }

  Outcomes outcomes;
};

TEST(Outcomes, NoFloodShutsADoorAtWhichHandshakesFinish) {
  Flooded door;
  EXPECT_FALSE(door.run(600, 15));
  EXPECT_FALSE(door.run(6000, 100));  // Its clients have become rare.
}

TEST(Outcomes, ADoorAtWhichNoHandshakeFinishesIsShutAfterTwoSeconds) {
  Flooded door;
  ASSERT_FALSE(door.run(100, 1));
  EXPECT_FALSE(door.run(19, 0));
  EXPECT_TRUE(door.run(2, 0));
  EXPECT_EQ(door.outcomes.ill(), Ill::unanswered);
}

TEST(Outcomes, AFewHandshakesHideNoDoorWhoseRepliesAreLost) {
  Outcomes outcomes;
  uint16_t tick = 0;
  for (; tick < 200 && !outcomes.ill(); ++tick) {
    for (uint16_t client = 0; client < 4; ++client) {
      outcomes.note_answered();
      if (tick < 100 || (client == 0 && tick % 2 == 0))
        outcomes.note_opened({.client_port = tick, .service_port = client});
    }
    outcomes.tick();
    outcomes.note_behind();
  }
  EXPECT_GT(tick, 100);
  EXPECT_LT(tick, 120);
  EXPECT_EQ(outcomes.ill(), Ill::unanswered);
}

TEST(Outcomes, ADoorThatIsLeftBehindNeedsNoBetterPastButMustLeaveHandshakesUnfinished) {
  Flooded lossy;
  ASSERT_FALSE(lossy.run(100, 2));
  lossy.outcomes.note_behind(true);
  EXPECT_EQ(lossy.outcomes.ill(), Ill::unanswered);

  Outcomes spared;
  for (uint16_t port = 0; port < 100; ++port) {
    spared.note_answered();
    spared.note_opened({.client_port = port});
    spared.tick();
    spared.note_behind(true);
  }
  EXPECT_FALSE(spared.ill());
}

TEST(Outcomes, AServerThatRepliesAgainServesAtOnceHoweverLongItHungUp) {
  Outcomes outcomes;
  for (uint16_t tick = 0; tick < 1010; ++tick) {
    outcomes.note_opened({.client_port = tick});
    if (tick < 1000) outcomes.note_hung_up({.client_port = tick});
    outcomes.tick([](const Flow& /*flow*/) { return false; });
  }
  EXPECT_EQ(outcomes.served(), 8);
}

TEST(Outcomes, AOneWayServerThatStallsServesNoMoreThanItsPeers) {
  Outcomes outcomes;
  for (uint16_t tick = 0; tick < 1050; ++tick) {
    outcomes.note_opened({.client_port = tick});
    if (tick < 1000) outcomes.note_hung_up({.client_port = tick});
    outcomes.tick();
    ASSERT_TRUE(tick >= 1030 || outcomes.served() == 0) << tick;
  }
  EXPECT_GT(outcomes.served(), 0);  // So long a stall may be a recovery.
}

TEST(Outcomes, HealthChecksNeitherCountAsServedNorHideAServerThatHangsUp) {
  Outcomes outcomes;
  for (uint16_t port = 0; port < 100; ++port) {
    outcomes.note_opened({.client_port = port});
    port < 95 ? outcomes.note_unused({.client_port = port}) : outcomes.note_hung_up({.client_port = port});
  }
  for (int tick = 0; tick < 4; ++tick) outcomes.tick();
  EXPECT_EQ(outcomes.served(), 0);
  outcomes.note_behind();
  EXPECT_EQ(outcomes.ill(), Ill::hanging_up);
}

TEST(Outcomes, StrangersThatTheServerHangsUpOnEndNoTrial) {
  Outcomes outcomes;
  for (uint16_t port = 0; port < 500; ++port) {
    outcomes.note_opened({.client_port = port});
    outcomes.note_hung_up({.client_port = port});
    if (port == 10) outcomes.note_behind();
    outcomes.tick();
    ASSERT_EQ(outcomes.ill().has_value(), port >= 10 && port < 59) << port;
  }
}

TEST(Outcomes, NorDoTheyShutADoorThatServesItsOwnClients) {
  Outcomes outcomes;
  for (uint16_t tick = 0; tick < 620; ++tick) {
    outcomes.note_opened({.client_port = tick});
    for (uint16_t stranger = 1; tick >= 600 && stranger <= 5; ++stranger) {
      outcomes.note_opened({.client_port = tick, .service_port = stranger});
      outcomes.note_hung_up({.client_port = tick, .service_port = stranger});
    }
    outcomes.tick();
  }
  outcomes.note_behind();  // The strangers have called other backends properly.
  KNOWN_ISSUE("Health", EXPECT_FALSE(outcomes.ill()));
}

TEST(Outcomes, AConnectionThatWaitsInTheQueueHasNotBeenServed) {
  Outcomes outcomes;
  outcomes.note_opened({});
  for (uint32_t ticks = 0; ticks < 8; ++ticks) {
    outcomes.note_queue_stands(ticks);
    outcomes.tick();
  }
  EXPECT_EQ(outcomes.served(), 0);
  for (int tick = 0; tick < 3; ++tick) outcomes.tick();
  EXPECT_EQ(outcomes.served(), 1);
}

TEST(Outcomes, ABackendStaysOutForLongerAfterEachFailedTrial) {
  Outcomes outcomes;
  for (const int spell : {50, 150, 450, 600, 600}) {
    for (uint16_t port = 0; port < 4; ++port) {
      outcomes.note_opened({.client_port = port});
      outcomes.note_hung_up({.client_port = port});
    }
    outcomes.note_behind();
    for (int tick = 0; tick < spell; ++tick) {
      ASSERT_EQ(outcomes.ill(), Ill::hanging_up);
      outcomes.tick();
    }
    EXPECT_FALSE(outcomes.ill());
  }
}

TEST(Outcomes, AQueueMustStandForSecondsBeforeItsClientsCountAsUnserved) {
  Outcomes outcomes;
  uint16_t ticks = 0;
  for (; ticks < 100 && !outcomes.ill(); ++ticks) {
    outcomes.note_opened({.client_port = ticks});
    outcomes.note_queue_stands(2 + ticks);
    outcomes.note_behind();
    outcomes.tick();
  }
  EXPECT_GT(ticks, 20);
  EXPECT_EQ(outcomes.ill(), Ill::slow);
}

TEST(Relays, WithoutTheProcessOneThatBringsNoPacketsIsPassedOver) {
  Relays relays{};
  relays.count.set(2);
  relays.addresses[0].set(1);
  relays.addresses[1].set(2);
  relays.hear({1}, 1000);
  relays.hear({2}, 2000);
  for (uint64_t flow = 0; flow < 100; ++flow) EXPECT_EQ(relays.choose({remix(flow)}, 0, 2000).value, 2U);
}

TEST(Relays, ABalancerPassesOnOnlyTheServicesReplies) {
  const Address vip = Address::of({0xc000020a});
  const Address client = Address::of({0xc6336401});
  const auto tables = std::make_unique<Tables>();
  tables->service = {.ipv4 = vip, .ports = {443}};
  const auto passes = [&](const Address& from, uint16_t port, const Address& to, uint8_t flags) {
    const Bytes bytes = build_segment({.source = from, .destination = to, .source_port = port, .flags = flags});
    Packet packet;
    return parse_reply(*tables, bytes.data(), bytes.data() + bytes.size(), packet) == Drop::none;
  };
  EXPECT_TRUE(passes(vip, 443, client, tcp::ack));
  EXPECT_TRUE(passes(vip, 50'000, vip, tcp::syn | tcp::ack));
  EXPECT_FALSE(passes(client, 443, client, tcp::ack));
  EXPECT_FALSE(passes(vip, 22, client, tcp::ack));
  EXPECT_FALSE(passes(vip, 443, client, tcp::syn));
  EXPECT_FALSE(passes(vip, 443, vip, tcp::ack));
}

}  // namespace
}  // namespace hover
