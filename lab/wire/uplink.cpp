#include "lab/wire/uplink.hpp"

#include "bpf/frame.hpp"

namespace hover::lab {

Uplink::Uplink(const Plan& plan, uint32_t router) : plan_(plan), router_(router), sockets_(Ipv4{router}, data_port) {}

void Uplink::add(uint32_t balancer, uint64_t flow_bits, ByteView bytes) {
  // The kernel fragments what is too large.
  if (plan_.is_local(host_at(balancer).value()) || outer_size + bytes.size() > lab_mtu) {
    return sockets_.add(Ipv4{balancer}, flow_bits, bytes);
  }
  std::array<uint8_t, outer_size> outer{};
  write_outer_headers(outer.data(), Ipv4{router_}, Ipv4{balancer}, FlowHash{flow_bits}, bytes.size());
  tunnel_.add(outer, bytes);
}

void Uplink::flush() {
  sockets_.flush();  // Only a cut or a crash makes the kernel refuse one. The devices count what overflows.
  tunnel_.flush();
}

}  // namespace hover::lab
