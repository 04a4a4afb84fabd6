// A client on lwIP's TCP. test_other_stacks.py describes the arguments.
extern "C" {  // Debian's lwipopts.h does not say so itself.
#include <lwip/opt.h>
}
#include <lwip/ip4.h>
#include <lwip/sockets.h>
#include <lwip/tcpip.h>
#include <unistd.h>

#include <array>
#include <span>
#include <string>
#include <thread>

namespace {

constexpr int link_fd = 0, listener_fd = 1;
constexpr uint16_t mtu = 1500;
using Buffer = std::array<char, mtu>;

err_t transmit(netif* /*device*/, pbuf* packet, const ip4_addr_t* /*next_hop*/) {
  Buffer bytes;
  return write(link_fd, bytes.data(), pbuf_copy_partial(packet, bytes.data(), mtu, 0)) > 0 ? ERR_OK : ERR_IF;
}

void receive(netif* device) {
  Buffer bytes;
  for (ssize_t size; (size = read(link_fd, bytes.data(), mtu)) > 0;) {
    pbuf* packet = pbuf_alloc(PBUF_RAW, size, PBUF_RAM);
    pbuf_take(packet, bytes.data(), size);
    if (device->input(packet, device) != ERR_OK) pbuf_free(packet);
  }
}

void bring_up(netif& device, const char* address) {
  ip4_addr_t own;
  ip4addr_aton(address, &own);
  const auto configure = [](netif* added) -> err_t {
    added->output = transmit;
    added->mtu = mtu;
    return ERR_OK;
  };
  LOCK_TCPIP_CORE();
  netif_add(&device, &own, IP4_ADDR_BROADCAST, IP4_ADDR_ANY4, nullptr, configure, tcpip_input);
  netif_set_default(&device);
  netif_set_link_up(&device);
  netif_set_up(&device);
  UNLOCK_TCPIP_CORE();
}

// The servers only ever answer, a line for a line, so one thread can serve both ways.
void relay(int caller, sockaddr_in service) {
  const int server = lwip_socket(AF_INET, SOCK_STREAM, 0);
  const auto pass_line = [](auto read_from, int from, auto write_to, int to) {
    Buffer bytes;
    for (ssize_t size; (size = read_from(from, bytes.data(), mtu)) > 0 && write_to(to, bytes.data(), size) == size;) {
      if (bytes[size - 1] == '\n') return true;
    }
    return false;
  };
  if (lwip_connect(server, reinterpret_cast<sockaddr*>(&service), sizeof service) == 0) {
    while (pass_line(read, caller, lwip_write, server) && pass_line(lwip_read, server, write, caller)) continue;
  }
  lwip_close(server);
  close(caller);
}

}  // namespace

int main(int count, char** words) {
  const std::span arguments(words, count);
  netif device{};
  tcpip_init(nullptr, nullptr);
  bring_up(device, arguments[1]);
  std::thread(receive, &device).detach();
  const sockaddr_in service{
      .sin_family = AF_INET, .sin_port = lwip_htons(std::stoi(arguments[3])), .sin_addr = {ipaddr_addr(arguments[2])}};
  for (int caller; (caller = accept(listener_fd, nullptr, nullptr)) >= 0;) std::thread(relay, caller, service).detach();
}
