#include "gate/claims/socket_reader.hpp"

namespace hover {
namespace {

// A notice comes just before its socket opens or closes.
constexpr Duration settling_time = 20ms;

constexpr size_t reads_per_step = 512;

// A line that is a little out of date costs one lookup, or one more round trip to reset its client.
constexpr Duration moving_interval = 2s;
constexpr Duration sweep_interval = 30s;
constexpr double rereads_per_second = 5'000;  // Of each of those two kinds.

}  // namespace

void SocketReader::read(std::span<const Line> lines, bool is_first, Instant now) {
  const ConnectionTable& table = claims_.table();
  is_moving_.resize(table.lines());
  std::vector<SocketName> names;
  std::vector<Line> named;
  for (const Line line : lines) {
    if (!claims_.may_have_socket(line)) continue;
    const Flow& flow = table[line].flow;
    if (const Address service = address_for(gate_, flow)) {
      names.push_back({service, flow});
      named.push_back(line);
    } else {
      claims_.take_unreadable(line);
    }
  }
  if (names.empty()) return;
  const std::vector<SocketView> sockets = host_.sockets(names);
  for (size_t index = 0; index < named.size(); ++index) {
    const Line line = named[index];
    const bool has_changed = claims_.take_reading(line, sockets[index], now);
    if (is_first && claims_.awaits_socket(line)) early_.emplace_back(now + settling_time, line);
    if (!table[line].is_open || !(has_changed || is_first) || is_moving_[line]) continue;
    is_moving_[line] = true;
    moving_.emplace_back(now + moving_interval, line);
  }
}

void SocketReader::read_new(Instant now) {
  read(claims_.take_unread(reads_per_step), true, now);
  lists_all_ = lists_all_ || (claims_.has_counted_a_dump() && !claims_.has_unread());
}

void SocketReader::tick(Duration elapsed, Instant now) {
  read_new(now);
  std::vector<Line> lines;
  for (; lines.size() < reads_per_step && !early_.empty() && early_.front().first <= now; early_.pop_front())
    lines.push_back(early_.front().second);

  const double most = std::min<double>(rereads_per_second * (elapsed / 1.0s), reads_per_step);
  for (int reads = 0; reads < most && !moving_.empty() && moving_.front().first <= now; ++reads, moving_.pop_front()) {
    is_moving_[moving_.front().second] = false;
    lines.push_back(moving_.front().second);
  }
  const size_t all = claims_.table().lines();
  sweeps_due_ += std::min<double>(static_cast<double>(all) * (elapsed / 1.0s) / (sweep_interval / 1.0s), most);
  for (; sweeps_due_ >= 1; --sweeps_due_) lines.push_back(next_swept_ = (next_swept_ + 1) % all);
  read(lines, false, now);
}

}  // namespace hover
