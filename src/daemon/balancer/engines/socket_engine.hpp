#pragma once

#include <list>
#include <thread>

#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/engines/backlog.hpp"
#include "daemon/balancer/engines/referral_queue.hpp"
#include "daemon/balancer/engines/reply_sender.hpp"
#include "daemon/balancer/engines/screening.hpp"
#include "daemon/balancer/host/plain_ip.hpp"
#include "daemon/balancer/vital_sign.hpp"
#include "daemon/queue_age.hpp"
#include "os/sockets/spread_sender.hpp"

namespace hover {

// Threads that read the data port and, for plain IP, a TUN queue each, decide each packet and send it on. They share
// nothing that they write but the referral queue. Making the engine starts them.
class SocketEngine {
 public:
  // `plain` has a queue for each thread, or is null. The first thread also takes what XDP leaves in `displaced`.
  SocketEngine(Ipv4 address, const std::vector<Ipv4>& routers, unsigned threads, ServiceDevice* plain,
               const TableView& view, ReferralQueue& referrals, const Screening& screening,
               DisplacedFrames* displaced = nullptr);

  [[nodiscard]] PacketCounts counts();

  // When the thread that has stood still for longest was last at work, by monotonic_ns().
  [[nodiscard]] uint64_t last_at_work_ns();

 private:
  class Worker {
   public:
    Worker(Ipv4 address, const std::vector<Ipv4>& routers, ServiceDevice* device, size_t index, const TableView& view,
           ReferralQueue& queue, const Screening& screening, DisplacedFrames* displaced);

    [[nodiscard]] PacketCounts counts();
    [[nodiscard]] uint64_t last_at_work_ns() { return sign_.last_at_work_ns(); }

   private:
    void run(const std::stop_token& stop);
    size_t take_datagrams();
    size_t take_plain_packets();
    void take_displaced_frames();
    void take_displaced(std::span<uint8_t> ip, const Screen& screen);
    void take_datagram(Ipv4 source, uint8_t tos, std::span<uint8_t> datagram, const Screen& screen);
    void observe(const Verdict& verdict, ByteView packet);
    void act(Verdict verdict, const Arrival& arrival, std::span<uint8_t> datagram, const Backlog& backlog);
    void send(const Verdict& verdict, FlowHash hash, std::span<uint8_t> packet);
    void end_batch();

    TableView view_;
    ReferralQueue& queue_;
    const Screening& screening_;
    DisplacedFrames* displaced_;
    uint64_t displaced_lost_ = 0;
    uint32_t observed_ = 0;
    ServiceDevice* device_;
    const TunQueue* plain_;
    PacketBuffers plain_packets_;
    UdpSocket listener_;
    ReceiveBatch in_;
    SpreadSender out_;
    std::vector<Bytes> pieces_;  // Of split packets and displaced frames, until `out_` has sent them.
    ReplySender replies_;
    Backlog backlog_;
    Backlog plain_backlog_;
    QueueAge age_;
    QueueAge plain_age_;
    PauseWatch pauses_;
    bool are_bounces_stale_ = false;  // In this batch.
    std::vector<Referral> referrals_;
    PacketCounts counts_;
    std::mutex published_mutex_;
    PacketCounts published_;
    VitalSign sign_;
    std::jthread thread_;
  };

  std::list<Worker> workers_;
};

}  // namespace hover
