// flood_link DEVICE MAC SERVICE RATE SECONDS: writes fake segments for port 1883 of SERVICE to one link, a tenth of
// them SYNs and the rest ACKs with random timestamps. behind_bird.py runs it inside its hosts.
#include <linux/if_packet.h>
#include <netinet/ether.h>

#include <random>
#include <thread>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "os/net/routing.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

int main(int count, char** words) {
  using namespace hover;
  if (count != 6) return 2;
  constexpr size_t batch = 32;
  std::mt19937 random(std::random_device{}());
  const auto draw = [&] { return static_cast<uint32_t>(random()); };
  std::vector<Bytes> packets(batch << 12);
  for (Bytes& packet : packets) {
    packet = build_segment({.source = *parse_address(fmt::format("198.18.{}.{}", draw() % 256, draw() % 256)),
                            .destination = *parse_address(words[3]),
                            .source_port = static_cast<uint16_t>(draw() | 1024),
                            .destination_port = 1883,
                            .seq = draw(),
                            .flags = draw() % 10 == 0 ? tcp::syn : tcp::ack,
                            .timestamp = {{draw(), draw()}}});
  }
  const Fd link(checked(socket(AF_PACKET, SOCK_DGRAM, 0), "open a packet socket"));
  sockaddr_ll to{AF_PACKET, htons(ETH_P_IP), static_cast<int>(device_index(words[1])), 0, 0, ETH_ALEN};
  std::copy_n(ether_aton(words[2])->ether_addr_octet, ETH_ALEN, to.sll_addr);

  const Duration gap = Duration(1s) * batch / std::stoi(words[4]);
  const Instant end = now() + std::chrono::seconds(std::stoi(words[5]));
  size_t next = 0;
  for (Instant due = now(); now() < end; due = std::max(due + gap, now() - 100us)) {
    while (now() < due) std::this_thread::yield();
    for (size_t i = 0; i < batch; ++i) {
      const Bytes& packet = packets[next++ % packets.size()];
      sendto(link.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
  }
}
