#include "control/dates.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace hover {
namespace {

constexpr uint16_t date_weight = max_weight;
constexpr ptrdiff_t max_dated_ports = 64;

bool is_date(const Backend& entry) { return is_note(entry) && entry.weight == date_weight; }
bool is_text(const Backend& entry) { return is_note(entry) && entry.weight != date_weight; }
bool is_port(Ipv4 named) { return named.value >> 16 == subject::port(0).value >> 16; }

void raise(Dates& dates, Ipv4 named, uint64_t date) {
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

Backend* note_of(Roster& roster, Ipv4 named) {
  const auto found = std::ranges::find_if(
      roster.set.backends, [&](const Backend& entry) { return entry.address == named && is_date(entry); });
  return found != roster.set.backends.end() ? &*found : nullptr;
}

// The note of a port that has long been gone, if too many have one, or else a free id.
std::optional<BackendId> id_for(const BackendSet& set, Ipv4 named) {
  std::vector<Backend> ports;
  std::ranges::copy_if(set.backends, std::back_inserter(ports),
                       [](const Backend& entry) { return is_date(entry) && is_port(entry.address); });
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
bool set_date(Roster& roster, Ipv4 named, uint64_t date) {
  const Backend* note = note_of(roster, named);
  const std::optional<BackendId> id = note != nullptr ? note->id : id_for(roster.set, named);
  if (id) put_entry(roster, {*id, named, date_weight, BackendState::abandoned, 0, date}, true);
  return id.has_value();
}

// Each subject that the request names, and whether it has altered it.
std::map<Ipv4, bool> settings_named(const BackendSet& before, const BackendSet& after, const SettingsEdit& edit) {
  const ServiceSettings old = settings_in(before).value_or(ServiceSettings{});
  const ServiceSettings now = settings_in(after).value_or(ServiceSettings{});
  std::map<Ipv4, bool> named;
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
      return entry.address == port && is_date(entry) && entry.changed_at == date;
    };
    if (is_port(port) && std::ranges::none_of(before.backends, notes_it)) named[port] = true;
  }
  return named;
}

}  // namespace

uint64_t date_of(const Dates& dates, Ipv4 named) {
  const auto own = [&](Ipv4 key) {
    const auto found = dates.find(key);
    return found != dates.end() ? found->second : 0;
  };
  return std::max(own(named), subject::is_backend(named) ? own(subject::list) : 0);
}

Dates dates_in(const BackendSet& set) {
  Dates dates;
  for (const Backend& entry : set.backends) {
    if (!is_text(entry)) raise(dates, entry.address, entry.changed_at);
  }
  if (const std::optional<ServiceSettings> settings = settings_in(set)) add_unnoted(dates, set, *settings);
  return dates;
}

// The first bytes of the text are zero for every address, so they are written only once.
uint64_t seeded_at(const BackendSet& set) { return written_at(set, 1, 1); }

void date_request(Roster& roster, const BackendSet& before, const Change& change, uint64_t own_since,
                  uint64_t counter) {
  std::map<Ipv4, bool> named;
  if (change.op == Op::settings) named = settings_named(before, roster.set, change.settings);
  if (change.op == Op::stamps) named[subject::stamps] = before.settings.stamps != change.stamps;
  if (change.op == Op::apply) named[subject::list] = false;
  for (const auto& [one, altered] : named) {
    const Backend* note = note_of(roster, one);
    const bool is_due = altered || note == nullptr || note->changed_at < own_since;
    if (is_due && set_date(roster, one, counter)) roster.set.counter = counter;
  }

  if (change.op == Op::apply) return;
  absl::flat_hash_set<Ipv4> targets;
  for (const Target& target : change.targets) targets.insert(target.address);
  for (Backend& entry : roster.set.backends) {
    if (entry.changed_at >= own_since || is_note(entry) || !targets.contains(entry.address)) continue;
    entry.changed_at = roster.set.counter = counter;
  }
}

void write_dates(Roster& roster, const Dates& dates) {
  for (Backend& entry : roster.set.backends) {
    const auto date = dates.find(entry.address);
    if (is_text(entry)) entry.changed_at = 1;  // Or it would be read as an older release's change.
    if (!is_note(entry) && date != dates.end()) entry.changed_at = date->second;
  }
  for (const auto& [named, date] : dates) {
    if (!subject::is_backend(named)) set_date(roster, named, date);
  }
}

}  // namespace hover
