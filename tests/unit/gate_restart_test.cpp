// What a gate makes of the connections that an earlier process left it.
#include "daemon/gate/loans_file.hpp"
#include "unit/scratch_fleet.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

constexpr uint8_t abort_flags = tcp::rst | tcp::ack;

// The shortcut has taken the call well past its record.
struct Restart : ::testing::Test, SmallFleet {
  Restart() : SmallFleet(1, 1) {
    for (int i = 0; i < 3; ++i) talk();
  }

  void talk() {
    EXPECT_EQ(send(0, call.from_phone()), 0);
    call.phone_seq += 50'000;
    call.server_seq += 50'000;
    EXPECT_TRUE(reply(call));
    EXPECT_EQ(send(0, call.from_phone()), 0);
  }

  void restart_with_loans() {
    const LoanTable loans = backend.loans();
    const Mapping kept = std::move(*backend.loan_memory);
    start_gate(0, true);
    backend.machine->refresh_records(loans);
  }

  void answer_probe() {
    run_for(1s);
    EXPECT_FALSE(reply(call));
    backend.delivered.clear();
  }

  // The sequence numbers of the RSTs that the gate makes in that time.
  std::vector<uint32_t> resets_within(Duration time) {
    run_for(time);
    std::vector<uint32_t> resets;
    for (const Bytes& bytes : backend.machine->take_for_phones()) {
      EXPECT_EQ(parsed(bytes).flags, abort_flags);
      EXPECT_EQ(parsed(bytes).outbound_flow(), call.flow);
      resets.push_back(parsed(bytes).seq);
    }
    return resets;
  }

  BackendNode& backend = backends[0];
  Call call = connect(Call(0));
};

TEST_F(Restart, APhoneIsToldOnceOfASocketThatWentWhileNoGateRan) {
  backend.host.sockets.clear();
  restart_with_loans();
  EXPECT_EQ(resets_within(100ms), std::vector{call.server_seq});
  restart_with_loans();
  EXPECT_TRUE(resets_within(200s).empty());
}

TEST_F(Restart, LoansOfAnotherLayoutAreIgnored) {
  ++backend.loans().header().layout;
  restart_with_loans();
  EXPECT_FALSE(reply(call, tcp::rst));
}

TEST_F(Restart, TheLoansFileIsReadOnlyIfItIsWholeAndThenGivesWayToTheNewOne) {
  const ScratchFleet scratch;
  const std::filesystem::path path = scratch.root / "loans";
  const LoansFile file(scratch.root, BackendNode::loan_capacity);
  const Mapping kept = std::move(*backend.loan_memory);
  const size_t whole = kept.bytes().size();
  backend.host.sockets.clear();
  for (const size_t size : {size_t{0}, whole / 2, whole + 1, whole}) {
    replace_file(path, kept.bytes());
    resize_file(path, size);
    start_gate(0, true);
    file.map_new().bytes().back() = 7;
    file.inherit(*backend.machine);
    EXPECT_EQ(reply(call, abort_flags).has_value(), size == whole) << size;
    EXPECT_EQ(read_file(path, whole).value().back(), 7);
  }
}

TEST_F(Restart, AResetPastWhatThePhoneWasSentIsReplacedByOneAtItsPosition) {
  const uint32_t position = call.server_seq;
  call.server_seq += 1000;  // Lost on the way to the gate.
  backend.host.sockets.clear();
  EXPECT_FALSE(reply(call, abort_flags));
  EXPECT_EQ(resets_within(200ms), std::vector{position});
}

TEST_F(Restart, ADeadlinesResetThatNeverReachesTheGateIsSentAgain) {
  set_state(0, BackendState::draining);
  EXPECT_EQ(resets_within(20s), std::vector{call.server_seq});
}

TEST_F(Restart, APhoneThatHasHadItsResetGetsNoOther) {
  backend.host.sockets.clear();
  EXPECT_TRUE(reply(call, abort_flags));
  EXPECT_TRUE(resets_within(200s).empty());
}

TEST_F(Restart, APhoneThatHasAllItsBytesAndTheFinIsNotReset) {
  backend.host.facts.sent_fin = true;
  start_gate(0);
  answer_probe();
  backend.host.sockets.clear();
  EXPECT_TRUE(resets_within(200s).empty());
}

TEST_F(Restart, AHandshakeThatWasTakenForOpenIsNotReset) {
  backend.host.handshakes = std::exchange(backend.host.sockets, {});
  EXPECT_TRUE(resets_within(200s).empty());
}

TEST_F(Restart, AHalfClosedPhoneThatLacksTheServersFinIsReset) {
  EXPECT_EQ(send(0, call.from_phone(tcp::fin | tcp::ack)), 0);
  EXPECT_TRUE(reply(call, tcp::fin | tcp::ack));
  backend.host.sockets.clear();
  EXPECT_EQ(resets_within(70s), std::vector{call.server_seq + 1});
}

