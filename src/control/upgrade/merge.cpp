#include "control/upgrade/merge.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "fleet/base/text.hpp"

namespace hover {
namespace {

using Entries = absl::flat_hash_map<Ipv4, Backend>;

Entries entries_of(const BackendSet& set) {
  Entries entries;
  for (const Backend& entry : set.backends) {
    if (!is_note(entry)) entries.insert_or_assign(entry.address, entry);
  }
  return entries;
}

// An address that the set lacks, and that was last asked for before this, may have left and lost its id to another.
uint64_t forgotten_before(const BackendSet& set) {
  if (set.backends.size() < max_backends) return 0;
  uint64_t oldest = set.counter + 1;
  for (const Backend& entry : set.backends) {
    if (entry.state == BackendState::removed && !is_note(entry)) oldest = std::min(oldest, entry.changed_at);
  }
  return oldest;
}

// Only `drain` names a backend's drain and not its place. So this shows one even after the end of a removal.
bool drained_last(const History& history, Ipv4 address) {
  return date_of(history.dates, {address, Part::drain}) > date_of(history.dates, {address, Part::place});
}

bool lists(const std::vector<uint16_t>& ports, uint16_t port) { return std::ranges::count(ports, port) > 0; }

class Merger {
 public:
  Merger(const History& base, const History& other, bool other_seeded_first, uint64_t counter)
      : base_(base), other_(other), other_seeded_first_(other_seeded_first), counter_(counter), merged_{base} {}

  Merged run() && {
    for (const auto& [named, date] : other_.dates) {
      if (!subject::is_backend(named) && other_wins(named)) merged_.history.dates[named] = date;
    }
    if (other_wins(subject::stamps)) roster().set.settings.stamps = other_.roster.set.settings.stamps;
    merge_known_backends();
    admit_others();
    merge_settings();
    merged_.altered = roster().set != base_.roster.set || has_new_dates();
    return std::move(merged_);
  }

 private:
  [[nodiscard]] bool other_wins(Subject named) const {
    return date_of(other_.dates, named) > date_of(base_.dates, named);
  }
  [[nodiscard]] bool other_sets(Subject named) const {
    return other_wins(named) || (other_seeded_first_ && date_of(base_.dates, named) == 0);
  }

  // A date for stamps that has no note is only a bound, and no reason for a new epoch.
  [[nodiscard]] bool has_new_dates() const {
    const bool stamps_are_noted = dates_in(other_.roster.set).contains(subject::stamps);
    return std::ranges::any_of(merged_.history.dates, [&](const auto& one) {
      const auto old = base_.dates.find(one.first);
      return (old == base_.dates.end() || old->second != one.second) &&
             (one.first != subject::stamps || stamps_are_noted);
    });
  }

  void merge_known_backends() {
    const Entries theirs = entries_of(other_.roster.set);
    for (Backend& entry : roster().set.backends) {
      if (is_note(entry)) continue;
      const auto found = theirs.find(entry.address);
      take(entry,
           found != theirs.end() ? found->second : Backend{.weight = entry.weight, .state = BackendState::removed});
    }
  }

  // Each keeps its id if it can, since its clients carry that. Former members come too while there is room, since their
  // dates keep older backups from bringing them back.
  void admit_others() {
    const Entries known = entries_of(base_.roster.set);
    const uint64_t forgotten = forgotten_before(base_.roster.set);
    std::vector<Backend> displaced;
    for (const Backend& theirs : other_.roster.set.backends) {
      if (is_note(theirs) || known.contains(theirs.address)) continue;
      if (!other_wins({theirs.address}) || date_of(other_.dates, {theirs.address}) < forgotten) continue;
      if (vacate(theirs.id)) {
        admit(theirs, theirs.id);
      } else {
        displaced.push_back(theirs);
      }
    }
    std::ranges::stable_partition(displaced, &Backend::is_member);
    for (const Backend& theirs : displaced) {
      if (!theirs.is_member() && roster().set.backends.size() == max_backends) return;
      const std::vector<BackendId> ids = free_ids(roster().set, 1);
      if (ids.empty()) {
        merged_.left_out = fmt::format("the backend {}", theirs.address);
        return;
      }
      admit(theirs, ids.front());
    }
  }

  // A note gives way. Those of parts are written anew after a merge.
  bool vacate(BackendId id) {
    pad_to(roster(), id);
    Backend holder = roster().set.backends[index_of(id)];
    if (is_part_note(holder)) return true;
    if (!is_note(holder) || roster().set.backends.size() == max_backends) return false;
    holder.id = backend_id(roster().set.backends.size());
    put_entry(roster(), holder, roster().crashed[index_of(id)]);
    return true;
  }

  void admit(const Backend& theirs, BackendId id) {
    Backend entry{id, theirs.address, theirs.weight, theirs.state};
    if (theirs.drain != 0) entry.drain = new_drain(theirs.drain, other_);
    for (const Part part : all_parts) take_date({entry.address, part});
    put_entry(roster(), entry, other_.roster.crashed[index_of(theirs.id)]);
  }

  void take_date(Subject named) { merged_.history.dates[named] = date_of(other_.dates, named); }

