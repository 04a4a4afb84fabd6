#include "lab/wire/flood.hpp"

#include <algorithm>

#include "lab/check/marks.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/quic/model_quic.hpp"

namespace hover::lab {

std::vector<FakeOrder> Flood::take_due(Micros now, std::span<const uint32_t> members) {
  const auto due_by = [&](Micros time) -> int64_t {
    if (time - start_ >= span_) return flows_;
    const double done = time <= start_ ? 0 : static_cast<double>(time - start_) / static_cast<double>(span_);
    return static_cast<int64_t>(done * static_cast<double>(flows_));
  };
  taken_ = std::max(taken_, due_by(now - longest_fake_delay));
  std::vector<FakeOrder> orders;
  for (const int64_t due = due_by(now); taken_ < due; taken_ += orders.back().count) {
    orders.push_back({.at = now,
                      .seed = random_.next(),
                      .balancer = members.empty() ? 0 : members[random_.below(members.size())],
                      .count = static_cast<uint32_t>(std::min<int64_t>(due - taken_, FakeOrder::most)),
                      .kind = kind_,
                      .service = service_});
  }
  return orders;
}

Bytes build_flood_packet(FloodKind kind, Random& random, int service) {
  const auto word = [&] { return static_cast<uint32_t>(random.next()); };
  const bool ipv6 = random.chance(0.5);
  Segment segment{.source = fake_address(ipv6, word()),
                  .destination = service_address(ipv6, service),
                  .source_port = static_cast<uint16_t>(1024 + random.below(65536 - 1024)),
                  .destination_port = vip_port,
                  .seq = word(),
                  .ack = word(),
                  .window = 65535};
  if (kind == FloodKind::initial) {
    return build_udp(segment.source, segment.source_port, segment.destination, vip_port,
                     ModelPacket{QuicKind::initial, random.next()}.write(QuicSender::client));
  }
  if (random.chance(0.5)) segment.timestamp = {.value = word(), .echo = word()};
  if (kind == FloodKind::syn) {
    segment.flags = tcp::syn;
    segment.ack = 0;
  } else if (kind == FloodKind::rst) {
    segment.flags = random.chance(0.5) ? tcp::rst : tcp::rst | tcp::ack;
  }
  return build_segment(segment);
}

}  // namespace hover::lab
