// The real meters and pacer, between a model of heirs and a model of servers that log clients in at a fixed rate.
#include <gtest/gtest.h>

#include <random>

#include "balancer/resets/reset_pacer.hpp"
#include "fleet/base/text.hpp"
#include "gate/resets/intake_meter.hpp"
#include "support/model_host.hpp"

namespace hover::testing {
namespace {

constexpr Duration step = 10ms;

struct Server : Host {
  Server(const Instant& now, double rate) : model(now, {.rows = 1}), per_second(rate) {
    model.tables().service = {*parse_address("192.0.2.1"), {}, {443}};
  }

  uint64_t clock_ms() override { return 0; }
  SocketView socket(const Address& /*service*/, const Flow& /*flow*/) override { return {}; }
  std::vector<Notice> take_notices() override { return {}; }
  std::unique_ptr<Closer> make_closer() override { return nullptr; }
  void send_to_client(const Address& /*service*/, const Flow& /*flow*/, const BareSegment& /*segment*/) override {}
  QueueView queue(const Address& /*service*/, const Flow& /*flow*/) override {
    return {.percent_full = static_cast<uint8_t>(100 * waiting / backlog), .waiting = waiting};
  }

  ModelHost model;
  double per_second;
  double credit = 0;
  uint32_t waiting = 0;
  uint32_t backlog = 4096;
  IntakeMeter meter{model.view(), *this};
};

struct Storm : ::testing::Test {
  // Backend 0 is the dead one.
  void survivors(const std::vector<double>& rates) {
    set.set.backends.push_back({.state = BackendState::abandoned});
    for (const double rate : rates) {
      servers.emplace_back(now, rate);
      set.set.backends.push_back({.id = backend_id(servers.size()), .weight = 1});
    }
  }

  // One step's arrivals and logins.
  void serve(std::multiset<Instant>& redials) {
    for (; !redials.empty() && *redials.begin() <= now; redials.erase(redials.begin())) {
      Server& server = servers[random() % servers.size()];
      if (server.waiting == server.backlog) {
        ++refused;
        redials.insert(now + 1s);
        continue;
      }
      ++server.waiting;
      server.meter.note_opened({*parse_address("198.51.100.1"), 1, 443});
    }
    for (Server& server : servers) {
      server.credit = std::min<double>(server.credit + server.per_second * (step / 1.0s), server.waiting);
      for (; server.credit >= 1; --server.credit) --server.waiting;
      longest_wait_s = std::max(longest_wait_s, server.waiting / server.per_second);
    }
  }

  // Returns the seconds until the servers, but for the first `ill`, have accepted them all.
  double run(uint32_t clients, Duration backoff = {}, size_t ill = 0) {
    const Instant began = now;
    double due = 0;
    uint32_t pace = 0;
    std::multiset<Instant> redials;
    const auto has_queue = [](const Server& server) { return server.waiting != 0; };
    for (int tick = 0; tick < 20'000; ++tick, now += step) {
      for (size_t index = 0; index < servers.size(); ++index) {
        if (tick % 10 == 0) servers[index].meter.tick(now);
        if (tick == 0 || (tick + index) % 20 == 0)
          pacer.hear(backend_id(index + 1), {.accepting = true, .intake = servers[index].meter.intake()}, now);
      }
      const DeathNotice notice{.list = 1, .untold = clients, .wants_pace = true};
      if (tick % 10 == 0) pace = pacer.take({1}, notice, set, now).value().per_second.value();
      for (due += pace * (step / 1.0s); due >= 1 && clients != 0; --due, --clients)
        redials.insert(now + 100ms + (100ms + backoff) * static_cast<int>(random() % 1000) / 1000);
      serve(redials);
      if (clients == 0 && redials.empty() &&
          std::none_of(servers.begin() + static_cast<int>(ill), servers.end(), has_queue))
        break;
    }
    return (now - began) / 1.0s;
  }

