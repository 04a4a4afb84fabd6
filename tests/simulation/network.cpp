#include "simulation/network.hpp"

#include <string_view>

#include "fleet/base/text.hpp"
#include "fleet/channel/channel.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

void Network::send(Ipv4 from, Ipv4 to, Port port, Bytes bytes, uint8_t path) {
  if (is_alias(to)) throw Violation(3, "{} sends a datagram to the alias {}", from, to);
  from = node_of(from);
  const std::string_view content(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  fingerprint_ =
      remix(fingerprint_ + to.value + time_.now().time_since_epoch().count()) + std::hash<std::string_view>{}(content);
  if (!passes(from, to)) return;
  if (const auto flaw = flaws_.find({from, to}); flaw != flaws_.end() && flaw->second.loses(dice_, path, bytes.size()))
    return;
  if (time_.tracing() && bytes.at(0) == Envelope::current_format) {
    time_.trace("{} sends {} a message of type {}", from, to, bytes.at(1));
  }

  // In fair weather the delay depends on the two hosts alone, so packets keep their order.
  const Duration latency = 50us + remix(from.value ^ to.value) % 200 * 1us;
  weather.carry(dice_, [&](Duration delay) {
    time_.after(latency + delay, [this, from, to, port, copy = weather.fair() ? std::move(bytes) : bytes]() mutable {
      receivers_.at(number_of(to))(port, from, std::move(copy));
    });
  });
}

}  // namespace hover::sim
