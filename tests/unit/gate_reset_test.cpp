// A reset needs proof of ownership, and proof draws a reset: real balancers and gates, with and without timestamps.
#include "unit/known_issue.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Resets : ::testing::TestWithParam<bool>, SmallFleet {
  Resets() : SmallFleet(2, 2) {
    start_vouching();
    call = connect(Call(0, GetParam()));
    call.client_seq += 40;  // Past its cookie, which with a stamp is proof by itself.
    reply(call);
    run_for(2s);
  }

  [[nodiscard]] ModelHost& host() { return backends[call.backend].host; }

  // Whether any backend answers with a RST that the client would obey. A client sends again what draws no answer.
  bool is_reset_by(const Segment& segment) {
    for (BackendNode& node : backends) node.host.sent.clear();
    for (int copy = 0; copy < 2; ++copy) {
      send(1, segment);
      run_for(2500ms);
    }
    const auto obeyed = [&](const Bytes& bytes) {
      return parsed(bytes).has(tcp::rst) && parsed(bytes).seq == segment.ack;
    };
    return std::ranges::any_of(backends,
                               [&](const BackendNode& node) { return std::ranges::any_of(node.host.sent, obeyed); });
  }

  // A later client gets the 5-tuple, and the other backend.
  Call dial_the_other_backend() {
    set_state(call.backend, BackendState::draining);
    Call next(2, GetParam());
    next.flow = call.flow;
    next = dial(next);
    EXPECT_NE(next.backend, call.backend);
    return next;
  }

  // One that an upload has left far behind, as after a balancer's pause.
  Segment stale_segment_of(Call& upload) {
    Segment stale = upload.from_client();
    stale.payload.resize(100);
    upload.client_seq += 10'000'000;
    reply(upload);
    return stale;
  }

  Call call{0};
};
INSTANTIATE_TEST_SUITE_P(Timestamps, Resets, ::testing::Bool());

