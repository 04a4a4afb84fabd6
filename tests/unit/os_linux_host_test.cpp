// What a gate relies on in the real kernel, in a namespace of its own. tools/on_debian_kernel.sh runs it on Linux 6.1.
#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"
#include "os/capabilities.hpp"
#include "os/linux_host.hpp"
#include "os/routing.hpp"
#include "os/socket.hpp"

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

void choose_a_sequence_number(const Address& phone) {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const Flow flow{phone, 40'000, 443};
  DeviceRouting("lo").bring_up(65'536, 1000);
  const TunQueue tun("gate", TunQueue::Lifetime::process);
  DeviceRouting routing("gate");
  routing.bring_up(1400, 100);
  routing.add_address(service.address_for(flow));
  routing.capture_to(phone);
  const Fd listener = listen_on_both_families();
  LinuxHost host(service, tun);

  constexpr uint32_t chosen = 1000;  // So the old connection's numbers wrap.
  host.leave_time_wait(flow, chosen - 65'537, 6);
  ASSERT_EQ(host.socket_state(flow), SocketState::time_wait);
  host.receive(build_from_phone(service, flow, 7, tcp::syn));
  const std::vector<Packet> sent = segments_from(tun);
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(std::tuple(sent[0].flags, sent[0].seq, sent[0].ack), std::tuple(tcp::ack, chosen - 65'537, 6));
  EXPECT_EQ(std::tuple(sent[1].flags, sent[1].ack), std::tuple(tcp::syn | tcp::ack, 8));
  EXPECT_EQ(sent[1].seq == chosen, host.numbers_follow_time_wait());
  EXPECT_FALSE(Fd(accept(listener.get(), nullptr, nullptr))) << "the server sees nothing of the old connection";

  Segment ack = from_phone(service, flow, 8, tcp::ack);
  ack.ack = sent[1].end_seq();
  host.receive(build_segment(ack));
  EXPECT_EQ(host.socket_state(flow), SocketState::open);
  EXPECT_TRUE(Fd(accept(listener.get(), nullptr, nullptr)));
}

TEST(KernelHost, ASynThatEndsAMadeUpTimeWaitIsAnsweredWithTheNumberThatTheGateChoseUnlessLinuxIsOld) {
  if (!has_capability(CAP_SYS_ADMIN)) GTEST_SKIP() << "a network namespace takes CAP_SYS_ADMIN";
  for (const char* phone : {"198.51.100.7", "2001:db8:1::7"})
    std::thread(choose_a_sequence_number, *parse_address(phone)).join();
}

}  // namespace
}  // namespace hover
