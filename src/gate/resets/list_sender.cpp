#include "gate/resets/list_sender.hpp"

#include <bit>
#include <ranges>

#include "fleet/records/schema.hpp"

namespace hover {
namespace {

// Polls and lookups wait for a tick, so each does a millisecond or two of this work at most.
constexpr size_t most_unconfirmed = 32;
constexpr size_t placed_per_tick = 16'384;

// Two heirs tell so many clients in about two seconds. Each further part costs two more streams of messages.
constexpr size_t connections_per_part = 1 << 17;

constexpr Duration heartbeat_interval = 1s;
constexpr Duration resend_after = 500ms;
constexpr Duration replace_heir_after = 5s;
constexpr Duration choice_interval = 1s;
constexpr Duration failure_remembered_for = 5min;

// The members in order of zone and address, beginning with `self`. Empty if that is no member.
std::vector<const Backend*> ring_from(const SignedSet& set, Ipv4 self) {
  std::vector<std::tuple<std::string, uint32_t, const Backend*>> sorted;
  const Ipv4 node = set.node_of(self);
  for (const Backend& one : set.set.backends) {
    // A node's members die together.
    const bool is_elsewhere = one.address == self || set.node_of(one.address) != node;
    if (one.is_member() && is_elsewhere) sorted.emplace_back(set.terms_of(one.id).zone, one.address.value, &one);
  }
  std::ranges::sort(sorted);
  std::vector<const Backend*> ring(sorted.size());
  std::ranges::transform(sorted, ring.begin(), [](const auto& one) { return std::get<const Backend*>(one); });
  const auto own = std::ranges::find(ring, self, &Backend::address);
  if (own == ring.end()) return {};
  std::ranges::rotate(ring, own);
  return ring;
}

// The first other member with the fewest drawbacks, from `start` on. `best` may be null, and wins a tie.
const Backend* best_in(const std::vector<const Backend*>& ring, size_t start, const Backend* best, const auto& is_taken,
                       const auto& drawbacks) {
  for (size_t step = 0; step < ring.size(); ++step) {
    const Backend* one = ring[(start + step) % ring.size()];
    if (one == ring.front() || is_taken(one->address)) continue;
    if (best == nullptr || drawbacks(one) < drawbacks(best)) best = one;
  }
  return best;
}

}  // namespace

void ListSender::Copy::queue(uint32_t place) {
  if (!heir) return;
  if (place >= is_unsent.size()) is_unsent.resize(place + 1);
  if (!is_unsent[place]) unsent.push_back(place);
  is_unsent[place] = true;
}

bool ListSender::Copy::is_usable() const { return was_whole && unanswered_for <= replace_heir_after; }

void ListSender::Part::put(uint32_t place, uint32_t line) {
  lines[place] = line;
  if (line == vacant) vacancies.push_back(place);
  for (Copy& copy : copies) copy.queue(place);
}

ListEntry ListSender::entry_at(uint32_t line) const {
  if (line == Part::vacant || !connections_[line].is_open) return {};
  return {connections_[line].flow, connections_[line].send_next, connections_[line].receive_next};
}

void ListSender::follow_connections() {
  places_.resize(connections_.lines());
  if (!connections_.follow(followed_, [&](uint32_t line) { place(line); })) {
    for (uint32_t line = 0; line < places_.size(); ++line) place(line);
  }
  for (const size_t end = std::min(places_.size(), placed_ + placed_per_tick); placed_ < end; ++placed_) {
    if (!places_[placed_].is_set) place(placed_);
  }
}

// The line may have been given to another connection, which belongs in another part.
void ListSender::place(uint32_t line) {
  const ListEntry entry = entry_at(line);
  const uint8_t index = parts_.size() > 1 ? ListPart::index_for(hash_flow(tables_.key, entry.flow), parts_.size()) : 0;
  Place& place = places_[line];
  if (place.is_set && (!entry || place.part != index)) {
    parts_[place.part].put(place.index, Part::vacant);
    place = {};
  }
  if (!entry) return;
  Part& part = parts_[index];
  if (!place.is_set) {
    if (part.vacancies.empty()) {
      if (part.lines.size() == ConnectionList::max_lines) return;
      part.vacancies.push_back(part.lines.size());
      part.lines.emplace_back();
    }
    place = {part.vacancies.back(), index, true};
    part.vacancies.pop_back();
  }
  part.put(place.index, line);
}

// New parts make a new edition, which is copied afresh. So their number doubles, and falls only at a quarter.
void ListSender::choose_parts(const SignedSet& set) {
  const auto parts_for = [](size_t connections) {
    return std::min<size_t>(std::bit_ceil(1 + connections / connections_per_part), ListPart::most);
  };
  const size_t open = connections_.open_count();
  const size_t wanted = std::clamp(parts_.size(), parts_for(open), parts_for(4 * open));
  if (wanted == 1 && parts_.size() == 1) return;
  const size_t others = std::ranges::count_if(set.set.backends, &Backend::is_member) - 1;
  const size_t possible = set.is_upgrade_finished() ? std::bit_floor(std::max<size_t>(others / 2, 1)) : 1;
  wants_newer_set_ = wanted > possible;
  const size_t parts = std::min(wanted, possible);
  if (parts == parts_.size()) return;
  const std::vector<Part> former = std::exchange(parts_, std::vector<Part>(parts));
  for (size_t index = 0; index < std::min(parts, former.size()); ++index) {
    for (const size_t rank : {0, 1}) parts_[index].copies.at(rank).heir = former[index].copies.at(rank).heir;
  }
  edition_ = remix(edition_);
  places_.assign(places_.size(), {});
  placed_ = 0;
}

bool ListSender::is_heir(Ipv4 gate) const {
  return std::ranges::any_of(parts_,
                             [&](const Part& part) { return std::ranges::count(part.copies, gate, &Copy::heir) != 0; });
}

void ListSender::choose_heirs(const SignedSet& set, Instant now) {
  choose_at_ = now + choice_interval;
  const Backend* self = set.set.find(channel_.address());
  if (self == nullptr || !self->is_member()) return;
  id_ = self->id;
  drain_date_ = member_key(default_name, channel_.address()).in(set.copy->records).drain.date;
  absl::erase_if(failed_at_, [&](const auto& one) { return now - one.second > failure_remembered_for; });
  wants_newer_set_ = false;
  choose_parts(set);
  for (const size_t rank : {0, 1}) {
    for (Part& part : parts_) choose_heir(part.copies.at(rank), rank, set, now);
  }
}

// Neighbours in the ring tend to fail together, so the heirs are sought a third and two thirds of the way round. With
// three zones that is one in each of the others. An heir is kept while it answers, since a new one needs a whole copy.
void ListSender::choose_heir(Copy& copy, size_t rank, const SignedSet& set, Instant now) {
  // The less the better.
  const auto drawbacks = [&, zone = set.terms_of(id_).zone](const Backend* one) {
    const auto failed = failed_at_.find(one->address);
    return std::pair(failed == failed_at_.end() ? Instant::min() : failed->second,
                     !zone.empty() && set.terms_of(one->id).zone == zone);
  };
  constexpr std::pair none(Instant::min(), false);
  if (copy.unanswered_for > replace_heir_after) failed_at_[copy.heir] = now;
  wants_newer_set_ = wants_newer_set_ || copy.changed_at > set.set.counter;
  const Backend* best = copy.heir ? set.set.find(copy.heir) : nullptr;
  if (best != nullptr && !best->is_member()) best = nullptr;
  if (best != nullptr && drawbacks(best) == none) return;
  const std::vector<const Backend*> ring = ring_from(set, channel_.address());
  best =
      best_in(ring, ((rank + 1) * ring.size() + 1) / 3, best, std::bind_front(&ListSender::is_heir, this), drawbacks);
  wants_newer_set_ = wants_newer_set_ || copy.heir || best == nullptr;
  if (const Ipv4 heir = best != nullptr ? best->address : Ipv4{}; heir != copy.heir) copy = {.heir = heir};
}

void ListSender::take(Ipv4 from, const ListReceipt& receipt) {
  if (receipt.life != tables_.life) {
    const auto age_ms = static_cast<uint32_t>(std::min<uint64_t>(host_.clock_ms() - started_ms_, UINT32_MAX));
    return channel_.send(from, ListUpdates{.successor = Successor{machine_, age_ms}}, {}, Aim::control_path);
  }
  for (Part& part : parts_) {
    for (Copy& copy : part.copies) {
      if (copy.heir == from) return take(part, copy, receipt);
    }
  }
  // A former heir that is back may be a better choice than its stand-in, so it keeps its copy for now.
  if (failed_at_.erase(from) != 0) return;
  if (heirs() == 0 && !(lists_all() && connections_.open_count() == 0)) return;  // An old copy is better than none.
  const ConnectionList revocation{.life = tables_.life, .edition = edition_, .serial = ++serial_, .is_revoked = true};
  channel_.send(from, ListUpdates{.list = revocation}, {}, Aim::control_path);
}

void ListSender::take(Part& part, Copy& copy, const ListReceipt& receipt) {
  if (receipt.edition != edition_ || copy.unconfirmed.erase(receipt.serial) == 0) return;
  copy.unanswered_for = {};
  copy.changed_at = receipt.changed_at;
  failed_at_.erase(copy.heir);
  if (std::exchange(copy.first_serial, receipt.first_serial) != receipt.first_serial) {
    copy.was_whole = false;
    for (uint32_t place = 0; place < part.lines.size(); ++place) copy.queue(place);
  }
  copy.was_whole = copy.was_whole || (lists_all() && copy.unsent.empty());
}

// An heir that is not answering gets only heartbeats. A list that is empty needs none, and its heirs forget it.
void ListSender::send(uint8_t index, size_t rank, Instant now) {
  Copy& copy = parts_[index].copies.at(rank);
  absl::erase_if(copy.unconfirmed, [&](const auto& one) {
    if (now - one.second.sent_at < resend_after) return false;
    for (const uint32_t place : one.second.places) copy.queue(place);
    return true;
  });
  const bool is_answering = copy.first_serial != 0 && copy.unanswered_for < 2 * heartbeat_interval;
  // The first message to a stranger only brings the link up.
  const bool is_new = copy.first_serial == 0 && copy.unanswered_for <= resend_after;
  bool must_send = is_new || now >= copy.sent_at + heartbeat_interval;
  while (std::exchange(must_send, false) ||
         (is_answering && !copy.unsent.empty() && copy.unconfirmed.size() < most_unconfirmed / parts_.size())) {
    ConnectionList list{tables_.life, edition_, ++serial_, id_, drain_date_, rank == 1};
    list.machine = machine_;
    list.is_whole = copy.was_whole && heirs() != 0;  // An earlier edition may hold what is now in other parts.
    list.is_forsaken = is_forsaken_;
    list.clock_ms = static_cast<uint32_t>(host_.clock_ms());
    list.part = {index, static_cast<uint8_t>(parts_.size() - 1)};
    Unconfirmed& sent = copy.unconfirmed[list.serial] = {now};
    for (; is_answering && !copy.unsent.empty() && sent.places.size() < ConnectionList::usual_amendments;
         copy.unsent.pop_front()) {
      const uint32_t place = copy.unsent.front();
      copy.is_unsent[place] = false;
      sent.places.push_back(place);
      list.amendments.push_back({place, entry_at(parts_[index].lines[place])});
    }
    amendments_sent_ += sent.places.size();
    copy.sent_at = now;
    channel_.send(copy.heir, ListUpdates{.list = std::move(list)}, {}, Aim::control_path);
  }
  is_busy_ = is_busy_ || (is_answering && !copy.unsent.empty());
}

void ListSender::tick(const SharedSet& set, Duration elapsed, Instant now) {
  follow_connections();
  is_busy_ = placed_ < places_.size();
  if (!set) return;
  // Balancers relay nothing for a backend that has left, not even its resets. So it falls silent, and its heirs act.
  const Backend* self = set->set.find(channel_.address());
  is_mute_ = (self == nullptr || !self->is_member()) && (is_mute_ || host_.reply_ways().has_relays());
  if (is_mute_) return;
  const bool is_empty = connections_.open_count() == 0;
  if (is_empty) {
    wants_newer_set_ = false;
  } else if (now >= choose_at_) {
    choose_heirs(*set, now);
  }
  for (size_t index = 0; index < parts_.size(); ++index) {
    for (const size_t rank : {0, 1}) {
      Copy& copy = parts_[index].copies.at(rank);
      const bool has_news = !copy.unsent.empty() || !copy.unconfirmed.empty();
      if (!copy.heir || (is_empty && (!has_news || copy.unanswered_for > replace_heir_after))) continue;
      copy.unanswered_for += elapsed;
      send(index, rank, now);
    }
  }
}

uint32_t ListSender::heirs() const {
  const auto heirs_of = [](const Part& part) { return std::ranges::count_if(part.copies, &Copy::is_usable); };
  return std::ranges::min(parts_ | std::views::transform(heirs_of));
}

std::vector<Flow> ListSender::some_flows(size_t most, uint64_t random) const {
  constexpr size_t most_looked_at = 65'536;
  const size_t lines = connections_.lines();
  const size_t step = std::max<size_t>(connections_.open_count() / std::max<size_t>(most, 1), 1);
  std::vector<Flow> flows;
  for (size_t offset = 0; offset < std::min(lines, step * most_looked_at) && flows.size() < most; offset += step) {
    if (const ListEntry entry = entry_at((random % lines + offset) % lines)) flows.push_back(entry.flow);
  }
  return flows;
}

}  // namespace hover
