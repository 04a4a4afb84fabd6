// A gate's cap and bound, and the load that its server reports.
#include "daemon/gate/server/ready_check.hpp"
#include "gate/placement/limit_setter.hpp"
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

struct Room : ::testing::Test {
  uint32_t admit(uint32_t clients) {
    uint32_t admitted = 0;
    while (clients-- > 0) admitted += connection_limit.admit() ? 1 : 0;
    return admitted;
  }

  [[nodiscard]] uint32_t rounds_passed_on() const {
    for (Label label;; label.attempt = (label.round() + 1) * attempts_per_round) {
      label.let_pass_on();
      if (!crowding.passes_on(label)) return label.round();
    }
  }

  ConnectionLimit connection_limit{};
  ConnectionLimit bookings{};
  Crowding crowding{};
  LimitSetter limit_setter{connection_limit, bookings, crowding};
};

TEST_F(Room, ACapHoldsBetweenTicksAndEachCloseMakesRoomForOne) {
  limit_setter.keep_cap(100, 90, false, {});
  EXPECT_EQ(admit(50), 10);
  limit_setter.keep_cap(100, 95, false, {});  // Five notices have yet to come.
  EXPECT_EQ(admit(50), 0);
  limit_setter.keep_cap(100, 97, false, {});
  EXPECT_EQ(admit(50), 3);
}

TEST_F(Room, APlaceThatIsGivenBackIsFreeAtOnceAndOnlyOnce) {
  limit_setter.keep_cap(100, 100, false, {});
  connection_limit.give_back();
  EXPECT_EQ(admit(50), 1);
  connection_limit.give_back();
  limit_setter.keep_cap(100, 99, false, {});
  limit_setter.keep_cap(100, 99, false, {});
  EXPECT_EQ(admit(50), 1);
}

TEST_F(Room, ASocketDumpTakesBackThePlacesOfConnectionsThatHaveNotEnded) {
  limit_setter.keep_cap(100, 100, false, {});
  connection_limit.give_back();
  limit_setter.note_socket_dump();
  limit_setter.keep_cap(100, 100, false, {});
  EXPECT_EQ(admit(50), 0);
}

TEST_F(Room, ACountThatMayBeTooLowMakesNoRoom) {
  limit_setter.keep_cap(100, 100, false, {});
  limit_setter.keep_cap(100, 0, true, {});
  EXPECT_TRUE(connection_limit.is_full());
}

TEST_F(Room, ALoweredCapTakesBackRoomAndALiftedOneAdmitsAll) {
  limit_setter.keep_cap(100, 50, false, {});
  limit_setter.keep_cap(40, 50, false, {});
  EXPECT_EQ(admit(50), 0);
  limit_setter.keep_cap(0, 50, false, {});
  EXPECT_EQ(admit(50), 50);
}

TEST_F(Room, AnAnsweredSynHoldsAPlaceUntilItsClientComesOrIsGivenUp) {
  limit_setter.keep_cap(100, 97, false, {});
  bookings.push_through();
  bookings.push_through();
  EXPECT_TRUE(bookings.is_full());
  EXPECT_EQ(admit(1), 1);
  limit_setter.keep_cap(100, 98, false, Instant(1s));
  EXPECT_TRUE(bookings.is_full());
  EXPECT_FALSE(connection_limit.is_full());
  limit_setter.keep_cap(100, 98, false, Instant(3s));
  EXPECT_FALSE(bookings.is_full());
}

TEST_F(Room, TheFurtherAGateIsOverItsBoundTheLongerItPassesSynsOn) {
  limit_setter.hear_bound(1000, {});
  limit_setter.keep_bound(1000, {});
  EXPECT_EQ(rounds_passed_on(), 0);
  crowding.count_answer();
  EXPECT_EQ(rounds_passed_on(), 1);
  limit_setter.keep_bound(1030, {});
  EXPECT_EQ(rounds_passed_on(), 5);
  limit_setter.keep_bound(5000, {});
  EXPECT_EQ(rounds_passed_on(), syn_rounds_by_load - 1);
  EXPECT_FALSE(crowding.passes_on({}));  // The balancer has promised no other round.
}

