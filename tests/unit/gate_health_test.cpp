// Health means that a client would be served, on that port and family. Time is in looks, of 100 ms each.
#include "fleet/set/in_force.hpp"
#include "gate/health/health.hpp"

#include <poll.h>
#include <sys/epoll.h>

#include <thread>

#include "daemon/gate/host/linux_host.hpp"
#include "lab/fleet/child.hpp"
#include "os/net/tcp_sockets.hpp"
#include "support/prompt_host.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Door ipv4_door{5222, false}, ipv6_door{5222, true};

std::vector<Ailment> both(Ill ill) { return {{ipv4_door, ill}, {ipv6_door, ill}}; }

// Shows what its test sets, for each family.
struct ScriptedHost : PromptHost {
  uint64_t clock_ms() override { return 0; }
  SocketView socket(const Address& /*service*/, const Flow& /*flow*/) override { return {}; }
  std::vector<Notice> take_notices() override { return {}; }
  bool destroy_socket(const Address& /*service*/, const Flow& /*flow*/) override { return false; }
  void send_to_client(const Address& /*service*/, const Flow& /*flow*/, const BareSegment& /*segment*/) override {}

  QueueView queue(const Address& service, const Flow& /*flow*/) override { return service.is_ipv4() ? ipv4 : ipv6; }
  void knock(const Address& /*service*/, uint16_t /*port*/) override { ++knocks; }
  void probe(const Address& service, const Flow& /*flow*/, uint32_t index) override {
    probes += service.is_ipv4() ? 1 : 0;
    answers.at(index) = service.is_ipv4() ? ipv4_answer : ProbeAnswer::answered;
  }
  ProbeAnswer take_probe_answer(uint32_t index) override { return std::exchange(answers.at(index), ProbeAnswer::none); }

  QueueView ipv4{Listener::ready};
  QueueView ipv6{Listener::ready};
  ProbeAnswer ipv4_answer = ProbeAnswer::answered;
  std::array<ProbeAnswer, max_probes> answers{};
  int knocks = 0;
  int probes = 0;
};

std::vector<PoolDoor> doors_at(const Service& service) {
  return doors_of(*in_force(nullptr, {.service = service}).services, default_name);
}

struct Examining : ::testing::Test {
  Examining() { look(1); }

  void look(int times, bool may_knock = true) {
    for (int i = 0; i < times; ++i) examiner.examine(doors_at(service), may_knock);
  }
  // Until the ailments change. At most 100.
  int looks_until_news() {
    const std::vector<Ailment> before = examiner.ailments();
    int looks = 0;
    for (; looks < 100 && examiner.ailments() == before; ++looks) look(1);
    return looks;
  }

  Service service = test_service;
  ScriptedHost host;
  Health examiner{host};
};

TEST_F(Examining, AServerThatIsWellSeesNothingAndCostsTwoProbesASecond) {
  look(99);
  EXPECT_THAT(examiner.ailments(), IsEmpty());
  EXPECT_EQ(std::pair(host.knocks, host.probes), std::pair(0, 20));
}

TEST_F(Examining, EachFaultIsFoundInTimeAtItsOwnDoorAndSoIsItsEnd) {
  struct Row {
    Ill ill;
    QueueView queue;
    ProbeAnswer answer;
    int looks;
  };
  for (const auto& [ill, queue, answer, looks] :
       std::vector<Row>{{Ill::no_listener, {Listener::none}, ProbeAnswer::none, 1},
                        {Ill::not_accepting,
                         {.listener = Listener::ready, .unattended = true, .oldest = 7},
                         ProbeAnswer::answered,
                         11},
                        {Ill::not_accepting, {.listener = Listener::full, .oldest = 7}, ProbeAnswer::none, 11},
                        {Ill::blocked, {Listener::ready}, ProbeAnswer::none, 10},
                        {Ill::diverted, {Listener::ready}, ProbeAnswer::diverted, 6}}) {
    SCOPED_TRACE(to_string(ill));
    host.ipv4 = queue;
    host.ipv4_answer = answer;
    EXPECT_LE(looks_until_news(), looks);
    EXPECT_THAT(examiner.ailments(), ElementsAre(Ailment{ipv4_door, ill}));
    EXPECT_TRUE(examiner.serves_any());
    EXPECT_EQ(looks_until_news(), 100);

    host.ipv4 = {Listener::ready};
    host.ipv4_answer = ProbeAnswer::answered;
    EXPECT_LE(looks_until_news(), 6);
    EXPECT_THAT(examiner.ailments(), IsEmpty());
  }
}

