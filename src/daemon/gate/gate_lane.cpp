#include "daemon/gate/gate_lane.hpp"

#include "gate/shortcut.hpp"

namespace hover {
namespace {

constexpr Duration longest_rest = 1ms;

// A packet from a phone can draw several, and what the kernel has said is worth more than what it has yet to hear.
constexpr int outbound_batches_per_turn = 4;

}  // namespace

GateLane::GateLane(const NodeOptions& options, const TunQueue& tun, SharedGate& shared)
    : shared_(shared),
      tun_(tun),
      socket_(options.address, data_port, UdpSocket::Sharing::between_threads),
      bounces_(socket_),
      way_out_(options.fleet, socket_),
      pacer_(longest_rest) {}

void GateLane::run(const std::stop_token& stop) {
  const Doorbell stopping;
  const std::stop_callback wake(stop, [&] { stopping.ring(); });
  while (!stop.stop_requested()) turn(pacer_.wait({socket_.fd(), tun_.fd()}, stopping.fd()));
}

void GateLane::turn(unsigned readable) {
  const Instant time = now();
  const size_t inbound = (readable & 1) != 0 ? pass_inbound(time) : 0;
  size_t outbound = (readable & 2) != 0 ? pass_outbound(time) : 0;
  for (int batches = 1; outbound == batch_size && batches < outbound_batches_per_turn; ++batches) {
    outbound = pass_outbound(time);
  }
  pacer_.note_turn(time, std::max(inbound, outbound), batch_size);

  refused_ += bounces_.take_failures();
  if (shed_ + refused_ != 0) {
    const std::scoped_lock lock(shared_.mutex);
    shared_.gate.count_drops(Drop::first_syn, std::exchange(shed_, 0));
    shared_.gate.count_drops(Drop::send_failed, std::exchange(refused_, 0));
  }
}

size_t GateLane::pass_inbound(Instant time) {
  const size_t count = in_.receive(socket_);
  shedder_.note_batch(socket_, count);
  for (size_t i = 0; i < count; ++i) {
    const auto datagram = in_.bytes(i);
    const Gate::Admission admission = judge_inbound(in_.source(i), datagram, time);
    if (admission == Gate::Admission::bounce) bounces_.add(in_.source(i), data_port, datagram);
    if (admission == Gate::Admission::deliver && !tun_.write(datagram.subspan(label_size))) ++refused_;
  }
  bounces_.flush();
  return count;
}

size_t GateLane::pass_outbound(Instant time) {
  size_t count = 0;
  for (std::span<uint8_t> packet; count < batch_size && !(packet = tun_.read(from_kernel_[count])).empty(); ++count) {
    if (const auto flow_bits = judge_outbound(packet, time)) way_out_.add(packet, *flow_bits);
  }
  refused_ += way_out_.flush();
  return count;
}

Gate::Admission GateLane::judge_inbound(Ipv4 source, std::span<uint8_t> datagram, Instant time) {
  if (shedder_.sheds(datagram, label_size)) {
    ++shed_;
    return Gate::Admission::drop;
  }
  if (take_shortcut_in(shared_.loans, source, datagram)) {
    ++delivered_;
    return Gate::Admission::deliver;
  }
  const std::scoped_lock lock(shared_.mutex);
  return shared_.gate.handle_inbound(source, datagram, time);
}

std::optional<uint32_t> GateLane::judge_outbound(std::span<uint8_t> packet, Instant time) {
  if (const auto flow_bits = take_shortcut_out(shared_.loans, packet)) {
    ++returned_;
    return flow_bits;
  }
  const std::scoped_lock lock(shared_.mutex);
  return shared_.gate.handle_outbound(packet, time);
}

}  // namespace hover