  Instant now = Instant{} + 1h;
  std::unique_ptr<Tables> tables = std::make_unique<Tables>();
  ResetPacer pacer{*tables};
  SignedSet set;
  std::deque<Server> servers;
  std::minstd_rand random{1};  // NOLINT(cert-msc51-cpp)
  double longest_wait_s = 0;
  uint32_t refused = 0;
};

TEST_F(Storm, FastServersTakeOneBackendsClientsAtOnce) {
  survivors(std::vector<double>(8, 5000));
  EXPECT_LT(run(4000), 1.5);
}

TEST_F(Storm, SlowServersAreKeptBusyAndNotOverrun) {
  survivors(std::vector<double>(6, 40));
  EXPECT_LT(run(12'000), 1.3 * 50);
  EXPECT_LT(longest_wait_s, 3);
}

TEST_F(Storm, SoTheyAreIfClientsWaitToRedial) {
  survivors(std::vector<double>(6, 40));
  EXPECT_LT(run(12'000, 5s), 1.3 * 50);
  EXPECT_LT(longest_wait_s, 6);
}

TEST_F(Storm, ASecondDeathDuringTheRepeatsBeginsSlowlyAgain) {
  survivors(std::vector<double>(6, 40));
  EXPECT_LT(run(2400), 1.3 * 10);
  for (int tick = 0; tick < 150; ++tick, now += 100ms) {
    for (size_t gate = 1; gate <= servers.size(); ++gate) pacer.hear(backend_id(gate), {.accepting = true}, now);
    ASSERT_TRUE(pacer.take({1}, {.list = 1, .untold = 100, .is_repeating = true, .wants_pace = true}, set, now));
  }
  EXPECT_LT(run(2400), 1.3 * 10);
  EXPECT_LT(longest_wait_s, 3);
}

TEST_F(Storm, TheSlowestOfAFewSetsThePace) {
  survivors({100, 200, 200, 200});
  EXPECT_LT(run(12'000), 1.3 * 30);
  EXPECT_LT(longest_wait_s, 3);
}

TEST_F(Storm, OneThatIsIllDoesNot) {
  survivors({2, 400, 400, 400, 400});
  EXPECT_LT(run(10'000, {}, 1), 1.6 * 5);
}

TEST_F(Storm, AShortQueueRarelyOverflows) {
  survivors(std::vector<double>(6, 400));
  for (Server& server : servers) server.backlog = 128;
  EXPECT_LT(run(48'000), 1.3 * 20);
  EXPECT_LT(refused, 48'000 / 20);
}

TEST_F(Storm, TheOperatorsCeilingHolds) {
  survivors(std::vector<double>(4, 5000));
  set.policy.redials_per_s = 50;
  EXPECT_NEAR(run(4000), 20, 0.5);
}

TEST_F(Storm, HeirsShareThePaceByWhatTheyHaveLeftAndRepeatsMakeWay) {
  survivors({1000});
  set.policy.redials_per_s = 100;
  const auto ask = [&](uint32_t heir, uint32_t untold, bool is_repeating = false) {
    const DeathNotice notice{.list = 1, .untold = untold, .is_repeating = is_repeating, .wants_pace = true};
    return pacer.take({heir}, notice, set, now += 100ms).value();
  };
  EXPECT_EQ(ask(1, 750).per_second, std::nullopt) << "no survivor has been heard";
  pacer.hear(backend_id(1), {.accepting = true}, now);
  now += 1s;
  EXPECT_FALSE(ask(1, 750).has_partner);
  EXPECT_TRUE(ask(2, 250).has_partner);
  now += 2s;
  EXPECT_EQ(ask(1, 750).per_second, 75);
  EXPECT_EQ(ask(2, 750, true).per_second, 6);
  now += 5s;
  EXPECT_FALSE(ask(1, 750).has_partner);
  now += 4s;
  EXPECT_EQ(ask(2, 250).per_second, 100) << "the other has fallen silent, and is forgotten as this one asks";
}

}  // namespace
}  // namespace hover::testing
