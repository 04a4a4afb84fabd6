#include "gate/resets/list_sender.hpp"

#include "fleet/records/schema.hpp"

namespace hover {
namespace {

// A notice comes just before its socket opens or closes.
constexpr Duration settling_time = 20ms;
constexpr size_t most_noticed = 1 << 18;  // A socket dump finds the rest.

// Polls and lookups wait for a tick, so each does a millisecond or two of this work at most.
constexpr size_t reads_per_tick = 512;
constexpr size_t most_unconfirmed = 32;

constexpr size_t socket_entries_per_tick = 8'192;

// A client whose line is a little out of date is still told, after one more round trip.
constexpr Duration moving_interval = 2s;
constexpr Duration sweep_interval = 30s;
constexpr double rereads_per_second = 5'000;  // Of each of those two kinds.

constexpr Duration heartbeat_interval = 1s;
constexpr Duration resend_after = 500ms;
constexpr Duration replace_heir_after = 5s;
constexpr Duration choice_interval = 1s;
constexpr Duration failure_remembered_for = 5min;

// The members in order of zone and address, beginning with `self`. Empty if that is no member.
std::vector<const Backend*> ring_from(const SignedSet& set, Ipv4 self) {
  std::vector<std::tuple<std::string, uint32_t, const Backend*>> sorted;
  for (const Backend& one : set.set.backends) {
    if (one.is_member()) sorted.emplace_back(set.terms_of(one.id).zone, one.address.value, &one);
  }
  std::ranges::sort(sorted);
  std::vector<const Backend*> ring(sorted.size());
  std::ranges::transform(sorted, ring.begin(), [](const auto& one) { return std::get<const Backend*>(one); });
  const auto own = std::ranges::find(ring, self, &Backend::address);
  if (own == ring.end()) return {};
  std::ranges::rotate(ring, own);
  return ring;
}

// The first member with the fewest drawbacks, from so many `thirds` of the way round. `best` may be null, and wins a
// tie.
const Backend* best_in(const std::vector<const Backend*>& ring, size_t thirds, const Backend* best, Ipv4 taken,
                       const auto& drawbacks) {
  for (size_t step = 0; step < ring.size(); ++step) {
    const Backend* one = ring[((thirds * ring.size() + 1) / 3 + step) % ring.size()];
    if (one == ring.front() || one->address == taken) continue;
    if (best == nullptr || drawbacks(one) < drawbacks(best)) best = one;
  }
  return best;
}

}  // namespace

void ListSender::Copy::queue(uint32_t line) {
  if (!heir) return;
  if (line >= is_unsent.size()) is_unsent.resize(line + 1);
  if (!is_unsent[line]) unsent.push_back(line);
  is_unsent[line] = true;
}

void ListSender::note(const Flow& flow, Instant now) {
  if (noticed_.size() < most_noticed) noticed_.emplace_back(now + settling_time, flow);
}

void ListSender::note_socket_dump(const SocketDump& socket_dump) {
  if (!unchecked_.empty()) return;
  socket_dump_ = socket_dump;
  unchecked_ = socket_dump_.live();
  has_socket_dump_ = true;
}

void ListSender::read_sockets(std::span<const Flow> flows, Instant now) {
  std::vector<SocketName> names;
  for (const Flow& flow : flows) {
    const Address service = address_for(gate_, flow);
    service ? names.push_back({service, flow}) : amend(flow, {}, now);
  }
  const std::vector<SocketView> sockets = host_.sockets(names);
  for (size_t index = 0; index < names.size(); ++index) amend(names[index].flow, sockets[index], now);
}

void ListSender::amend(const Flow& flow, const SocketView& socket, Instant now) {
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

void ListSender::write(uint32_t line, const ListEntry& list_entry, Instant now) {
  if (std::exchange(lines_[line], list_entry) == list_entry) return;
  for (Copy& copy : copies_) copy.queue(line);
  if (!list_entry || is_moving_[line]) return;
  is_moving_[line] = true;
  moving_.emplace_back(now + moving_interval, line);
}

void ListSender::read_new(Instant now) {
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

void ListSender::read_again(Duration elapsed, Instant now) {
  const double most = std::min<double>(rereads_per_second * (elapsed / 1.0s), reads_per_tick);
  std::vector<Flow> flows;
  const auto reread = [&](size_t line) {
    if (const ListEntry list_entry = lines_[line]) flows.push_back(list_entry.flow);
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

// Neighbours in the ring tend to fail together, so the heirs are sought a third and two thirds of the way round. With
// three zones that is one in each of the others. An heir is kept while it answers, since a new one needs a whole copy.
void ListSender::choose_heirs(const SignedSet& set, Instant now) {
  choose_at_ = now + choice_interval;
  const Backend* self = set.set.find(tables_.self);
  if (self == nullptr || !self->is_member()) return;
  id_ = self->id;
  drain_date_ = member_key(default_name, tables_.self).in(set.copy->records).drain.date;
  absl::erase_if(failed_at_, [&](const auto& one) { return now - one.second > failure_remembered_for; });

  // The less the better.
  const auto drawbacks = [&, zone = set.terms_of(id_).zone](const Backend* one) {
    const auto failed = failed_at_.find(one->address);
    return std::pair(failed == failed_at_.end() ? Instant::min() : failed->second,
                     !zone.empty() && set.terms_of(one->id).zone == zone);
  };
  constexpr std::pair none(Instant::min(), false);
  wants_newer_set_ = false;
  for (size_t rank = 0; rank < copies_.size(); ++rank) {
    Copy& copy = copies_.at(rank);
    if (copy.unanswered_for > replace_heir_after) failed_at_[copy.heir] = now;
    wants_newer_set_ = wants_newer_set_ || copy.changed_at > set.set.counter;
    const Backend* best = copy.heir ? set.set.find(copy.heir) : nullptr;
    if (best != nullptr && !best->is_member()) best = nullptr;
    if (best != nullptr && drawbacks(best) == none) continue;
    wants_newer_set_ = wants_newer_set_ || bool{copy.heir};
    best = best_in(ring_from(set, tables_.self), rank + 1, best, copies_.at(1 - rank).heir, drawbacks);
    wants_newer_set_ = wants_newer_set_ || best == nullptr;
    if (const Ipv4 heir = best != nullptr ? best->address : Ipv4{}; heir != copy.heir) copy = {.heir = heir};
  }
}

void ListSender::queue_all(Copy& copy) const {
  copy.was_whole = false;
  for (uint32_t line = 0; line < lines_.size(); ++line) copy.queue(line);
}

void ListSender::take(Ipv4 from, const ListReceipt& receipt) {
  if (receipt.life != tables_.life) {
    const auto age_ms = static_cast<uint32_t>(std::min<uint64_t>(host_.clock_ms() - started_ms_, UINT32_MAX));
    return channel_.send(from, ListUpdates{.successor = Successor{machine_, age_ms}}, {}, Aim::control_path);
  }
  auto* copy = std::ranges::find(copies_, from, &Copy::heir);
  if (copy == copies_.end()) {
    // A former heir that is back may be a better choice than its stand-in, so it keeps its copy for now.
    if (failed_at_.erase(from) != 0) return;
    if (heirs() == 0 && !(lists_all_ && line_by_hash_.empty())) return;  // An old copy is better than none.
    const ConnectionList revocation{.life = tables_.life, .edition = edition_, .serial = ++serial_, .is_revoked = true};
    return channel_.send(from, ListUpdates{.will = revocation}, {}, Aim::control_path);
  }
  if (receipt.edition != edition_ || copy->unconfirmed.erase(receipt.serial) == 0) return;
  copy->unanswered_for = {};
  copy->changed_at = receipt.changed_at;
  failed_at_.erase(from);
  if (std::exchange(copy->first_serial, receipt.first_serial) != receipt.first_serial) queue_all(*copy);
  copy->was_whole = copy->was_whole || (lists_all_ && copy->unsent.empty());
}

// An heir that is not answering gets only heartbeats. A will that is empty needs none, and its heirs forget it.
void ListSender::send(size_t rank, Instant now) {
  Copy& copy = copies_.at(rank);
  absl::erase_if(copy.unconfirmed, [&](const auto& one) {
    if (now - one.second.sent_at < resend_after) return false;
    for (const uint32_t line : one.second.lines) copy.queue(line);
    return true;
  });
  const bool is_answering = copy.first_serial != 0 && copy.unanswered_for < 2 * heartbeat_interval;
  // The first message to a stranger only brings the link up.
  const bool is_new = copy.first_serial == 0 && copy.unanswered_for <= resend_after;
  bool must_send = is_new || now >= copy.sent_at + heartbeat_interval;
  while (std::exchange(must_send, false) ||
         (is_answering && !copy.unsent.empty() && copy.unconfirmed.size() < most_unconfirmed)) {
    ConnectionList will{tables_.life, edition_, ++serial_, id_, drain_date_, rank == 1};
    will.machine = machine_;
    will.is_whole = copy.was_whole;
    will.is_forsaken = is_forsaken_;
    will.clock_ms = static_cast<uint32_t>(host_.clock_ms());
    Unconfirmed& sent = copy.unconfirmed[will.serial] = {now};
    for (; is_answering && !copy.unsent.empty() && sent.lines.size() < ConnectionList::usual_amendments;
         copy.unsent.pop_front()) {
      const uint32_t line = copy.unsent.front();
      copy.is_unsent[line] = false;
      sent.lines.push_back(line);
      will.amendments.push_back({line, lines_[line]});
    }
    amendments_sent_ += sent.lines.size();
    copy.sent_at = now;
    channel_.send(copy.heir, ListUpdates{.will = std::move(will)}, {}, Aim::control_path);
  }
  is_busy_ = is_busy_ || (is_answering && !copy.unsent.empty());
}

void ListSender::tick(const SharedSet& set, Duration elapsed, Instant now) {
  read_new(now);
  read_again(elapsed, now);
  if (!set || !set->copy) return;  // In format 1, another gate may be of 0.5.0.
  // Balancers relay nothing for a backend that has left, not even its resets. So it falls silent, and its heirs act.
  const Backend* self = set->set.find(tables_.self);
  is_mute_ = (self == nullptr || !self->is_member()) && (is_mute_ || host_.reply_ways().has_relays());
  if (is_mute_) return;
  if (line_by_hash_.empty()) {
    wants_newer_set_ = false;
  } else if (now >= choose_at_) {
    choose_heirs(*set, now);
  }
  for (size_t rank = 0; rank < copies_.size(); ++rank) {
    Copy& copy = copies_.at(rank);
    const bool has_news = !copy.unsent.empty() || !copy.unconfirmed.empty();
    if (!copy.heir || (line_by_hash_.empty() && (!has_news || copy.unanswered_for > replace_heir_after))) continue;
    copy.unanswered_for += elapsed;
    send(rank, now);
  }
}

uint32_t ListSender::heirs() const {
  return std::ranges::count_if(
      copies_, [](const Copy& copy) { return copy.was_whole && copy.unanswered_for <= replace_heir_after; });
}

}  // namespace hover
