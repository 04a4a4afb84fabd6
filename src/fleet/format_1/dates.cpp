#include "fleet/format_1/dates.hpp"

#include <algorithm>

#include "fleet/set/drain.hpp"

namespace hover {
namespace {

constexpr uint16_t date_weight = max_weight;
constexpr uint32_t first_network_of_parts = 0xef02;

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
  // The first bytes of the text are zero for every address, so only the seeding from fleet.toml writes them.
  const uint64_t seeded = written_at(set, 1, 1);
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
    for (const ServicePort port : *ports) raise(dates, subject::port(port.number), date);
  }
}

// A part's note has the part and the backend's id in its address, and the date in its `drain`. It holds only while it
// has the backend's `changed_at`.
uint64_t date_of_part(const std::map<Ipv4, const Backend*>& notes, const Backend& entry, Part part) {
  const auto found = notes.find({(first_network_of_parts + static_cast<uint32_t>(part)) << 16 | index_of(entry.id)});
  const bool holds = found != notes.end() && found->second->changed_at == entry.changed_at;
  return holds ? drain_counter(found->second->drain) : entry.changed_at;
}

}  // namespace

uint64_t date_of(const Dates& dates, Subject named) {
  return std::max(own_date(dates, named),
                  subject::is_backend(named) && named.part != Part::drain ? own_date(dates, subject::list) : 0);
}

Dates dates_in(const BackendSet& set) {
  Dates dates;
  std::map<Ipv4, const Backend*> notes;
  for (const Backend& entry : set.backends) {
    if (is_note(entry) && entry.weight == date_weight) notes[entry.address] = &entry;
  }
  for (const Backend& entry : set.backends) {
    if (is_date(entry)) raise(dates, {entry.address}, entry.changed_at);
    if (is_note(entry)) continue;
    for (const Part part : {Part::place, Part::drain, Part::weight})
      raise(dates, {entry.address, part}, date_of_part(notes, entry, part));
  }
  if (const std::optional<ServiceSettings> settings = settings_in(set)) add_unnoted(dates, set, *settings);
  return dates;
}

}  // namespace hover
