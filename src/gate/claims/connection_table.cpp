#include "gate/claims/connection_table.hpp"

namespace hover {
namespace {

using Kind = ClaimChange::Kind;

constexpr size_t least_history = 65'536;

// Every balancer hears of a renewal. So it waits until the connection has used up about half of its claim's reach, and
// until it is slow enough for the next claim to last from one reading to another.
bool is_due_for_renewal(const Connection& last, const SocketView& socket) {
  const uint32_t seq = socket.receive_next - 1;
  const bool is_behind = last.told.seq_steps_to(seq) >= RoughNumbers::seq_reach / 2 ||
                         last.told.ack_steps_to(socket.send_unacked) >= RoughNumbers::ack_reach / 2;
  return is_behind && RoughNumbers::of(last.receive_next - 1, last.send_next).fit(seq, socket.send_next);
}

}  // namespace

// No flow's hash has so many zeros.
ClaimKey ConnectionTable::key_of(uint64_t hash) {
  const ClaimKey key = ClaimKey::of({hash});
  return key.whole_bucket().hash().bits == hash ? key.whole_bucket() : key;
}

ConnectionTable::Index::const_iterator ConnectionTable::find_in_index(uint64_t hash, bool has_line) const {
  for (auto next = index_.lower_bound(hash); next != index_.end() && next->first == hash; ++next) {
    if ((next->second != no_line) == has_line) return next;
  }
  return index_.end();
}

std::optional<ConnectionTable::Line> ConnectionTable::find(FlowHash hash) const {
  const auto found = find_in_index(hash.bits, true);
  return found == index_.end() ? std::nullopt : std::optional(found->second);
}

std::pair<ConnectionTable::Line, bool> ConnectionTable::find_or_add(FlowHash hash) {
  if (const auto line = find(hash)) return {*line, false};
  if (vacant_.empty()) {
    vacant_.push_back(lines_.size());
    lines_.emplace_back();
  }
  const Line line = vacant_.back();
  vacant_.pop_back();
  lines_[line] = {.hash = hash.bits, .added_at = static_cast<uint32_t>(end()), .is_used = true};
  index_.emplace(hash.bits, line);
  log(Kind::add, key_of(hash.bits));
  return {line, true};
}

bool ConnectionTable::take_reading(Line line, const SocketView& socket) {
  Connection& one = lines_[line];
  const bool is_open = socket.state == SocketState::open;
  const bool has_changed = is_open != one.is_open ||
                           (is_open && (socket.send_next != one.send_next || socket.receive_next != one.receive_next));
  Kind kind = Kind::none;
  if (is_open != one.is_open || (is_open && is_due_for_renewal(one, socket))) {
    one.told = is_open ? RoughNumbers::of(socket.receive_next - 1, socket.send_unacked) : RoughNumbers{};
    kind = Kind::renew;
    // Most connections are read before any balancer has heard of them, and then it hears only once.
    const uint32_t place = one.added_at - static_cast<uint32_t>(first_);
    if (place < log_.size() && first_ + place >= served_ && log_[place].kind == Kind::add &&
        log_[place].key == key_of(one.hash) && is_open) {
      log_[place].numbers = one.told;
      kind = Kind::none;
    }
    one.added_at = first_ - 1;
  }
  open_ += (is_open ? 1 : 0) - (std::exchange(one.is_open, is_open) ? 1 : 0);
  one.send_next = socket.send_next;
  one.receive_next = socket.receive_next;
  if (has_changed || kind != Kind::none) log(kind, key_of(one.hash), one.told, has_changed ? line : unlined);
  return has_changed;
}

void ConnectionTable::remove(Line line) {
  const Connection last = std::exchange(lines_[line], {});
  open_ -= last.is_open ? 1 : 0;
  index_.erase(find_in_index(last.hash, true));
  vacant_.push_back(line);
  log(Kind::remove, key_of(last.hash), {}, last.is_open ? line : unlined);
}

void ConnectionTable::hold(ClaimKey key) {
  index_.emplace(key.hash().bits, no_line);
  log(Kind::add, key);
}

void ConnectionTable::release(ClaimKey key) {
  const auto found = find_in_index(key.hash().bits, false);
  assert(found != index_.end());
  index_.erase(found);
  log(Kind::remove, key);
}

// A reader that is much further behind than there are claims is served more cheaply by a snapshot.
void ConnectionTable::log(Kind kind, ClaimKey key, RoughNumbers numbers, Line line) {
  log_.push_back(Logged{key, numbers, line, kind});
  for (; log_.size() > std::max(least_history, index_.size()); ++first_) log_.pop_front();
}

ClaimPage ConnectionTable::begin_page(const ClaimCursor& cursor) const {
  if (cursor.log != id_ || cursor.position < first_ || cursor.position > end())
    return {.follows = cursor, .next = {.log = id_, .position = end()}, .kind = PageKind::snapshot_start};
  return {.follows = cursor, .next = cursor, .kind = cursor.is_complete() ? PageKind::delta : PageKind::snapshot_rest};
}

ClaimPage ConnectionTable::page_after(const ClaimCursor& cursor, size_t room) {
  ClaimPage page = begin_page(cursor);
  ClaimCursor& next = page.next;
  ClaimChangeWriter writer(page.changes, room);
  for (auto change = log_.cbegin() + static_cast<ptrdiff_t>(next.position - first_);
       change != log_.cend() && writer.has_room(); ++change, ++next.position) {
    if (change->kind != Kind::none && change->key.hash().high() < next.told_below)
      writer.write({change->key, change->numbers, change->kind});
  }
  if (next.position == end() && !next.is_complete()) copy_snapshot(writer, next);
  served_ = std::max(served_, next.position);
  page.more = !next.is_complete() || next.position < end();
  return page;
}

// A cursor has only half of a hash, so those that share that half go in one page. Even with a billion connections in
// the fleet, no gate has so many of them.
void ConnectionTable::copy_snapshot(ClaimChangeWriter& writer, ClaimCursor& cursor) const {
  constexpr size_t most_alike = 12;
  std::optional<uint32_t> last;
  for (auto next = index_.lower_bound(cursor.told_below << 32); next != index_.end(); ++next) {
    const auto [hash, line] = *next;
    const uint32_t high = FlowHash{hash}.high();
    if (std::exchange(last, high) != high && !writer.has_room(most_alike)) {
      cursor.told_below = high;
      return;
    }
    writer.write({key_of(hash), line == no_line ? RoughNumbers{} : lines_[line].told});
  }
  cursor.told_below = ClaimCursor::complete;
}

}  // namespace hover
