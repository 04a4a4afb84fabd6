#include "control/upgrade/dates.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr uint16_t date_weight = max_weight;
constexpr ptrdiff_t max_dated_ports = 64;

bool is_date(const Backend& entry) {
  return is_note(entry) && entry.weight == date_weight && entry.state == BackendState::abandoned;
}
bool is_text(const Backend& entry) { return is_note(entry) && entry.weight != date_weight; }
bool is_port(Subject named) { return named.address.value >> 16 == subject::port(0).address.value >> 16; }

uint64_t own_date(const Dates& dates, Subject named) {
  const auto found = dates.find(named);
  return found != dates.end() ? found->second : 0;
}

void raise(Dates& dates, Subject named, uint64_t date) {
  if (date > 0) dates[named] = std::max(dates[named], date);
}

// When any of the notes in these places of the settings' text last changed.
uint64_t written_at(const BackendSet& set, uint16_t first, uint16_t last) {
  uint64_t date = 0;
  for (const Backend& entry : set.backends) {
    if (is_text(entry) && entry.weight >= first && entry.weight <= last) date = std::max(date, entry.changed_at);
  }
  return date;
}

// The places follow from the encoding of ServiceSettings. The sixth has bytes of both addresses.
void add_unnoted(Dates& dates, const BackendSet& set, const ServiceSettings& settings) {
  const uint64_t seeded = seeded_at(set);
  const auto changed = [&](uint16_t first, uint16_t last, uint64_t explained = 0) {
    const uint64_t date = written_at(set, first, last);
    return date > std::max(seeded, explained) ? date : 0;
  };
  raise(dates, subject::ipv6, changed(7, 11));
  raise(dates, subject::ipv4, std::max(changed(4, 5), changed(6, 6, date_of(dates, subject::ipv6))));
  raise(dates, subject::drain_deadline, changed(12, 12));
  raise(dates, subject::mtu, changed(13, 13));

  uint64_t noted = 0;
  for (const auto& [named, date] : dates) noted = std::max(noted, is_port(named) ? date : 0);
  const uint64_t date = changed(14, date_weight, noted);
  for (const auto* ports : {&settings.ports, &settings.removed_ports}) {
    for (const uint16_t port : *ports) raise(dates, subject::port(port), date);
  }
}

Backend* note_of(Roster& roster, Subject named) {
  const auto found = std::ranges::find_if(
      roster.set.backends, [&](const Backend& entry) { return entry.address == named.address && is_date(entry); });
  return found != roster.set.backends.end() ? &*found : nullptr;
}

// The note of a port that has long been gone, if too many have one, or else a free id.
std::optional<BackendId> id_for(const BackendSet& set, Subject named) {
  std::vector<Backend> ports;
  std::ranges::copy_if(set.backends, std::back_inserter(ports),
                       [](const Backend& entry) { return is_date(entry) && is_port({entry.address}); });
  if (is_port(named) && std::ssize(ports) >= max_dated_ports) {
    const std::vector<uint16_t> open = settings_in(set).value_or(ServiceSettings{}).ports;
    return std::ranges::min(ports, {},
                            [&](const Backend& note) {
                              return std::pair(std::ranges::count(open, static_cast<uint16_t>(note.address.value)),
                                               note.changed_at);
                            })
        .id;
  }
  const std::vector<BackendId> ids = free_ids(set, 1);
  return ids.empty() ? std::nullopt : std::optional(ids.front());
}

// A set that is full of members goes without.
bool set_date(Roster& roster, Subject named, uint64_t date) {
  const Backend* note = note_of(roster, named);
  const std::optional<BackendId> id = note != nullptr ? note->id : id_for(roster.set, named);
  if (id) put_entry(roster, {*id, named.address, date_weight, BackendState::abandoned, 0, date}, true);
  return id.has_value();
}

// Each subject that the request names, and whether it has altered it.
std::map<Subject, bool> settings_named(const BackendSet& before, const BackendSet& after, const SettingsEdit& edit) {
  const ServiceSettings old = settings_in(before).value_or(ServiceSettings{});
  const ServiceSettings now = settings_in(after).value_or(ServiceSettings{});
  std::map<Subject, bool> named;
  if (edit.ipv4) named[subject::ipv4] = old.ipv4 != now.ipv4;
  if (edit.ipv6) named[subject::ipv6] = old.ipv6 != now.ipv6;
  if (edit.drain_deadline_s) named[subject::drain_deadline] = old.drain_deadline_s != now.drain_deadline_s;
  if (edit.mtu) named[subject::mtu] = old.mtu != now.mtu;
  for (const auto* ports : {&edit.add_ports, &edit.remove_ports}) {
    for (const uint16_t port : *ports) {
      named[subject::port(port)] = std::ranges::count(old.ports, port) != std::ranges::count(now.ports, port);
    }
  }
  if (edit.add_ports.empty() && edit.remove_ports.empty()) return named;
  // The text is about to stop telling which ports an older release has changed.
  for (const auto& [port, date] : dates_in(before)) {
    const auto notes_it = [&](const Backend& entry) {
      return entry.address == port.address && is_date(entry) && entry.changed_at == date;
    };
    if (is_port(port) && std::ranges::none_of(before.backends, notes_it)) named[port] = true;
  }
  return named;
}

