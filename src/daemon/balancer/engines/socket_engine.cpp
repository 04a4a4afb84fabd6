#include "daemon/balancer/engines/socket_engine.hpp"

#include "balancer/paths/departure.hpp"
#include "bpf/frame.hpp"
#include "os/sockets/socket.hpp"
#include "packet/balancer/ecn.hpp"
#include "packet/balancer/udp/unwanted.hpp"

namespace hover {
namespace {

// By then a packet's connection has gone on without it, and perhaps ended.
constexpr Duration longest_wait = 2s;
// After longer, XDP may have forwarded a SYN's next copy, and a gate may have answered that.
constexpr Duration longest_wait_of_bounced_syn = 750ms;

bool is_bounced_syn(const uint8_t* datagram, const uint8_t* end) {
  Label label;
  Packet packet;
  return read_label(datagram, end, label) == Drop::none && label.leg == Leg::bounce &&
         parse(datagram + label_size, end, packet) == Drop::none && packet.opens();
}

// What follows a frame's Ethernet header and any VLAN tag. Empty unless that is IP, and long enough to be a client's.
ByteView ip_packet_in(ByteView frame) {
  constexpr uint16_t ethertype_vlan = 0x8100;
  constexpr size_t tag_size = 4;
  if (frame.size() < ethernet_size + tag_size + outer_size) return {};
  const size_t ip_at = ethernet_size + (load16(&frame[ethernet_size - 2]) == ethertype_vlan ? tag_size : 0);
  const uint16_t ethertype = load16(&frame[ip_at - 2]);
  return ethertype == ethertype_ipv4 || ethertype == ethertype_ipv6 ? frame.subspan(ip_at) : ByteView();
}

}  // namespace

SocketEngine::SocketEngine(Ipv4 address, const std::vector<Ipv4>& routers, unsigned threads, ServiceDevice* plain,
                           const TableView& view, ReferralQueue& referrals, const Screening& screening,
                           DisplacedFrames* displaced) {
  while (workers_.size() < threads) {
    workers_.emplace_back(address, routers, plain, workers_.size(), view, referrals, screening,
                          workers_.empty() ? displaced : nullptr);
  }
}

PacketCounts SocketEngine::counts() {
  PacketCounts total;
  for (Worker& worker : workers_) total += worker.counts();
  return total;
}

uint64_t SocketEngine::last_at_work_ns() {
  uint64_t earliest = UINT64_MAX;
  for (Worker& worker : workers_) earliest = std::min(earliest, worker.last_at_work_ns());
  return earliest;
}

SocketEngine::Worker::Worker(Ipv4 address, const std::vector<Ipv4>& routers, ServiceDevice* device, size_t index,
                             const TableView& view, ReferralQueue& queue, const Screening& screening,
                             DisplacedFrames* displaced)
    : view_(view),
      queue_(queue),
      screening_(screening),
      displaced_(displaced),
      device_(device),
      plain_(device != nullptr ? &device->queue(index) : nullptr),
      listener_(address, data_port, UdpSocket::Sharing::between_threads),
      out_(address, data_port, first_path_port, path_count),
      replies_(address, routers),
      age_(most_queued_datagrams, longest_wait, now()),
      plain_age_(ServiceDevice::queue_length, longest_wait, now()),
      pauses_(most_queued_datagrams, longest_wait_of_bounced_syn, now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {
  set_option(listener_.fd(), IPPROTO_IP, IP_RECVTOS, 1);
}

PacketCounts SocketEngine::Worker::counts() {
  const std::scoped_lock lock(published_mutex_);
  return published_;
}

void SocketEngine::Worker::run(const std::stop_token& stop) {
  sign_.watch_this_thread();
  while (!stop.stop_requested()) {
    if (displaced_ != nullptr) take_displaced_frames();
    const size_t datagrams = take_datagrams();
    const size_t packets = plain_ != nullptr ? take_plain_packets() : 0;
    if (plain_ != nullptr) plain_backlog_.note_batch(ServiceDevice::queue_length, packets);
    end_batch();
    if (std::max(datagrams, packets) < batch_size) {
      wait_readable({listener_.fd(), plain_ != nullptr ? plain_->fd() : -1}, 50ms);
    }
  }
}

size_t SocketEngine::Worker::take_datagrams() {
  const Instant began = now();
  const size_t count = in_.receive(listener_);
  backlog_.note_batch(listener_, count);
  are_bounces_stale_ = pauses_.are_stale(count, began, now());
  if (age_.are_stale(count, began, now())) {
    counts_.drops.count(Drop::queue_full, count);
    return count;
  }
  const Screening::Loan loan = screening_.lend();
  for (size_t i = 0; i < count; ++i) take_datagram(in_.source(i), in_.tos(i), in_.bytes(i), loan.screen);
  return count;
}

void SocketEngine::Worker::take_datagram(Ipv4 source, uint8_t tos, std::span<uint8_t> datagram, const Screen& screen) {
  const uint8_t* end = datagram.data() + datagram.size();
  if (are_bounces_stale_ && is_bounced_syn(datagram.data(), end)) return counts_.drops.count(Drop::out_of_order);
  Arrival arrival;
  Verdict verdict = decide_datagram(view_, source, datagram.data(), end, arrival, screen);
  const bool is_packet = verdict.reason == Drop::none && verdict.slow_task != SlowTask::message;
  if (is_packet && !inherit_ecn(ecn_in(tos), &datagram[arrival.packet_at], end)) {
    verdict = Verdict::drop(Drop::bad_tunnel);
  }
  act(verdict, arrival, datagram, backlog_);
}

void SocketEngine::Worker::take_displaced_frames() {
  displaced_->take([&](uint64_t came_at_ns, const uint8_t* frame, size_t size) {
    const ByteView ip = ip_packet_in({frame, size});
    if (ip.empty()) return counts_.drops.count(Drop::not_service);
    if (now() - Instant(came_at_ns * 1ns) > longest_wait) return counts_.drops.count(Drop::queue_full);
    Bytes& copy = pieces_.emplace_back(label_size);
    copy.insert(copy.end(), ip.begin(), ip.end());
    take_displaced(std::span(copy).subspan(label_size), screening_.lend().screen);
  });
  const uint64_t lost = displaced_->lost();
  counts_.drops.count(Drop::queue_full, lost - std::exchange(displaced_lost_, lost));
}

void SocketEngine::Worker::take_displaced(std::span<uint8_t> ip, const Screen& screen) {
  if (is_tunnelled(ip.data(), view_.tables().self)) {
    const size_t length = load16(&ip[2]);  // A short frame is padded.
    if (length < outer_size || length > ip.size()) return counts_.drops.count(Drop::truncated);
    return take_datagram({load32(&ip[12])}, ip[1], ip.first(length).subspan(outer_size), screen);
  }
  Arrival arrival;
  act(decide_packet(view_, ip.data(), ip.data() + ip.size(), arrival, {}, screen), arrival, ip, plain_backlog_);
}

size_t SocketEngine::Worker::take_plain_packets() {
  const Instant began = now();
  std::array<std::span<uint8_t>, batch_size> packets;
  size_t count = 0;
  while (count < batch_size && !(packets.at(count) = plain_->read(plain_packets_[count])).empty()) ++count;
  const bool stale = plain_age_.are_stale(count, began, now());
  const Screening::Loan loan = screening_.lend();
  for (const auto packet : std::span(packets).first(count)) {
    if (device_->takes(packet)) continue;
    Arrival arrival;
    const uint8_t* end = packet.data() + packet.size();
    const Verdict verdict =
        stale ? Verdict::drop(Drop::queue_full) : decide_packet(view_, packet.data(), end, arrival, {}, loan.screen);
    if (verdict.reason == Drop::not_tcp) std::ignore = unwanted_credit(view_.tables().udp, packet.data(), end).spend();
    act(verdict, arrival, packet, plain_backlog_);
  }
  return count;
}

void SocketEngine::Worker::observe(const Verdict& verdict, ByteView packet) {
  Tables& tables = view_.tables();
  hover::observe(
      tables.sampler, tables.tap, ++observed_, verdict.fate(), verdict.label.backend, packet.data(),
      packet.data() + packet.size(), packet.size(),
      [&](uint8_t* to, size_t size) { std::memcpy(to, packet.data(), size); },
      [] { return static_cast<uint64_t>(now().time_since_epoch() / 1ns); });
}

void SocketEngine::Worker::act(Verdict verdict, const Arrival& arrival, std::span<uint8_t> datagram,
                               const Backlog& backlog) {
  if (verdict.reason == Drop::probe) return;
  const bool is_syn = arrival.packet.opens() && !arrival.bounced &&
                      (verdict.reason == Drop::none || verdict.reason == Drop::no_backend);
  const bool is_behind = is_syn && backlog.stands() && !view_.tables().loads.is_spared(arrival.to.service);
  if (is_syn && view_.tables().syn_sieve.sheds(arrival.hash, arrival.packet.seq, is_behind, arrival.to.service)) {
    verdict = Verdict::drop(Drop::first_syn);
  }
  // A packet with a label has been observed already, by the balancer that had it from a router.
  if (arrival.packet_at == 0 && verdict.slow_task != SlowTask::message) observe(verdict, datagram);
  if (verdict.reason != Drop::none) return counts_.drops.count(verdict.reason);
  const auto packet = datagram.subspan(arrival.packet_at, arrival.packet.length);
  if (verdict.slow_task == SlowTask::relay_reply) return replies_.add(arrival, packet);
  if (verdict.slow_task != SlowTask::none)
    referrals_.push_back({verdict.slow_task, arrival, {packet.begin(), packet.end()}});
  if (!verdict.next_hop) return;

  send(with_detour(view_.tables(), verdict, arrival), arrival.hash, packet);
  ++counts_.forwarded;
}

void SocketEngine::Worker::send(const Verdict& verdict, FlowHash hash, std::span<uint8_t> packet) {
  const auto add = [&](std::span<uint8_t> datagram) {
    out_.add(verdict.next_hop, label_for_path(view_.tables(), verdict.label, hash, datagram), datagram);
  };
  std::vector<Bytes> pieces = split_for(view_.tables(), verdict.label, packet);
  static_assert(PacketBuffers::headroom >= label_size);
  if (pieces.empty()) add({packet.data() - label_size, label_size + packet.size()});
  for (Bytes& piece : pieces) add(pieces_.emplace_back(std::move(piece)));
}

void SocketEngine::Worker::end_batch() {
  counts_.drops.count(Drop::send_failed, out_.flush());
  pieces_.clear();
  counts_.drops.count(Drop::send_failed, replies_.flush());
  if (!referrals_.empty()) counts_.drops.count(Drop::queue_full, queue_.push(referrals_));
  sign_.show();
  const std::scoped_lock lock(published_mutex_);
  published_ = counts_;
}

}  // namespace hover