TEST_F(Examining, OneLostProbeBlamesNobody) {
  host.ipv4_answer = ProbeAnswer::none;
  look(5);
  host.ipv4_answer = ProbeAnswer::answered;
  EXPECT_EQ(looks_until_news(), 100);
}

TEST_F(Examining, ABusyServerWhoseQueueMovesIsWell) {
  for (uint32_t oldest = 1; oldest < 20; ++oldest) {
    host.ipv4 = {.listener = Listener::full, .unattended = true, .oldest = oldest};
    look(9);
    EXPECT_THAT(examiner.ailments(), IsEmpty());
  }
  EXPECT_EQ(host.knocks, 0);
}

TEST_F(Examining, AServerThatAcceptsOneNowAndThenStaysOut) {
  host.ipv4 = {.listener = Listener::ready, .unattended = true, .oldest = 1};
  looks_until_news();
  for (int step = 1; step < 100; ++step) {
    host.ipv4.oldest = 1 + step / 15;
    look(1);
    ASSERT_THAT(examiner.ailments(), ElementsAre(Ailment{ipv4_door, Ill::not_accepting})) << step;
  }
}

TEST_F(Examining, ItKnocksOnlyWhereNoThreadWaitsAndNoClientComes) {
  host.ipv4.unattended = true;
  for (int i = 0; i < 30; ++i, look(1)) examiner.take({.flow = Call(0).flow, .kind = Notice::Kind::opened}, true);
  look(30, false);
  EXPECT_EQ(host.knocks, 0);
  for (int i = 0; i < 30; ++i, look(1)) examiner.take({.flow = Call(1).flow, .kind = Notice::Kind::opened}, true);
  EXPECT_EQ(host.knocks, 5);
}

TEST_F(Examining, AFaultOfTheWholeHostHidesOnlyThoseThatItCauses) {
  host.ipv4_answer = ProbeAnswer::none;
  look(20);
  examiner.set_general(Ill::not_wired, Ill::not_wired);
  EXPECT_EQ(examiner.ailments(), both(Ill::not_wired));
  EXPECT_FALSE(examiner.serves_any());
  host.ipv6.listener = Listener::none;
  look(1);
  EXPECT_THAT(examiner.ailments(),
              ElementsAre(Ailment{ipv4_door, Ill::not_wired}, Ailment{ipv6_door, Ill::no_listener}));
  EXPECT_TRUE(examiner.listens());
}

TEST_F(Examining, ANewPortDoesNotClearWhatIsKnownOfAnother) {
  host.ipv4_answer = ProbeAnswer::none;
  look(20);
  service.ports[1] = 443;
  look(1);
  EXPECT_THAT(examiner.ailments(), ElementsAre(Ailment{ipv4_door, Ill::blocked}));
}

TEST_F(Examining, ANewDoorIsNotGivenTheAnswerOfTheOneWhosePlaceItTakes) {
  for (int phase = 0; phase < 5; ++phase) {
    host.ipv4_answer = ProbeAnswer::answered;
    service.ports[0] = 5222;
    look(10 + phase);
    host.ipv4_answer = ProbeAnswer::none;
    service.ports[0] = 443;
    for (look(1); examiner.ailments().empty(); look(1)) ASSERT_TRUE(examiner.findings({}).is_on_trial) << phase;
  }
}

TEST_F(Examining, ADoorWhosePlaceChangesAtEveryLookKeepsItsAnswers) {
  service.ports[1] = 443;
  for (int i = 0; i < 20; ++i) {
    std::swap(service.ports[0], service.ports[1]);
    look(1);
    ASSERT_THAT(examiner.ailments(), IsEmpty()) << i;
  }
}

TEST_F(Examining, AServerThatFrozeDuringADrainIsOnTrialUntilThatIsFound) {
  for (int phase = 0; phase < 12; ++phase) {
    host.ipv4 = {Listener::ready};
    look(20);
    host.ipv4.unattended = true;
    look(10 + phase, false);
    const int knocks = host.knocks;
    int looks = 0;
    for (; examiner.ailments().empty() && looks < 100; ++looks, look(1)) {
      ASSERT_TRUE(examiner.findings({}).is_on_trial) << phase;
      if (host.knocks != knocks) host.ipv4.oldest = 7;
    }
    EXPECT_LE(looks, 14) << phase;
  }
}