TEST_F(Room, HandshakesUnderWayCountAgainstTheBound) {
  limit_setter.hear_bound(1000, {});
  limit_setter.keep_cap(0, 900, false, {});
  for (int syn = 0; syn < 130; ++syn) bookings.push_through();
  for (const auto& [now, rounds] : {std::pair{Instant(1s), 5}, {Instant(3s), 0}}) {
    limit_setter.keep_cap(0, 900, false, now);
    limit_setter.keep_bound(900, now);
    EXPECT_EQ(rounds_passed_on(), rounds);
    EXPECT_FALSE(connection_limit.is_full() || bookings.is_full());
  }
}

TEST_F(Room, AFloodPutsNoGateOverItsBoundAndExcusesNoneThatIs) {
  for (const auto& [connections, passes_on] : {std::pair{500, false}, {1100, true}}) {
    for (Instant now{connections * 1s}; now < Instant{connections * 1s + 6s}; now += 100ms) {
      limit_setter.hear_bound(1000, now);
      limit_setter.keep_cap(0, connections, false, now);
      limit_setter.keep_bound(connections, now);
      admit(10);
      for (int syn = 0; syn < 1000; ++syn) {
        bookings.push_through();
        crowding.count_answer();
      }
    }
    EXPECT_EQ(rounds_passed_on() != 0, passes_on) << connections;
  }
}

TEST_F(Room, ABoundLapsesWithoutAController) {
  limit_setter.hear_bound(1000, {});
  limit_setter.hear_bound(0, Instant(4s));
  limit_setter.keep_bound(1001, Instant(4s));
  EXPECT_EQ(rounds_passed_on(), 1);
  limit_setter.keep_bound(1001, Instant(5s));
  EXPECT_EQ(rounds_passed_on(), 0);
}

TEST(ReportedLoad, ReachesTheControllerInAnyUnitAndTheLastReleaseInThousandths) {
  for (const auto& [body, exact, thousandths] : {std::tuple{"load=0.5\r\n", 0.5, 500U},
                                                 {"load=0.0002", 0.0002, 1},
                                                 {"load=0", 1e-15, 1},
                                                 {"load=1e30", 1e15, UINT32_MAX},
                                                 {"ok", 0, 0}}) {
    GateStatus status;
    status.set_load(load_in(body));
    EXPECT_EQ(tagged::decode<GateStatus>(tagged::encode(status)).value().reported_load(), exact) << body;
    EXPECT_EQ(status.load, thousandths) << body;
  }
  EXPECT_EQ(GateStatus{.load = 730}.reported_load(), 0.73);
}

TEST(ReportedLoad, IsTheWholeBody) {
  for (const char* body : {"", "ok", "load=", "load=-1", "load=nan", "load=1 ok"}) EXPECT_EQ(load_in(body), 0) << body;
}

// clang-format off
const Case cases[] = {
{"AFullBackendLeavesASynToAnotherAndKeepsWhatItHas", [](Client& client, Bench& bench) {
  bench.tables().connection_limit.stop_at(1);
  Client other = client;
  ++other.flow.client_port;
  client.dial();
  EXPECT_EQ(client.say(""), opened);
  EXPECT_EQ(other.send(other.syn()), bounced);
  expect_conversation(client, bench);
}},
{"APhoneWhoseBackendFillsDuringItsHandshakeWaitsForRoom", [](Client& client, Bench& bench) {
  client.dial();
  bench.tables().connection_limit.stop_at(bench.tables().connection_limit.passed());
  EXPECT_EQ(client.say(""), (Fate{Action::drop, Drop::not_opened}));
  EXPECT_FALSE(has_reset(client.hear()));
  EXPECT_EQ(bench.socket(client.flow).state, SocketState::none);
  bench.tables().connection_limit.lift_cap();
  EXPECT_EQ(client.say("hello"), opened);
}},
};
// clang-format on

INSTANTIATE_TEST_SUITE_P(Caps, GateCase, ::testing::ValuesIn(cases), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace hover::testing
