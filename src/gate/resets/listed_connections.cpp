#include "gate/resets/listed_connections.hpp"

namespace hover {
namespace {

// A notice comes just before its socket opens or closes.
constexpr Duration settling_time = 20ms;
constexpr size_t most_noticed = 1 << 18;  // A socket dump finds the rest.

// Polls and lookups wait for a tick, so each does a millisecond or two of this work at most.
constexpr size_t reads_per_tick = 512;

constexpr size_t socket_entries_per_tick = 8'192;

// A client whose line is a little out of date is still told, after one more round trip.
constexpr Duration moving_interval = 2s;
constexpr Duration sweep_interval = 30s;
constexpr double rereads_per_second = 5'000;  // Of each of those two kinds.

}  // namespace

void ListedConnections::note(const Flow& flow, Instant now) {
  if (noticed_.size() < most_noticed) noticed_.emplace_back(now + settling_time, flow);
}

void ListedConnections::note_socket_dump(const SocketDump& socket_dump) {
  if (!unchecked_.empty()) return;
  socket_dump_ = socket_dump;
  unchecked_ = socket_dump_.live();
  has_socket_dump_ = true;
}

void ListedConnections::read_sockets(std::span<const Flow> flows, Instant now) {
  std::vector<SocketName> names;
  for (const Flow& flow : flows) {
    const Address service = address_for(gate_, flow);
    service ? names.push_back({service, flow}) : amend(flow, {}, now);
  }
  const std::vector<SocketView> sockets = host_.sockets(names);
  for (size_t index = 0; index < names.size(); ++index) amend(names[index].flow, sockets[index], now);
}

void ListedConnections::amend(const Flow& flow, const SocketView& socket, Instant now) {
  if (socket.is_away) return;
  const uint64_t hash = hash_flow(tables_.key, flow).bits;
  auto listed = line_by_hash_.find(hash);
  if (socket.state != SocketState::open) {
    if (listed == line_by_hash_.end()) return;
    write(listed->second, {}, now);
    vacant_.push_back(listed->second);
    line_by_hash_.erase(listed);
    return;
  }
  if (listed == line_by_hash_.end()) {
    if (vacant_.empty()) {
      if (lines_.size() == ConnectionList::max_lines) return;
      vacant_.push_back(lines_.size());
      lines_.emplace_back();
      is_moving_.push_back(false);
    }
    listed = line_by_hash_.emplace(hash, vacant_.back()).first;
    vacant_.pop_back();
  }
  write(listed->second, {flow, socket.send_next, socket.receive_next}, now);
}

void ListedConnections::write(uint32_t line, const ListEntry& entry, Instant now) {
  if (std::exchange(lines_[line], entry) == entry) return;
  changed_.push_back(line);
  if (!entry || is_moving_[line]) return;
  is_moving_[line] = true;
  moving_.emplace_back(now + moving_interval, line);
}

void ListedConnections::read_new(Instant now) {
  std::vector<Flow> flows;
  for (; flows.size() < reads_per_tick && !noticed_.empty() && noticed_.front().first <= now; noticed_.pop_front())
    flows.push_back(noticed_.front().second);
  for (size_t checked = 0; checked < socket_entries_per_tick && flows.size() < reads_per_tick && !unchecked_.empty();
       ++checked) {
    const Flow& flow = unchecked_.front().flow;
    unchecked_ = unchecked_.subspan(1);
    if (!line_by_hash_.contains(hash_flow(tables_.key, flow).bits)) flows.push_back(flow);
  }
  read_sockets(flows, now);
  is_busy_ = flows.size() == reads_per_tick || !unchecked_.empty();
  if (!unchecked_.empty() || !std::exchange(has_socket_dump_, false)) return;
  socket_dump_ = {};
  lists_all_ = true;
}

void ListedConnections::read_again(Duration elapsed, Instant now) {
  const double most = std::min<double>(rereads_per_second * (elapsed / 1.0s), reads_per_tick);
  std::vector<Flow> flows;
  const auto reread = [&](size_t line) {
    if (const ListEntry entry = lines_[line]) flows.push_back(entry.flow);
  };
  for (int reads = 0; reads < most && !moving_.empty() && moving_.front().first <= now; ++reads) {
    const uint32_t line = moving_.front().second;
    moving_.pop_front();
    is_moving_[line] = false;
    reread(line);
  }
  sweeps_due_ +=
      std::min<double>(static_cast<double>(lines_.size()) * (elapsed / 1.0s) / (sweep_interval / 1.0s), most);
  while (sweeps_due_ >= 1) {
    --sweeps_due_;
    next_swept_ = (next_swept_ + 1) % lines_.size();
    reread(next_swept_);
  }
  read_sockets(flows, now);
}

void ListedConnections::tick(Duration elapsed, Instant now) {
  read_new(now);
  read_again(elapsed, now);
}

}  // namespace hover