// Whether the change has asked for this part of a backend that was `old` and is `now`. `target` is null if it is not
// listed. The end of a removal is nobody's request.
bool asks_for(Part part, Op op, const Target* target, const Backend& old, const Backend& now) {
  if (op == Op::finish || op == Op::crashed) return false;
  if (part == Part::weight)
    return op == Op::apply || (target != nullptr && target->weight) || (op == Op::add && !old.is_member());
  if (part == Part::place) return op != Op::drain && op != Op::weight;
  if (op != Op::apply) return op != Op::weight;
  const bool only_stays = old.state == BackendState::leaving && now.state == BackendState::draining;
  return (old.state != now.state && !only_stays) || (target != nullptr && target->state);
}

void date_backends(Roster& roster, const BackendSet& before, const Change& change, uint64_t fresh_since,
                   uint64_t counter) {
  absl::flat_hash_map<Ipv4, const Target*> targets;
  for (const Target& target : change.targets) targets[target.address] = &target;
  const Backend* list = note_of(roster, subject::list);
  const uint64_t listed = list != nullptr ? list->changed_at : 0;
  const PartNotes old_notes(before);
  std::vector<std::tuple<BackendId, Part, uint64_t>> dates;
  for (const Backend& old : before.backends) {
    Backend& now = roster.set.backends[index_of(old.id)];
    const Target* target = targets.contains(old.address) ? targets.at(old.address) : nullptr;
    if (is_note(old) || now.address != old.address || (target == nullptr && now == old)) continue;
    bool is_due = now != old;
    for (const Part part : all_parts) {
      const uint64_t date = std::max(old_notes.date_of(before, old, part), part == Part::drain ? 0 : listed);
      const bool asked = asks_for(part, change.op, target, old, now);
      is_due = is_due || (asked && date < fresh_since);
      dates.emplace_back(old.id, part, asked || date >= fresh_since ? counter : date);
    }
    if (is_due) {
      now.changed_at = roster.set.counter = counter;
    } else {
      dates.resize(dates.size() - all_parts.size());
    }
  }
  PartNotes notes(roster.set, fresh_since);
  for (const auto& [id, part, date] : dates) notes.set_date(roster, id, part, date);
}

}  // namespace

uint64_t date_of(const Dates& dates, Subject named) {
  return std::max(own_date(dates, named),
                  subject::is_backend(named) && named.part != Part::drain ? own_date(dates, subject::list) : 0);
}

Dates dates_in(const BackendSet& set) {
  Dates dates;
  const PartNotes notes(set);
  for (const Backend& entry : set.backends) {
    if (is_date(entry)) raise(dates, {entry.address}, entry.changed_at);
    if (is_note(entry)) continue;
    for (const Part part : all_parts) raise(dates, {entry.address, part}, notes.date_of(set, entry, part));
  }
  if (const std::optional<ServiceSettings> settings = settings_in(set)) add_unnoted(dates, set, *settings);
  return dates;
}

// The first bytes of the text are zero for every address, so they are written only once.
uint64_t seeded_at(const BackendSet& set) { return written_at(set, 1, 1); }

void date_request(Roster& roster, const BackendSet& before, const Change& change, uint64_t fresh_since,
                  uint64_t counter) {
  std::map<Subject, bool> named;
  if (change.op == Op::settings) named = settings_named(before, roster.set, change.settings);
  if (change.op == Op::stamps) named[subject::stamps] = before.settings.stamps != change.stamps;
  if (change.op == Op::apply) named[subject::list] = false;
  for (const auto& [one, altered] : named) {
    const Backend* note = note_of(roster, one);
    const bool is_due = altered || note == nullptr || note->changed_at < fresh_since;
    if (is_due && set_date(roster, one, counter)) roster.set.counter = counter;
  }
  if (fresh_since > 1) date_backends(roster, before, change, fresh_since, counter);
}

void write_dates(Roster& roster, const Dates& dates) {
  std::vector<Backend> dated;
  for (Backend& entry : roster.set.backends) {
    if (is_text(entry)) entry.changed_at = 1;  // Or it would be read as an older release's change.
    if (is_part_note(entry)) entry.changed_at = 0;
    if (is_note(entry) || !dates.contains({entry.address})) continue;
    entry.changed_at = 0;
    for (const Part part : all_parts)
      entry.changed_at = std::max(entry.changed_at, own_date(dates, {entry.address, part}));
    dated.push_back(entry);
  }
  for (const auto& [named, date] : dates) {
    if (!subject::is_backend(named)) set_date(roster, named, date);
  }
  PartNotes notes(roster.set);
  for (const Backend& entry : dated) {
    for (const Part part : all_parts) {
      notes.set_date(roster, entry.id, part, std::min(entry.changed_at, date_of(dates, {entry.address, part})));
    }
  }
}

}  // namespace hover
