#include "gate/claims/claims.hpp"

#include <algorithm>
#include <bit>

#include "gate/upgrade/short_pages.hpp"

namespace hover {
namespace {

// Beyond as many as were ever open at once, so that a deadline pushes out none.
constexpr size_t most_gone_in_one_boot = 65'536;

// "WHO", then 2. To the end of the file, each hash follows with the seconds for which it is still to be claimed.
// One that is there twice counts for the longer time.
constexpr uint32_t stored_format = 0x57484f02;
constexpr uint32_t format_without_times = 0x57484f01;
// Two records are special, and to an earlier release only useless. One names the boot that wrote the file. The other is
// the bucket of a recent handshake, which counts only in a later boot.
constexpr uint16_t names_boot = 0;
constexpr uint16_t after_reboot = UINT16_MAX;
// A start takes those times as they are, so the file follows them.
constexpr Duration stored_times_interval = 1min;

// A listing can skip a socket when others come and go beside it.
constexpr uint8_t misses_until_gone = 2;

// A server can also close with TCP_REPAIR to drop a client without a word, and that place must not be held for long.
constexpr Duration longest_counted_move = 15s;

// Polls and lookups wait for a step, which takes about 5 ms.
constexpr size_t claims_per_step = 8192;

// A hash with no bits but its bucket's stands for the whole bucket.
uint64_t bucket_of(FlowHash hash) { return ClaimKey::of(hash).whole_bucket().hash().bits; }

uint16_t seconds_in(Duration left) { return std::chrono::ceil<std::chrono::seconds>(left).count(); }

void write_record(Bytes& bytes, uint64_t hash, uint16_t seconds) {
  Writer writer(bytes);
  writer.write(hash);
  writer.write(seconds);
}

void for_each_record(ByteView file, const auto& visit) {
  Reader reader(file);
  uint32_t format = 0;
  reader.read(format);
  while (format == stored_format || format == format_without_times) {
    auto [seconds, hash] = std::pair<uint16_t, uint64_t>(time_to_tell_client / 1s, 0);
    reader.read(hash);
    if (format == stored_format) reader.read(seconds);
    if (!reader.ok()) break;
    visit(hash, seconds);
  }
}

}  // namespace

Bytes join_stored_claims(ByteView earlier, ByteView later) {
  Bytes both = encode(stored_format);
  for (const ByteView file : {earlier, later}) {
    both.reserve(both.size() + file.size());
    for_each_record(file, [&](uint64_t hash, uint16_t seconds) { write_record(both, hash, seconds); });
  }
  return both;
}

Claims::Claims(GateTables& tables, uint64_t log_id, ByteView earlier, Instant now)
    : tables_(tables), table_(log_id), most_gone_(most_gone_in_one_boot), stored_at_(now) {
  bool is_same_boot = false;
  for_each_record(earlier, [&](uint64_t hash, uint16_t seconds) {
    if (seconds == names_boot) is_same_boot = hash == tables.life;
    if (seconds == names_boot || (seconds == after_reboot && is_same_boot)) return;
    unloaded_[std::min<uint16_t>(seconds, time_to_tell_client / 1s)].push_back(hash);
  });
  work(now);
  tables_.answered.has_news.set(1);
}

void Claims::work(Instant now) {
  size_t budget = claims_per_step;
  load_some(budget, now);
  if (unloaded_.empty()) count_some(budget);
  retire_some(budget, now);
}

// The longest times come first, so that `gone_` ends up in order.
void Claims::load_some(size_t& budget, Instant now) {
  for (; budget > 0 && !unloaded_.empty(); --budget) {
    const auto longest = std::prev(unloaded_.end());
    auto& [seconds, hashes] = *longest;
    if (const auto [line, is_new] = table_.find_or_add({hashes.back()}); is_new) {
      entries_.resize(table_.lines());
      entries_[line] = {.ending = ++endings_, .state = State::gone};
      gone_.push_front({line, endings_, now + seconds * 1s});
      ++most_gone_;
    }
    hashes.pop_back();
    if (hashes.empty()) unloaded_.erase(longest);
  }
}

Claims::Line Claims::find_or_claim(FlowHash hash) {
  const auto [line, is_new] = table_.find_or_add(hash);
  entries_.resize(table_.lines());
  if (is_new || entries_[line].state == State::gone) note_unstored(hash.bits, seconds_in(time_to_tell_client));
  return line;
}

void Claims::remove(Line line) {
  table_.remove(line);
  entries_[line] = {};
}

void Claims::note_unstored(uint64_t hash, uint16_t seconds) {
  unstored_ = true;
  if (has_stored_) write_record(additions_, hash, seconds);
}

void Claims::enter(Entry& entry, State state) {
  open_ += (counts(state) ? 1 : 0) - (counts(entry.state) ? 1 : 0);
  entry.state = state;
  most_open_ = std::max(most_open_, open_);
}

// For one whose socket has gone.
void Claims::retire(Line line, Instant now) {
  Entry& entry = entries_[line];
  if (entry.state != State::unheard) return remove(line);
  table_.take_reading(line, {});
  enter(entry, State::gone);
  entry.ending = ++endings_;
  gone_.push_back({line, endings_, now + time_to_tell_client});
}

Claims::State Claims::state_after(Notice::Kind kind, State before) {
  switch (kind) {
    case Notice::Kind::opened:
      return State::open;
    case Notice::Kind::half_closed:
      return counts(before) ? State::half_closed : State::closing;
    case Notice::Kind::closing:
      return State::closing;
    case Notice::Kind::ended:
      return before == State::half_closed || before == State::closing ? State::closing : State::unheard;
    default:
      return State::unheard;
  }
}

// One that its server has closed will go with no notice, and its FIN may never reach the client.
Claims::State Claims::state_of(const SocketEntry& socket) {
  if (!socket.live) return State::closing;
  return socket.half_closed ? State::half_closed : socket.finished ? State::unheard : State::open;
}

bool Claims::take(const Notice& notice) {
  const Line line = find_or_claim(hash_flow(tables_.key, notice.flow));
  table_.set_flow(line, notice.flow);
  note_unread(line);
  Entry& entry = entries_[line];
  const State before = entry.state;
  entry.heard_in = socket_dump_;
  entry.misses = 0;
  enter(entry, state_after(notice.kind, before));
  return entry.state == State::open && before != State::open;
}

void Claims::note_answered(const Flow& flow) { note_unstored(bucket_of(hash_flow(tables_.key, flow)), after_reboot); }

void Claims::note_unread(Line line) {
  if (!std::exchange(entries_[line].is_unread, true)) unread_.push_back(line);
}

std::vector<Claims::Line> Claims::take_unread(size_t most) {
  std::vector<Line> lines;
  for (; lines.size() < most && !unread_.empty(); unread_.pop_front()) {
    if (std::exchange(entries_[unread_.front()].is_unread, false)) lines.push_back(unread_.front());
  }
  return lines;
}

bool Claims::may_have_socket(Line line) const {
  return table_[line].flow.service_port != 0 && entries_[line].state != State::gone;
}

// A dump that is under way may list a socket that has gone since. Only its entry can tell that this is old news.
bool Claims::take_reading(Line line, const SocketView& socket, Instant now) {
  if (socket.is_away || !may_have_socket(line)) return false;
  const bool has_changed = table_.take_reading(line, socket);
  const bool is_over = socket.state == SocketState::none && !counts(entries_[line].state);
  entries_[line].is_unretired = is_over && is_in_dump_;
  if (is_over && !is_in_dump_) retire(line, now);
  return has_changed;
}

bool Claims::is_open(const Flow& flow) const {
  const auto line = table_.find(hash_flow(tables_.key, flow));
  return line && counts(entries_[*line].state);
}

void Claims::begin_socket_dump() {
  ++socket_dump_;
  is_in_dump_ = true;
}

void Claims::finish_socket_dump(const SocketDump& socket_dump, Instant now) {
  absl::flat_hash_map<uint64_t, Instant> away;
  for (const uint64_t hash : socket_dump.moving) away[hash] = away_since_.try_emplace(hash, now).first->second;
  away_since_ = std::move(away);
  listing_ = socket_dump;
  std::erase_if(listing_->moving, [&](uint64_t hash) { return now - away_since_.at(hash) >= longest_counted_move; });
  recount_at_ = listing_->moving.empty() ? Instant::max() : now + longest_counted_move;
  counted_ = 0;
  work(now);
}

// A notice that has come since the socket dump began is the later news.
Claims::Line Claims::count(FlowHash hash, State state) {
  const Line line = find_or_claim(hash);
  Entry& entry = entries_[line];
  if (entry.heard_in != socket_dump_) enter(entry, state);
  entry.heard_in = socket_dump_;
  entry.misses = 0;
  return line;
}

void Claims::count_some(size_t& budget) {
  if (!listing_) return;
  for (; budget > 0 && counted_ < listing_->all().size(); --budget) {
    const SocketEntry& socket = listing_->all()[counted_++];
    const Line line = count(hash_flow(tables_.key, socket.flow), state_of(socket));
    table_.set_flow(line, socket.flow);
    if (socket.live != table_[line].is_open) note_unread(line);
  }
  if (counted_ < listing_->all().size()) return;
  for (const uint64_t hash : listing_->moving) count({hash}, State::open);
  listing_.reset();
  is_in_dump_ = false;
  has_counted_a_dump_ = true;
  find_missing();
}

// Those that had their notices while it was under way are read again, since they could not be retired then.
void Claims::find_missing() {
  for (Line line = 0; line < entries_.size(); ++line) {
    Entry& entry = entries_[line];
    const Connection& connection = table_[line];
    if (!connection.is_used || entry.state == State::gone) continue;
    if (entry.heard_in == socket_dump_) {
      if (entry.is_unretired) note_unread(line);
      continue;
    }
    if (counts(entry.state)) enter(entry, State::unheard);
    if (++entry.misses >= misses_until_gone) missing_.push_back(line);
    note_unread(line);
  }
}

void Claims::retire_some(size_t& budget, Instant now) {
  for (; budget > 0 && !missing_.empty(); --budget, missing_.pop_back()) {
    const Entry& entry = entries_[missing_.back()];
    // Otherwise a notice or a reading has come since.
    if (entry.misses >= misses_until_gone && entry.state != State::gone) retire(missing_.back(), now);
  }
}

bool Claims::is_still_gone(const Gone& gone) const {
  return entries_[gone.line].state == State::gone && entries_[gone.line].ending == gone.ending;
}

void Claims::tick(uint64_t clock_ms, Instant now) {
  for (; !gone_.empty() && (gone_.front().until <= now || gone_.size() > most_gone_ + most_open_); gone_.pop_front()) {
    if (!is_still_gone(gone_.front())) continue;
    remove(gone_.front().line);
    stored_times_are_old_ = true;
  }
  stored_times_are_old_ = stored_times_are_old_ || !gone_.empty();

  AnsweredBuckets& answered = tables_.answered;
  if (clock_ms - answered.turned_at_ms >= cookie_lifetime_ms) {
    const uint32_t next = (answered.current.get() + 1) % 2;
    for (auto& word : answered.bits[next]) word.set(0);
    answered.current.set(next);
    answered.turned_at_ms = clock_ms;
    answered.has_news.set(1);
  }
}

ClaimPage Claims::page_after(const ClaimCursor& cursor, size_t room, bool is_short) {
  if (tables_.answered.has_news.replace(1, 0)) follow_buckets();
  return is_short ? upgrade::short_page_after(table_, cursor, room) : table_.page_after(cursor, room);
}

void Claims::follow_buckets() {
  const auto& bits = tables_.answered.bits;
  for (uint32_t index = 0; index < AnsweredBuckets::words; ++index) {
    const uint64_t wanted = bits[0][index].get() | bits[1][index].get();
    for (uint64_t changed = std::exchange(buckets_[index], wanted) ^ wanted; changed != 0; changed &= changed - 1) {
      const uint32_t bit = std::countr_zero(changed);
      const ClaimKey bucket = ClaimKey::of_bucket(64 * index + bit);
      (wanted >> bit & 1) != 0 ? table_.hold(bucket) : table_.release(bucket);
    }
  }
}

std::optional<Bytes> Claims::store(Instant now) {
  if (is_busy()) return std::nullopt;
  if (!unstored_ && (!stored_times_are_old_ || now - stored_at_ < stored_times_interval)) return std::nullopt;
  unstored_ = stored_times_are_old_ = false;
  has_stored_ = true;
  additions_.clear();
  stored_at_ = now;
  Bytes bytes;
  bytes.reserve(sizeof stored_format + entries_.size() * (sizeof(uint64_t) + sizeof(uint16_t)));
  Writer(bytes).write(stored_format);
  write_record(bytes, tables_.life, names_boot);
  for (const Notice& notice : tables_.recent_answers.notices) {
    if (notice.kind == Notice::Kind::answered)
      write_record(bytes, bucket_of(hash_flow(tables_.key, notice.flow)), after_reboot);
  }
  // Those that are closing too: a reboot can come before the client hears of it, or after its 5-tuple is used again.
  for (Line line = 0; line < entries_.size(); ++line) {
    if (table_[line].is_used && entries_[line].state != State::gone)
      write_record(bytes, table_[line].hash, seconds_in(time_to_tell_client));
  }
  for (const Gone& gone : gone_) {
    if (gone.until > now && is_still_gone(gone))
      write_record(bytes, table_[gone.line].hash, seconds_in(gone.until - now));
  }
  return bytes;
}

}  // namespace hover