TEST_P(Resets, AClientThatMissedAnAbortIsReset) {
  host().destroy_socket({}, call.flow);
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

// A deadline's resets come in bursts, which may overflow the notices.
TEST_P(Resets, AClientThatMissedAFinAndThenItsDeadlineIsResetThoughTheNoticeWasLost) {
  host().lost_kind = Notice::Kind::aborted;
  set_state(call.backend, BackendState::draining);
  for (int tick = 0; tick < 1000 && host().sockets.contains(call.flow); ++tick) {
    host().transmit(call.flow, tcp::fin | tcp::ack);
    run_for(10ms);
  }
  ASSERT_FALSE(host().sockets.contains(call.flow));
  host().view().closed_records(hash_flow(keys.flow, call.flow)) = {};
  run_for(1min);
  start_balancer(1);  // So that it does not track the call.
  run_for(2s);
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

TEST_P(Resets, AClientThatMissedAnAbortIsResetHalfAnHourLaterThoughItsClosedRecordHasGone) {
  host().destroy_socket({}, call.flow);
  host().view().closed_records(hash_flow(keys.flow, call.flow)) = {};
  for (int minute = 0; minute < 30; ++minute) {
    now += 1min;
    run_for(10ms);
  }
  run_for(2s);
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

TEST_P(Resets, AClientWhoseSocketWentInSilenceIsReset) {
  host().sockets.clear();
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

TEST_P(Resets, ARebootedBackendResetsItsClients) {
  reboot(call.backend);
  run_for(2s);
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

// The independent check saw 181 such clients hang, and three have their first message read twice.
TEST_P(Resets, AfterRebootsAndFloodsNoOldHandshakeIsAcceptedAndEachWithAStampIsReset) {
  constexpr uint32_t reboots = 40;
  constexpr uint32_t calls_each = 100;
  for (uint32_t boot = 0; boot < reboots; ++boot) {
    std::vector<Call> silent;
    while (silent.size() < calls_each) silent.push_back(dial(Call(2 + boot * calls_each + silent.size(), GetParam())));
    for (size_t backend = 0; backend < backends.size(); ++backend) reboot(backend);
    run_for(2s);
    for (BackendNode& node : backends) node.host.view().be_unsure_until(node.host.clock_ms() + cookie_lifetime_ms);
    for (const Call& old : silent) {
      ModelHost& its_host = backends[old.backend].host;
      its_host.sent.clear();
      send(1, old.from_client());
      ASSERT_TRUE(its_host.sockets.empty());
      ASSERT_EQ(its_host.sent.size(), old.timestamps ? 1 : 0);
    }
  }
}

// It has lost its spent cookies too, so it cannot know that the server has not read this message already.
TEST_P(Resets, AGateThatLostItsTablesResetsWhatItHadAnswered) {
  reboot(0);
  reboot(1);
  run_for(2s);
  const Call waiting = dial(Call(2, GetParam()));
  ModelHost& its_host = backends[waiting.backend].host;
  its_host.reboot();
  --its_host.life;
  start_gate(waiting.backend, true);
  run_for(2s);
  EXPECT_TRUE(is_reset_by(waiting.from_client()));
  KNOWN_ISSUE("Handshakes", EXPECT_TRUE(its_host.sockets.contains(waiting.flow)));
}

TEST_P(Resets, AfterARebootThatLosesTheDiskAPeersEntryIsProof) {
  reboot(call.backend, false);
  start_balancer(1);
  run_for(2s);
  EXPECT_TRUE(is_reset_by(call.from_client()));
}

TEST_P(Resets, AfterARebootThatLosesTheDiskAndEveryEntryOnlyAStampIsProof) {
  reboot(call.backend, false);
  for (size_t heir = 0; heir < backends.size(); ++heir) start_gate(heir);
  start_balancer(0);
  start_balancer(1);
  run_for(2s);
  EXPECT_EQ(is_reset_by(call.from_client()), call.timestamps);
}

TEST_P(Resets, AKeepaliveDrawsAResetEvenThen) {
  reboot(call.backend, false);
  for (size_t heir = 0; heir < backends.size(); ++heir) start_gate(heir);
  start_balancer(0);
  start_balancer(1);
  run_for(2s);
  call.timestamps = false;
  --call.client_seq;
  KNOWN_ISSUE("Phones that are never told", EXPECT_TRUE(is_reset_by(call.from_client())));
}

TEST_P(Resets, AHandshakeThatARebootCutShortIsResetThoughItsGateIsInNoTable) {
  const Call waiting = dial(Call(2, GetParam()));
  run_for(2s);
  reboot(waiting.backend);
  set_state(waiting.backend, BackendState::draining);
  start_balancer(1);
  run_for(2s);
  EXPECT_TRUE(is_reset_by(waiting.from_client()));
}

TEST_P(Resets, SoIsOneOfWhichNothingIsLeftButItsCookie) {
  const Call waiting = dial(Call(2, GetParam()));
  backends[waiting.backend].opened = {};
  reboot(waiting.backend);
  set_state(waiting.backend, BackendState::draining);
  start_balancer(1);
  run_for(2s);
  EXPECT_TRUE(is_reset_by(waiting.from_client()));
}

TEST_P(Resets, NobodyResetsAStranger) { EXPECT_FALSE(is_reset_by(Call(2, GetParam()).from_client())); }

TEST_P(Resets, AResetDrawsNone) {
  host().destroy_socket({}, call.flow);
  EXPECT_FALSE(is_reset_by(call.from_client(tcp::rst | tcp::ack)));
}

TEST_P(Resets, OnlyAStampWithItsClaimNeedsNoAnswerFromASilentMember) {
  backends[1 - call.backend].machine.reset();
  reboot(call.backend);
  run_for(2s);
  EXPECT_EQ(is_reset_by(call.from_client()), call.timestamps);
}

// The same device dials again from the same port and number, and one balancer never hears the new owner's claims.
TEST_P(Resets, SilenceOfAnotherMemberProvesNothing) {
  reboot(call.backend);
  run_for(2s);
  set_state(call.backend, BackendState::draining);
  Call next = connect(Call(0, GetParam()));
  ASSERT_NE(next.backend, call.backend);
  next.client_seq += 40;
  backends[next.backend].machine.reset();
  start_balancer(1);
  run_for(4s);
  EXPECT_FALSE(is_reset_by(next.from_client()));
  next.timestamps = false;
  EXPECT_FALSE(is_reset_by(next.from_client()));
}

TEST_P(Resets, AGateThatLostItsFilesResetsNobody) {
  start_gate(call.backend);
  EXPECT_FALSE(is_reset_by(call.from_client()));
  EXPECT_EQ(send(1, call.from_client()), call.backend);
}

TEST_P(Resets, TheSecondSegmentOfAHandshakeDrawsNoneFromTheTuplesLastOwner) {
  host().destroy_socket({}, call.flow);
  Call next = dial_the_other_backend();
  next.client_seq += 1'000;
  EXPECT_FALSE(is_reset_by(next.from_client()));
}

TEST_P(Resets, AStaleSegmentOfALiveConnectionDrawsNone) { EXPECT_FALSE(is_reset_by(stale_segment_of(call))); }

TEST_P(Resets, AStaleSegmentOfALiveConnectionDrawsNoneFromTheTuplesLastOwner) {
  host().destroy_socket({}, call.flow);
  Call next = dial_the_other_backend();
  ASSERT_EQ(send(0, next.from_client()), next.backend);
  EXPECT_FALSE(is_reset_by(stale_segment_of(next)));
}

// Linux takes back its window when it is short of memory.
TEST_P(Resets, ASegmentBeyondAWindowThatHasShrunkDrawsNone) {
  host().sockets.at(call.flow).window = 0;
  call.client_seq += 1'000'000;
  EXPECT_FALSE(is_reset_by(call.from_client()));
}

}  // namespace
}  // namespace hover::testing
