#include "control/store/clocks.hpp"

namespace hover::replication {

void Clocks::note(Ipv4 controller, uint64_t unix_ms, Instant asked_at, Instant heard_at) {
  read_at_ = heard_at;
  const std::chrono::milliseconds shown(unix_ms);
  const Bounds fresh{shown - heard_at.time_since_epoch(), shown - asked_at.time_since_epoch()};
  Bounds& known = read_.try_emplace(controller, fresh).first->second;
  // An answer that waited through a pause says less than the last one did, unless it shows that the clock was set.
  const bool was_set = fresh.most + tolerance / 2 < known.least || fresh.least - tolerance / 2 > known.most;
  if (was_set || fresh.width() <= std::max(known.width(), tolerance / 4)) known = fresh;
}

// The unread clocks may all be behind the others, or all ahead. Of two in the middle, the earlier counts.
std::optional<Clocks::Bounds> Clocks::median() const {
  const size_t middle = (controllers_ - 1) / 2;
  const size_t unread = controllers_ - read_.size();
  if (unread > middle) return std::nullopt;
  std::vector<Duration> least;
  std::vector<Duration> most;
  for (const auto& [controller, bounds] : read_) {
    least.push_back(bounds.least);
    most.push_back(bounds.most);
  }
  std::ranges::sort(least);
  std::ranges::sort(most);
  const auto distance = [&](Duration offset) {
    return std::chrono::abs(read_at_.time_since_epoch() + offset - last_known_);
  };
  if (controllers_ == 2 && distance(least[1]) + tolerance < distance(least[0])) return Bounds{least[1], most[1]};
  return Bounds{least[middle - unread], most[middle]};
}

bool Clocks::agree() const {
  const std::optional<Bounds> bounds = median();
  return bounds && bounds->width() <= tolerance;
}

bool Clocks::may_be_behind() const {
  const std::optional<Bounds> bounds = median();
  const auto is_ahead = [&](const auto& one) { return one.second.least > bounds->most + tolerance; };
  return controllers_ == 2 && bounds && std::ranges::any_of(read_, is_ahead);
}

uint64_t Clocks::unix_ms(Instant now) const {
  if (!read_.contains(self_)) return 0;
  Duration offset = read_.at(self_).least;
  if (const std::optional<Bounds> bounds = median()) {
    offset = bounds->width() <= tolerance ? std::clamp(offset, bounds->least, bounds->most) : bounds->least;
  }
  return std::max(now.time_since_epoch() + offset, Duration{}) / 1ms;
}

}  // namespace hover::replication
