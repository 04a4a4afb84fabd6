#include "gate/resets/intake_meter.hpp"

namespace hover {
namespace {

constexpr Duration look_interval = 90ms;  // A little under a gate's tick.
constexpr size_t steps_kept = 10;

// A short queue overflows before it is long in time. So it counts as a second long when it is full.
constexpr uint8_t crowded_percent = 50;
constexpr double seconds_per_percent = 0.01;

}  // namespace

void IntakeMeter::note_opened(const Flow& flow) {
  Port& port = ports_[flow.service_port];
  ++port.opened;
  const Address address = address_for(gate_, flow);
  if (address && std::ranges::count(port.addresses, address) == 0) port.addresses.push_back(address);
}

// A port's addresses usually share one listener, so their queues are not added up.
void IntakeMeter::look(uint16_t number, Port& port, double seconds) {
  const QueueView before = std::exchange(port.queue, {});
  const uint32_t came = std::exchange(port.opened, 0) + before.waiting;
  for (const Address& address : port.addresses) {
    if (came == 0) break;
    port.queue = std::ranges::max(port.queue, host_.queue(address, {address, 0, number}), {}, &QueueView::waiting);
  }
  const uint32_t accepted = came - std::min(came, port.queue.waiting);
  const bool is_crowded = std::min(before.percent_full, port.queue.percent_full) >= crowded_percent;
  port.steps.push_front({seconds, static_cast<double>(accepted), accepted < before.waiting || is_crowded});
  port.steps.resize(std::min(port.steps.size(), steps_kept));
}

// A queue that has only just begun to stand may be a pause of the server's, so it cannot lower the second's mean.
double IntakeMeter::Port::per_second() const {
  const auto mean = [](auto first, auto last) {
    Step sum;
    for (; first != last; ++first) sum = {sum.seconds + first->seconds, sum.accepted + first->accepted};
    return sum.accepted / sum.seconds;
  };
  double best = mean(steps.begin(), steps.end());
  if (steps.front().has_stood)
    return std::max(best, mean(steps.begin(), std::ranges::find(steps, false, &Step::has_stood)));
  for (auto step = steps.begin(); steps.end() - step >= 2; ++step) best = std::max(best, mean(step, step + 2));
  return best;
}

void IntakeMeter::tick(Instant now) {
  if (looked_at_ && now < *looked_at_ + look_interval) return;
  const double seconds = (now - std::exchange(looked_at_, now).value_or(now - look_interval)) / 1.0s;
  double per_second = 0;
  double longest = 0;
  for (auto& [number, port] : ports_) {
    look(number, port, seconds);
    const double rate = port.per_second();
    per_second += rate;
    if (!port.steps.front().has_stood) continue;
    longest =
        std::max({longest, port.queue.waiting / std::max(rate, 1.0), port.queue.percent_full * seconds_per_percent});
  }
  absl::erase_if(ports_, [](const auto& one) { return one.second.queue.waiting == 0 && one.second.per_second() == 0; });
  intake_ = {static_cast<uint32_t>(per_second), static_cast<uint16_t>(std::min<double>(1000 * longest, UINT16_MAX))};
}

}  // namespace hover
