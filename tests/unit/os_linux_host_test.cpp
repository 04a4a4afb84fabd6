// What a gate relies on in the real kernel, in a namespace of its own. tools/on_debian_kernel.sh runs it on Linux 6.1.
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <thread>

#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"
#include "os/capabilities.hpp"
#include "os/linux_host.hpp"
#include "os/routing.hpp"
#include "os/socket.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

const Service service{*parse_address("192.0.2.1"), *parse_address("2001:db8::1"), {443}};

Fd listen_on_both_families() {
  Fd listener(checked(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0), "open a socket"));
  const sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_port = htons(443)};
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
  checked(listen(listener.get(), 8), "listen");
  return listener;
}

std::vector<Packet> segments_from(const TunQueue& tun) {
  std::vector<Packet> segments;
  Bytes buffer(2000);
  for (ByteView bytes; !(bytes = tun.read(buffer)).empty();) {
    Packet packet;
    if (parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none) segments.push_back(packet);
  }
  return segments;
}

// A listener behind a TUN device, in a new namespace for the calling thread.
struct Server {
  explicit Server(const Address& phone) : flow{phone, 40'000, 443} {
    DeviceRouting("lo").bring_up(65'536, 1000);
    DeviceRouting routing("gate");
    routing.bring_up(1400, 100);
    routing.add_address(service.address_for(flow));
    routing.capture_to(phone);
  }

  // The phone's SYN had the sequence number 7.
  Fd finish_handshake(const Packet& syn_ack) {
    Segment ack = from_phone(service, flow, 8, tcp::ack);
    ack.ack = syn_ack.end_seq();
    ack.window = 1000;
    host.receive(build_segment(ack));
    return Fd(accept(listener.get(), nullptr, nullptr));
  }

  int isolated = checked(unshare(CLONE_NEWNET), "make a network namespace");
  Flow flow;
  TunQueue tun{"gate", TunQueue::Lifetime::process};
  Fd listener = listen_on_both_families();
  LinuxHost host{service, tun};
};

struct KernelHost : ::testing::Test {
  void SetUp() override {
    if (!has_capability(CAP_SYS_ADMIN)) GTEST_SKIP() << "a network namespace takes CAP_SYS_ADMIN";
  }

  static void for_each_family(auto check) {
    for (const char* phone : {"198.51.100.7", "2001:db8:1::7"}) {
      std::thread([&] {
        Server server(*parse_address(phone));
        check(server, server.flow, server.host);
      }).join();
    }
  }
};

TEST_F(KernelHost, ASynThatEndsAMadeUpTimeWaitIsAnsweredWithTheNumberThatTheGateChoseUnlessLinuxIsOld) {
  for_each_family([](Server& server, const Flow& flow, Host& host) {
    constexpr uint32_t chosen = 1000;  // So the old connection's numbers wrap.
    host.leave_time_wait(flow, chosen - 65'537, 6);
    ASSERT_EQ(host.socket_state(flow), SocketState::time_wait);
    host.receive(build_from_phone(service, flow, 7, tcp::syn));
    const std::vector<Packet> sent = segments_from(server.tun);
    ASSERT_EQ(sent.size(), 2);
    EXPECT_EQ(std::tuple(sent[0].flags, sent[0].seq, sent[0].ack), std::tuple(tcp::ack, chosen - 65'537, 6));
    EXPECT_EQ(std::tuple(sent[1].flags, sent[1].ack), std::tuple(tcp::syn | tcp::ack, 8));
    EXPECT_EQ(sent[1].seq == chosen, host.numbers_follow_time_wait());
    EXPECT_FALSE(Fd(accept(server.listener.get(), nullptr, nullptr))) << "the server sees nothing of the old one";

    const Fd accepted = server.finish_handshake(sent[1]);
    EXPECT_TRUE(accepted);
    EXPECT_EQ(host.socket_state(flow), SocketState::open);
  });
}

TEST_F(KernelHost, IcmpErrorsTakeBackTheBackoffsOfASocketThatItsServerHasClosed) {
  for_each_family([](Server& server, const Flow& flow, Host& host) {
    host.receive(build_from_phone(service, flow, 7, tcp::syn));
    const Packet syn_ack = segments_from(server.tun).at(0);
    ASSERT_EQ(write(server.finish_handshake(syn_ack).get(), "tail", 4), 4);

    SocketFacts facts;
    while ((facts = host.socket_facts(flow)).state == SocketState::open && facts.orphan_backoffs < 3) {
      wait_readable({}, 10ms);
    }
    ASSERT_EQ(facts.state, SocketState::open);
    EXPECT_TRUE(facts.sent_fin);
    EXPECT_EQ(facts.unacknowledged, 5);

    const Bytes prompt = build_unreachable(to_phone(service, flow, syn_ack.end_seq(), tcp::ack));
    for (int i = 0; i < facts.orphan_backoffs; ++i) host.receive(prompt);
    const SocketFacts prompted = host.socket_facts(flow);
    EXPECT_EQ(prompted.state, SocketState::open);
    EXPECT_LT(prompted.orphan_backoffs, facts.orphan_backoffs);
  });
}

}  // namespace
}  // namespace hover
