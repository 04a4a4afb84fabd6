#include "gate/resets/client_sampler.hpp"

namespace hover {
namespace {

constexpr Duration patience = 2s;  // A phone's radio may have to wake.
constexpr Duration interval = 4s;
constexpr Duration result_life = interval + patience + 1s;
constexpr uint16_t window = 1024;  // The client discards a keepalive unread, but a NAT may take note of it.

}  // namespace

bool ClientSampler::may_begin(Instant now) const { return !waiting_since_ && now >= sampled_at_ + interval; }

void ClientSampler::begin(std::span<const Flow> flows, Instant now) {
  waiting_since_ = now;
  asked_.clear();
  for (const Flow& flow : flows) {
    if (const Address service = address_for(gate_, flow)) asked_.push_back({service, flow});
  }
  before_ = host_.sockets(asked_);
  for (size_t index = 0; index < asked_.size(); ++index) {
    const SocketView& socket = before_[index];
    if (socket.state != SocketState::open) continue;
    const BareSegment keepalive{.seq = socket.send_unacked - 1,
                                .ack = socket.receive_next,
                                .window = window,
                                .flags = tcp::ack,
                                .to_client = true};
    host_.send_to_client(asked_[index].service, asked_[index].flow, keepalive);
  }
}

std::optional<ClientSample> ClientSampler::result(Instant now) {
  if (waiting_since_ && now >= *waiting_since_ + patience) {
    sampled_at_ = *waiting_since_;
    waiting_since_.reset();
    sample_ = {};
    const std::vector<SocketView> after = host_.sockets(asked_);
    for (size_t index = 0; index < asked_.size(); ++index) {
      if (before_[index].state != SocketState::open || after[index].state != SocketState::open) continue;
      ++sample_.asked;
      if (after[index].segments_in != before_[index].segments_in) ++sample_.answered;
    }
  }
  return now < sampled_at_ + result_life ? std::optional(sample_) : std::nullopt;
}

}  // namespace hover
