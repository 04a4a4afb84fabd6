#include "fleet/messages/tap_server.hpp"

#include "fleet/messages/traffic.hpp"

namespace hover {
namespace {

constexpr size_t max_streams = 16;
constexpr size_t max_waiting = size_t{4} << 20;
constexpr Duration emptying_interval = 5ms;
constexpr Duration reminder_interval = 100ms;

}  // namespace

void TapServer::connect(Tap& tap, Summarise summarise) {
  tap_ = &tap;
  summarise_ = std::move(summarise);
}

void TapServer::handle(const Received& message, const TapOrder& order, std::span<const VerifyingKey> keys) {
  if (tap_ == nullptr || !order.permit) return;
  if (!streams_.contains(order.stream)) {
    if (order.permit->open(keys) != TapPermit{channel_.address(), message.from, order.stream, order.flow}) return;
    if (order.flow.client && is_capturing())
      return channel_.reply(message, Answers{.tap = TapReport{order.stream, TapReport::State::busy}});
    if (order.received != 0 || order.has_begun)
      return channel_.reply(message, Answers{.tap = TapReport{order.stream, TapReport::State::forgotten}});
    if (streams_.size() == max_streams) {
      streams_.erase(std::ranges::min_element(streams_, {}, [&](const auto& one) {
        return &one.second == capturing_ ? Instant::max() : one.second.ordered_at;
      }));
    }
    open(streams_[order.stream] = {.reader = message.from, .flow = order.flow, .permit = *order.permit});
  }
  Stream& stream = streams_[order.stream];
  if (order.permit != stream.permit) return;
  stream.ordered_at = ticked_at_;
  if (order.stops && &stream == capturing_) shut_tap();
  if (order.received > stream.received && order.received <= stream.received + stream.waiting.size()) {
    stream.waiting.erase(stream.waiting.begin(), stream.waiting.begin() + (order.received - stream.received));
    stream.received = order.received;
  }
  report(order.stream, stream, std::min(order.reports, TapOrder::max_reports));
}

void TapServer::open(Stream& stream) {
  if (!stream.flow.client) {
    stream.waiting = summarise_();
    stream.state = TapReport::State::ended;
    return;
  }
  tap_->ring.take([](const auto&... /*left_over*/) {});
  lost_before_ = tap_->ring.lost();
  capturing_ = &stream;
  tap_->client = stream.flow.client;
  tap_->is_open.set_bits(1);
}

void TapServer::empty_tap() {
  Stream& stream = *capturing_;
  tap_->ring.take([&](const Tap::Note& note, const uint8_t* bytes, uint32_t kept) {
    const std::optional<Glimpse> seen = Glimpse::of({bytes, kept});
    if (!seen) return;
    const uint16_t port = seen->source == stream.flow.client ? seen->source_port : seen->destination_port;
    if (stream.flow.client_port != 0 && port != stream.flow.client_port) return;
    if (stream.waiting.size() + kept > max_waiting) return static_cast<void>(++stream.lost);
    const Duration at = note.at_ns * 1ns + clock_offset_;
    const CapturedPacket header{static_cast<uint32_t>(at / 1s), static_cast<uint32_t>(at % 1s / 1ns), kept,
                                static_cast<uint32_t>(note.length)};
    const auto* raw = reinterpret_cast<const uint8_t*>(&header);
    stream.waiting.insert(stream.waiting.end(), raw, raw + sizeof header);
    stream.waiting.insert(stream.waiting.end(), bytes, bytes + kept);
  });
  const uint64_t lost = tap_->ring.lost();
  stream.lost += lost - std::exchange(lost_before_, lost);
}

void TapServer::shut_tap() {
  tap_->is_open.set(0);
  empty_tap();
  std::exchange(capturing_, nullptr)->state = TapReport::State::ended;
}

Instant TapServer::tick(Instant now, Duration wall_clock_offset) {
  ticked_at_ = now;
  // The two clocks are not read at quite the same moment, and the packets' order must not suffer from that.
  if (!is_capturing()) clock_offset_ = wall_clock_offset;
  if (is_capturing()) now >= capturing_->ordered_at + TapOrder::lease ? shut_tap() : empty_tap();
  std::erase_if(streams_, [&](const auto& one) { return now >= one.second.ordered_at + TapOrder::lease; });
  for (auto& [id, stream] : streams_) {
    if (&stream == capturing_ && !stream.waiting.empty() && now >= stream.reported_at + reminder_interval)
      report(id, stream, 1);
  }
  return now + (is_capturing() ? emptying_interval : 1s);
}

void TapServer::report(uint64_t id, Stream& stream, size_t most) {
  stream.reported_at = ticked_at_;
  const uint64_t size = stream.received + stream.waiting.size();
  ByteView rest = stream.waiting;
  for (size_t sent = 0; sent == 0 || (sent < most && !rest.empty()); ++sent) {
    const ByteView part = rest.first(std::min(rest.size(), TapReport::max_bytes));
    const TapReport next{id, stream.state, size, stream.lost, size - rest.size(), {part.begin(), part.end()}};
    channel_.send(stream.reader, Answers{.tap = next});
    rest = rest.subspan(part.size());
  }
}

}  // namespace hover
