#include <gtest/gtest.h>

#include <deque>

#include "lab/traffic/conversation.hpp"
#include "lab/traffic/outlook.hpp"
#include "lab/traffic/pace.hpp"

namespace hover::lab {
namespace {

uint32_t address_of_backend(int index) { return address_of({NodeKind::backend, index}); }

// A client that has sent three messages, and the answer that a backend would give to each.
class Chat : public testing::Test {
 protected:
  Chat() {
    for (Micros due = 0; due < 3; ++due) client.say(due, messages.emplace_back());
  }

  std::string answer(size_t number, int backend = 7) {
    std::string bytes;
    Echo().hear(messages.at(number), signature_of(backend, address_of_backend(backend)), bytes);
    return bytes;
  }

  std::optional<Ending> hear(std::string_view bytes) {
    return client.hear(bytes, [&](Micros due) { answered.push_back(due); });
  }

  Conversation client{1, {40, 400}};
  std::vector<std::string> messages;
  std::vector<Micros> answered;
};

TEST_F(Chat, AnswersMayArriveInAnyPieces) {
  Echo server;
  std::string answers;
  for (const char& byte : messages[0] + messages[1] + messages[2]) {
    server.hear({&byte, 1}, signature_of(7, address_of_backend(7)), answers);
  }
  for (size_t at = 0; at < answers.size(); at += 37) ASSERT_EQ(hear(answers.substr(at, 37)), std::nullopt);
  EXPECT_EQ(answered, (std::vector<Micros>{0, 1, 2}));
  EXPECT_EQ(client.backend(), address_of_backend(7));
}

TEST_F(Chat, AnotherServerIsNoticed) { EXPECT_EQ(hear(answer(0) + answer(1, 8)), Ending::other_server); }

TEST_F(Chat, ALostAnswerIsNoticed) { EXPECT_EQ(hear(answer(0) + answer(2)), Ending::wrong_bytes); }

TEST_F(Chat, ARepeatedAnswerIsNoticed) { EXPECT_EQ(hear(answer(0) + answer(0)), Ending::wrong_bytes); }

TEST_F(Chat, ALostByteIsNoticed) { EXPECT_EQ(hear(answer(0).erase(45, 1)), Ending::wrong_bytes); }

TEST_F(Chat, BytesThatNobodyAskedForAreNoticed) {
  EXPECT_EQ(hear(answer(0) + answer(1) + answer(2) + "x"), Ending::wrong_bytes);
}

TEST(Outlook, OnlyAClientWhoseBackendMayHaveLostItGivesUp) {
  const Outlook outlook({.fleet = {.drain_deadline_s = 30},
                         .events = {{.at_s = 10, .action = Action::kill, .targets = {{NodeKind::backend, 1}}},
                                    {.at_s = 10, .action = Action::kill, .targets = {{NodeKind::gate, 2}}},
                                    {.at_s = 10, .action = Action::drain, .targets = {{NodeKind::backend, 3}}}}});
  EXPECT_TRUE(outlook.may_have_lost(address_of_backend(1), 0, 20 * one_second));
  EXPECT_TRUE(outlook.may_have_lost(0, 0, 20 * one_second));
  EXPECT_FALSE(outlook.may_have_lost(address_of_backend(1), 30 * one_second, 50 * one_second));
  EXPECT_FALSE(outlook.may_have_lost(address_of_backend(2), 0, 50 * one_second));
  EXPECT_FALSE(outlook.may_have_lost(address_of_backend(3), 0, 39 * one_second));
  EXPECT_TRUE(outlook.may_have_lost(address_of_backend(3), 0, 41 * one_second));
}

TEST(Pace, PacketsReachTheTargetWhateverAMessageCosts) {
  constexpr double target_rate = 10'000;
  constexpr double keepalives_per_second = 2000;
  for (const double packets_per_message : {1.0, 2.0, 3.0}) {
    Pace pace(target_rate, {40, 400}, 0, 0);
    double sent = 0;
    for (Micros now = one_second / 10; now <= 30 * one_second; now += one_second / 10) {
      sent += (keepalives_per_second + pace.messages_per_s() * packets_per_message) / 10;
      pace.adjust(now, static_cast<int64_t>(sent));
    }
    EXPECT_NEAR(sent / 30, target_rate, target_rate * 0.03) << packets_per_message;
  }
}

// One machine in 44 answers `capacity` of its share of a round's questions a second, and the rest queue there.
std::pair<double, double> length_and_worst_wait_of_check(double capacity) {
  constexpr double tick_s = 0.1;
  constexpr double answers_per_round = 70'000;
  CheckPace pace(13);
  std::deque<double> waits(5);  // On their way back to the clients.
  double queue = 0;
  double worst_wait_s = 0;
  double length_s = 0;
  for (double asked = 0; asked < 1; length_s += tick_s) {
    const double part = tick_s / pace.round_s();
    asked += part;
    queue = std::max(queue + part - capacity * tick_s, 0.0);
    worst_wait_s = std::max(worst_wait_s, waits.emplace_back(queue / capacity));
    const auto answers = static_cast<int64_t>(part * answers_per_round);
    pace.adjust(answers, micros(waits.front()) > CheckPace::late ? answers / 44 : 0);
    waits.pop_front();
  }
  return {length_s, worst_wait_s};
}

TEST(CheckPace, IsQuickWhereEveryMachineKeepsUp) { EXPECT_LT(length_and_worst_wait_of_check(1).first, 16); }

TEST(CheckPace, KeepsTheQueueShortOnOneSlowMachine) {
  const auto [length_s, worst_wait_s] = length_and_worst_wait_of_check(1.0 / 45);
  EXPECT_LT(worst_wait_s, 1.5);
  EXPECT_LT(length_s, 70);
}

}  // namespace
}  // namespace hover::lab