  // Each part comes from the side that was asked for it last.
  void take(Backend& entry, const Backend& theirs) {
    const Backend ours = entry;
    const History& last_drainer = other_wins({ours.address, Part::drain}) ? other_ : base_;
    const auto last_asked = [&](Part part) {
      if (!other_wins({ours.address, part})) return ours;
      take_date({ours.address, part});
      return theirs;
    };
    const Backend placed = last_asked(Part::place);
    const Backend drained = last_asked(Part::drain);
    entry.weight = last_asked(Part::weight).weight;
    if (!placed.is_member()) {
      if (!ours.is_member()) return;
      entry.state = BackendState::leaving;
      if (entry.drain == 0) entry.drain = new_drain(0, base_);
      return;
    }

    const bool leaves = placed.state == BackendState::leaving;
    const uint64_t drain = !drained.is_member() || (leaves && drained.drain == 0) ? placed.drain : drained.drain;
    if (drain == 0 && !drained.is_member() && drained_last(last_drainer, ours.address)) {
      entry.state = BackendState::draining;
      if (entry.drain == 0) entry.drain = new_drain(0, base_);
      return;
    }
    entry.state = drain == 0 ? BackendState::active : BackendState::draining;
    if (leaves) entry.state = BackendState::leaving;
    // Under an old name a drain could end early, since nodes remember when that began.
    if (drain != entry.drain) entry.drain = drain == 0 ? 0 : new_drain(drain, other_);
  }

  [[nodiscard]] uint64_t new_drain(uint64_t like, const History& source) const {
    const std::optional<ServiceSettings> settings = settings_in(source.roster.set);
    const Duration deadline = deadline_of(like, settings ? settings->drain_deadline_s * 1s : 0s);
    if (deadline == 0s && (like & drain_has_deadline) == 0) return drain_id({base_.roster.set.epoch, counter_});
    return drain_id({base_.roster.set.epoch, counter_}, static_cast<uint32_t>(deadline / 1s));
  }

  void merge_settings() {
    const std::optional<ServiceSettings> ours = settings_in(base_.roster.set);
    const std::optional<ServiceSettings> theirs = settings_in(other_.roster.set);
    if (!theirs) return;
    // Settings that nobody has asked for are no reason to overrule a silent balancer with a new epoch.
    if (!ours && std::ranges::none_of(other_.dates, [](const auto& one) { return !subject::is_backend(one.first); }))
      return;
    const ServiceSettings wanted = ours ? merged_settings(*ours, *theirs) : *theirs;
    if (wanted != ours && !put_settings(roster(), wanted)) merged_.left_out = "the settings";
  }

  // The service keeps an address and a port, even if each side has taken away the one that the other kept.
  ServiceSettings merged_settings(const ServiceSettings& ours, const ServiceSettings& theirs) {
    ServiceSettings wanted = ours;
    if (other_sets(subject::ipv4)) wanted.ipv4 = theirs.ipv4;
    if (other_sets(subject::ipv6)) wanted.ipv6 = theirs.ipv6;
    if (!wanted.ipv4 && !wanted.ipv6) std::tie(wanted.ipv4, wanted.ipv6) = std::tie(ours.ipv4, ours.ipv6);
    if (other_sets(subject::drain_deadline)) wanted.drain_deadline_s = theirs.drain_deadline_s;
    if (other_sets(subject::mtu)) wanted.mtu = theirs.mtu;

    const auto closes = [&](uint16_t port) { return other_sets(subject::port(port)) && !lists(theirs.ports, port); };
    const auto opens = [&](uint16_t port) { return other_sets(subject::port(port)) && !lists(ours.ports, port); };
    std::erase_if(wanted.ports, closes);
    std::ranges::copy_if(theirs.ports, std::back_inserter(wanted.ports), opens);
    if (wanted.ports.empty()) wanted.ports = ours.ports;
    if (wanted.ports.size() > Service::max_ports) {
      merged_.left_out = fmt::format("the port {}", wanted.ports.back());
      wanted.ports.resize(Service::max_ports);
    }

    std::vector<uint16_t>& removed = wanted.removed_ports;
    std::ranges::copy_if(theirs.removed_ports, std::back_inserter(removed), [&](uint16_t port) {
      return other_wins(subject::port(port)) && !lists(ours.removed_ports, port) && !lists(ours.ports, port);
    });
    std::ranges::copy(ours.ports, std::back_inserter(removed));
    std::erase_if(removed, [&](uint16_t port) { return lists(wanted.ports, port); });
    while (wanted.ports.size() + removed.size() > Service::max_ports) removed.erase(removed.begin());
    return wanted;
  }

  Roster& roster() { return merged_.history.roster; }

  const History& base_;
  const History& other_;
  bool other_seeded_first_;
  uint64_t counter_;
  Merged merged_;
};

}  // namespace

Merged merge(const History& base, const History& other, bool other_seeded_first, uint64_t counter) {
  return Merger(base, other, other_seeded_first, counter).run();
}

void keep_ids(Roster& merged, const BackendSet& in_use) {
  Entries entries = entries_of(merged.set);
  for (const Backend& member : in_use.backends) {
    const auto found = entries.find(member.address);
    if (!member.is_member() || found == entries.end() || found->second.id == member.id) continue;
    pad_to(merged, member.id);
    Backend moved = found->second;
    Backend holder = merged.set.backends[index_of(member.id)];
    const bool moved_crashed = merged.crashed[index_of(moved.id)];
    const bool holder_crashed = merged.crashed[index_of(holder.id)];
    std::swap(moved.id, holder.id);
    put_entry(merged, moved, moved_crashed);
    put_entry(merged, holder, holder_crashed);
    if (!is_note(holder)) entries.at(holder.address) = holder;
  }
}

}  // namespace hover