// ---- With the real kernel ----

struct ExaminingTheKernel : ::testing::Test {
  std::vector<Ailment> ailments_after(int looks, bool may_knock = false) {
    for (int i = 0; i < looks; ++i) {
      examiner.examine(doors_at(test_service), may_knock);
      KernelBench::settle();
    }
    return examiner.ailments();
  }
  [[nodiscard]] QueueView queue() { return host.queue(test_service.ipv4, {test_service.ipv4, 0, 5222}); }

  KernelBench bench;
  LinuxHost host{bench.programs, bench.host_setup()};
  Health examiner{host};
};

TEST_F(ExaminingTheKernel, ProbesLeaveNothingOnTheWireOrInTheServersQueue) {
  EXPECT_THAT(ailments_after(30), IsEmpty());
  EXPECT_THAT(bench.take_sent(), IsEmpty());
  EXPECT_THAT(bench.take_notices(), IsEmpty());
  EXPECT_THAT(TcpSockets().list(test_service).all(), IsEmpty());
}

TEST_F(ExaminingTheKernel, ASynProxyBlocksNoDoor) {
  lab::run_tool({"nft", "-f", "-"}, R"(table inet wall {
    chain raw { type filter hook prerouting priority raw; tcp dport 5222 tcp flags syn notrack; }
    chain in { type filter hook input priority 0; iif != lo ct state untracked tcp dport 5222 synproxy mss 1400; }
  })");
  EXPECT_THAT(ailments_after(10), IsEmpty());
}

TEST_F(ExaminingTheKernel, AFirewallOrALostRouteBlocksADoor) {
  lab::run_tool({"nft", "table ip wall { chain in { type filter hook input priority 0; tcp dport 5222 drop; }; }"});
  EXPECT_THAT(ailments_after(10), ElementsAre(Ailment{ipv4_door, Ill::blocked}));
  lab::run_tool({"nft", "delete table ip wall"});
  lab::run_tool({"ip", "-6", "route", "del", to_string(probe_flow(false, 0).client)});
  EXPECT_THAT(ailments_after(10), ElementsAre(Ailment{ipv6_door, Ill::blocked}));
}

TEST_F(ExaminingTheKernel, AFirewallThatLetsAHandshakeBeginButNotEndBlocksADoor) {
  lab::run_tool({"nft",
                 "table ip wall { chain in { type filter hook input priority 0; "
                 "tcp dport 5222 tcp flags & ack == ack drop; }; }"});
  EXPECT_THAT(ailments_after(10), ElementsAre(Ailment{ipv4_door, Ill::blocked}));
  lab::run_tool({"nft", "delete table ip wall"});
  EXPECT_THAT(ailments_after(25), IsEmpty());
}

TEST_F(ExaminingTheKernel, AServerThatNeverAcceptsIsFoundWithOneKnockAtEachDoorAtMost) {
  EXPECT_EQ(ailments_after(15, true), both(Ill::not_accepting));
  EXPECT_THAT(bench.accept_all(), ::testing::AnyOf(1, 2));
  EXPECT_THAT(ailments_after(15), IsEmpty());
}

TEST_F(ExaminingTheKernel, AThreadThatSleepsOnTheListenerIsSeenHoweverItWaits) {
  const Fd epoll(epoll_create1(0));
  epoll_event event{.events = EPOLLIN};
  checked(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, bench.listener_fd(), &event), "watch the listener");
  pollfd watched{bench.listener_fd(), POLLIN, 0};
  for (const bool by_epoll : {true, false}) {
    EXPECT_TRUE(queue().unattended);
    std::thread server([&] { by_epoll ? epoll_wait(epoll.get(), &event, 1, 30'000) : poll(&watched, 1, 30'000); });
    for (int wait = 0; wait < 10'000 && queue().unattended; ++wait) std::this_thread::sleep_for(1ms);
    EXPECT_FALSE(queue().unattended);
    host.knock(test_service.ipv4, 5222);
    server.join();
    EXPECT_NE(queue().oldest, 0);
    EXPECT_EQ(bench.accept_all(), 1);
    EXPECT_EQ(queue().oldest, 0);
  }
}

}  // namespace
}  // namespace hover::testing
