#include "lab/wire/capture.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <pcap/pcap.h>

#include <atomic>
#include <memory>

#include "lab/fleet/steady_time.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr int snap_length = 0xffff;
constexpr unsigned block_size = 128U << 10U;
constexpr unsigned block_count = 512;
constexpr size_t ring_size = size_t{block_size} * block_count;
constexpr unsigned block_timeout_ms = 10;

void attach_filter(int socket, const std::string& expression, unsigned ignored_device) {
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> compiler(pcap_open_dead(DLT_IPV4, snap_length), pcap_close);
  bpf_program program{};
  if (pcap_compile(compiler.get(), &program, expression.c_str(), 1, PCAP_NETMASK_UNKNOWN) != 0) {
    throw Error("cannot compile the filter '{}': {}", expression, pcap_geterr(compiler.get()));
  }
  const std::unique_ptr<bpf_program, decltype(&pcap_freecode)> owner(&program, pcap_freecode);
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX)),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ignored_device, 0, 1),
                                 BPF_STMT(BPF_RET | BPF_K, 0)};
  std::copy_n(reinterpret_cast<const sock_filter*>(program.bf_insns), program.bf_len, std::back_inserter(steps));
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{static_cast<uint16_t>(steps.size()), steps.data()});
}

// libpcap's own capture listens to every protocol, which makes the kernel clone each packet that leaves as well.
Fd open_ring(const std::string& expression, unsigned ignored_device) {
  Fd ring(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket"));
  attach_filter(ring.get(), expression, ignored_device);
  set_option(ring.get(), SOL_PACKET, PACKET_VERSION, int{TPACKET_V3});
  set_option(ring.get(), SOL_PACKET, PACKET_RX_RING,
             tpacket_req3{.tp_block_size = block_size,
                          .tp_block_nr = block_count,
                          .tp_frame_size = block_size,
                          .tp_frame_nr = block_count,
                          .tp_retire_blk_tov = block_timeout_ms});
  return ring;
}

}  // namespace

Capture::Capture(const std::string& expression, unsigned ignored_device)
    : socket_(open_ring(expression, ignored_device)), ring_(socket_.get(), ring_size) {
  const sockaddr_ll all_devices{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
  checked(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&all_devices), sizeof all_devices), "start a capture");
}

bool Capture::read(Duration timeout, const std::function<void(const SocketEntry&)>& visit) {
  uint8_t* block = ring_.bytes().data() + next_block_ * block_size;
  tpacket_hdr_v1& header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
  const std::atomic_ref status(header.block_status);
  if ((status & TP_STATUS_USER) == 0) wait_readable({socket_.get()}, timeout);
  if ((status & TP_STATUS_USER) == 0) return false;

  // The kernel stamps packets by the wall clock, which serves only to tell how long they have waited in the ring.
  const Instant epoch = steady_now() - std::chrono::system_clock::now().time_since_epoch();
  const uint8_t* frame = block + header.offset_to_first_pkt;
  for (unsigned i = 0; i < header.num_pkts; ++i) {
    const auto& packet = *reinterpret_cast<const tpacket3_hdr*>(frame);
    visit({.at = epoch + std::chrono::seconds(packet.tp_sec) + std::chrono::nanoseconds(packet.tp_nsec),
           .bytes = {frame + packet.tp_net, packet.tp_snaplen}});
    frame += packet.tp_next_offset;
  }
  status = TP_STATUS_KERNEL;
  next_block_ = (next_block_ + 1) % block_count;
  return true;
}

uint64_t Capture::take_missed() const {
  tpacket_stats_v3 stats{};
  socklen_t size = sizeof stats;
  checked(getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &stats, &size), "read the capture's counters");
  return stats.tp_drops;
}

}  // namespace hover::lab