TEST_F(Restart, AnAbortBeforeTheProbeLeavesWhateverBecameOfTheState) {
  for (const bool with_state : {true, false}) {
    start_gate(0, with_state);
    EXPECT_FALSE(reply(call, tcp::rst));
    Call refusal = call;
    refusal.server_seq = 0;
    EXPECT_FALSE(reply(refusal, abort_flags));
    EXPECT_TRUE(reply(call, abort_flags));
  }
  Call stranger(2);
  EXPECT_FALSE(reply(stranger, abort_flags));
}

TEST_F(Restart, APhoneThatLacksWhatWasSentInTheOutageIsHeardAndCanBeReset) {
  Call behind = call;
  call.server_seq += backend.host.facts.unacknowledged = 200'000;
  start_gate(0);
  answer_probe();
  backend.host.sockets.clear();
  EXPECT_TRUE(reply(call, abort_flags));
  run_for(200ms);
  EXPECT_EQ(send(0, behind.from_phone()), 0);  // Its challenge to a RST that is ahead of it.
  EXPECT_TRUE(reply(behind, tcp::rst));
}

TEST_F(Restart, OnlyASocketThatItsServerHasClosedIsPromptedToTryAgain) {
  backend.host.facts.unacknowledged = 500;
  for (const uint8_t backoffs : {0, 5}) {
    backend.host.facts.orphan_backoffs = backoffs;
    start_gate(0);
    answer_probe();
    run_for(200ms);
    const Segment first_unacknowledged = to_phone(test_service, call.flow, call.server_seq - 500, tcp::ack);
    EXPECT_EQ(backend.delivered, std::vector(backoffs, build_unreachable(first_unacknowledged)));
  }
}

TEST_F(Restart, APhoneWhoseWindowWasClosedIsAskedForItAgain) {
  backend.host.facts.awaits_window = true;
  start_gate(0);
  run_for(1s);
  EXPECT_EQ(parsed(reply(call).value()).seq, call.server_seq - 1);
  EXPECT_EQ(send(0, call.from_phone()), 0);
}

TEST_F(Restart, APhoneIsHeardThoughAWindowProbeOrKeepaliveWasTakenForTheAnswer) {
  for (const bool with_state : {true, false}) {
    talk();
    start_gate(0, with_state);
    run_for(1s);
    Call keepalive = call;
    --keepalive.server_seq;
    reply(keepalive);
    EXPECT_EQ(send(0, call.from_phone()), 0);
    Call stranger = call;
    stranger.server_seq += 100'000;
    EXPECT_EQ(send(0, stranger.from_phone()), std::nullopt);
  }
}

TEST_F(Restart, NothingIsSentForAnAddressFamilyThatTheServiceNoLongerHas) {
  dial(Call(2));
  config.service.ipv4 = {};
  backend.host.sockets.clear();
  start_gate(0, true);
  run_for(5s);
  EXPECT_EQ(backend.machine->take_for_phones().size(), 0);
  EXPECT_EQ(load(0).claims, 0);
}

TEST_F(Restart, APacketThatComesBeforeTheProbeIsHeldUntilItsAnswer) {
  start_gate(0, true);
  run_for(1s);
  EXPECT_EQ(send(0, call.from_phone()), std::nullopt);
  run_for(20ms);
  EXPECT_FALSE(reply(call));
  backend.delivered.clear();
  run_for(100ms);
  ASSERT_EQ(backend.delivered.size(), 1);
  EXPECT_EQ(parsed(backend.delivered[0]).seq, call.phone_seq);
}

TEST_F(Restart, AnUnansweredProbeIsRepeatedWhileAnotherPhoneKeepsAsking) {
  const Call silent = connect(Call(2));
  start_gate(0, true);
  run_for(100ms);
  backend.delivered.clear();
  for (int tries = 0; tries < 10; ++tries) {
    send(0, call.from_phone());
    run_for(100ms);
  }
  EXPECT_TRUE(std::ranges::any_of(backend.delivered,
                                  [&](const Bytes& probe) { return parsed(probe).inbound_flow() == silent.flow; }));
}

TEST_F(Restart, AnUploadResumesFromAWindowThatOnlyTheLostLoanKnew) {
  Segment resent = call.from_phone();
  resent.seq -= 2'000'000;
  EXPECT_EQ(send(0, resent), std::nullopt);
  start_gate(0, true);
  answer_probe();
  EXPECT_EQ(send(0, resent), 0);
  --resent.ack;
  EXPECT_EQ(send(0, resent), std::nullopt);
}

TEST_F(Restart, NoTimestampGoesBackWhenTheGateDiesBetweenTwoSwitches) {
  switch_stamps(false);
  run_for(1s);
  call.clock += 100'000;
  talk();
  const uint32_t seen = call.echo;
  start_gate(0, true);
  switch_stamps(true);
  answer_probe();
  ASSERT_TRUE(reply(call));
  EXPECT_FALSE(after(seen, call.echo));
}

}  // namespace
}  // namespace hover::testing
