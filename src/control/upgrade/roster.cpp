#include "control/upgrade/roster.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "control/last_server.hpp"
#include "control/upgrade/parts.hpp"
#include "fleet/maglev.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

class UnknownBackend : public Error {
 public:
  using Error::Error;
};

Posting posting_of(const Backend& backend) {
  return backend.is_member() ? Posting{backend.state, backend.weight} : Posting{};
}

bool keeps_its_id(const Backend& entry) { return is_note(entry) && !is_part_note(entry); }

// Makes one change to a copy of the roster, and throws if it has to be refused.
class Edit {
 public:
  Edit(const Roster& before, const Change& change, uint64_t counter)
      : before_(before), change_(change), counter_(counter), after_(before), settings_(settings_in(before.set)) {
    for (const Target& target : change.targets) entries_.emplace(target.address, std::nullopt);
    for (const Backend& backend : before.set.backends) {
      if (const auto named = entries_.find(backend.address); named != entries_.end()) named->second = backend.id;
    }
  }

  Roster run() && {
    for (const Target& target : change_.targets) edit(target);
    if (change_.op == Op::apply) remove_unlisted();
    admit_newcomers();
    edit_settings();
    mark_changes();
    if (change_.op == Op::add || change_.op == Op::weight || change_.op == Op::apply) {
      check_weights(after_.set.backends);
    }
    if (change_.op == Op::add || change_.op == Op::apply || change_.op == Op::settings) check_service_address();
    const bool sweeping = change_.op == Op::apply || (change_.op == Op::remove && change_.targets.size() > 1);
    if (sweeping && !change_.force) check_capacity();
    if (change_.survey && !change_.force) check_last_server(before_.set, after_.set, *change_.survey);
    return std::move(after_);
  }

 private:
  void edit(const Target& target) {
    const std::optional<BackendId> id = entries_.at(target.address);
    if (change_.op == Op::add || change_.op == Op::apply) {
      if (id) {
        enrol(entry(*id), target);
      } else {
        newcomers_.push_back(&target);
      }
    } else if (id && entry(*id).is_member()) {
      edit_member(entry(*id), target);
    } else if (change_.op == Op::drain || change_.op == Op::undrain || change_.op == Op::weight ||
               (change_.op == Op::remove && !id)) {
      throw UnknownBackend("backends: {} is not in the set; check the address, or add it first", target.address);
    }
  }

  void edit_member(Backend& backend, const Target& target) {
    switch (change_.op) {
      case Op::drain:
        return move(backend, backend.state == BackendState::active ? BackendState::draining : backend.state);
      case Op::undrain:
        return move(backend, BackendState::active);
      case Op::weight:
        backend.weight = target.weight.value_or(backend.weight);
        return;
      case Op::remove:
        return move(backend, change_.force ? BackendState::abandoned : BackendState::leaving);
      case Op::finish:
        if (backend.state != BackendState::leaving || backend.drain != target.drain) return;
        return move(backend, target.state.value_or(BackendState::abandoned));
      case Op::crashed:
        after_.crashed[index_of(backend.id)] = true;
        return;
      default:
        return;
    }
  }

  void enrol(Backend& backend, const Target& target) {
    const bool listed = change_.op == Op::apply;
    if (!backend.is_member() || backend.changed_at == 0) check_not_a_node("a backend", target.address);
    backend.weight = target.weight.value_or(backend.is_member() && !listed ? backend.weight : 1);
    const bool deploying = listed && backend.drain != 0;
    move(backend, target.state.value_or(deploying ? BackendState::draining : BackendState::active));
  }

  // A drain keeps its id, and so its deadline, from draining to leaving and back.
  void move(Backend& backend, BackendState state) {
    const size_t index = index_of(backend.id);
    if (state == BackendState::abandoned) after_.crashed[index] = true;
    backend.state = state == BackendState::removed && after_.crashed[index] ? BackendState::abandoned : state;
    if (state != BackendState::draining && state != BackendState::leaving) {
      backend.drain = 0;
    } else if (backend.drain == 0 || has_other_deadline(backend)) {
      // The fleet's deadline is copied in, so that no later change of it can cut this drain short.
      const auto usual = settings_ ? std::optional(settings_->drain_deadline_s) : std::nullopt;
      backend.drain = drain_id({after_.set.epoch, counter_}, change_.deadline_s ? change_.deadline_s : usual);
    }
  }

  [[nodiscard]] bool has_other_deadline(const Backend& backend) const {
    return change_.deadline_s && deadline_of(backend.drain, {}) != *change_.deadline_s * 1s;
  }

  void remove_unlisted() {
    for (Backend& backend : after_.set.backends) {
      if (backend.is_member() && !entries_.contains(backend.address)) move(backend, BackendState::leaving);
    }
  }

  // Runs after returning addresses have taken their old ids back.
  void admit_newcomers() {
    const std::vector<BackendId> ids = take_ids(newcomers_.size());
    for (size_t i = 0; i < ids.size(); ++i) {
      check_rested(entry(ids[i]));
      after_.crashed[index_of(ids[i])] = false;
      entry(ids[i]) = {.id = ids[i], .address = newcomers_[i]->address};
      enrol(entry(ids[i]), *newcomers_[i]);
    }
  }

  void check_rested(const Backend& former) const {
    if (former.state != BackendState::abandoned || former.changed_at < change_.resting_from || change_.force) return;
    throw Error(
        "backends: the only free ids were lost with their connections, and phones of {} may still carry one; add a "
        "former address again, remove an empty backend first, or wait three hours",
        former.address);
  }

  [[noreturn]] void refuse_as_full() const {
    throw Error("backends: the set holds {} at most, those still leaving included; remove some first",
                max_backends - std::ranges::count_if(after_.set.backends, keeps_its_id));
  }

  std::vector<BackendId> take_ids(size_t count) {
    std::vector<BackendId> ids = free_ids(after_.set, count);
    if (ids.size() < count) refuse_as_full();
    for (const BackendId id : ids) {
      const size_t size = std::max<size_t>(after_.set.backends.size(), index_of(id) + 1);
      after_.set.backends.resize(size);
      after_.crashed.resize(size);
    }
    return ids;
  }

  void edit_settings() {
    FleetSettings& settings = after_.set.settings;
    if (change_.op == Op::stamps && settings.stamps != change_.stamps) settings = {change_.stamps, counter_};
    if (change_.op == Op::rekey) settings.changed_at = counter_;
    if (change_.op != Op::settings) return;
    const ServiceSettings wanted = edited(settings_.value_or(ServiceSettings{}), change_.settings, change_.force);
    if (wanted == settings_) return;
    if (settings_ && wanted.drain_deadline_s != settings_->drain_deadline_s) check_drains_have_deadlines();
    if (change_.settings.ipv4 && wanted.ipv4) check_not_a_node("the service", {load32(wanted.ipv4.data())});
    if (!put_settings(after_, wanted)) refuse_as_full();
    settings.changed_at = counter_;
  }

  // A drain that 0.3.0 began has no deadline of its own, and would take the new one.
  void check_drains_have_deadlines() const {
    for (const Backend& backend : before_.set.backends) {
      if (backend.drain == 0 || (backend.drain & drain_has_deadline) != 0) continue;
      throw Error(
          "drain_deadline_s: it would apply to the drain of {}, which an earlier release began; end that drain first, "
          "or repeat it with a deadline of its own",
          backend.address);
    }
  }

  void check_not_a_node(std::string_view what, Ipv4 address) const {
    if (std::ranges::count(change_.nodes, address) == 0) return;
    throw Error("{} is a controller, a balancer or a router; {} needs an address of its own", address, what);
  }

  void check_service_address() const {
    const auto settings = settings_in(after_.set);
    if (!settings || !settings->ipv4) return;
    const Backend* backend = after_.set.find({load32(settings->ipv4.data())});
    if (backend == nullptr || !backend->is_member() || (backend->changed_at != counter_ && change_.op != Op::settings))
      return;
    throw Error("{} cannot be both the service's address and a backend's; a backend needs an address of its own",
                backend->address);
  }

  void mark_changes() {
    const std::vector<Backend>& old = before_.set.backends;
    for (Backend& backend : after_.set.backends) {
      const size_t index = index_of(backend.id);
      if (index >= old.size() || backend != old[index]) backend.changed_at = counter_;
    }
    if (after_.set != before_.set) after_.set.counter = counter_;
  }

  // Newcomers earn no credit: a list of wrong addresses would look like a full replacement.
  void check_capacity() const {
    uint64_t active = 0;
    uint64_t lost = 0;
    for (const Backend& backend : before_.set.backends) {
      if (backend.state != BackendState::active) continue;
      active += backend.weight;
      if (after_.set.backends[index_of(backend.id)].state != BackendState::active) lost += backend.weight;
    }
    if (2 * lost <= active) return;
    throw Error(
        "backends: this takes {} of the active weight of {} out of service, and half is the most for one change; "
        "drain them first, go in steps, or force it",
        lost, active);
  }

  Backend& entry(BackendId id) { return after_.set.backends[index_of(id)]; }

  const Roster& before_;
  const Change& change_;
  uint64_t counter_;
  Roster after_;
  std::optional<ServiceSettings> settings_;                      // Before the change.
  absl::flat_hash_map<Ipv4, std::optional<BackendId>> entries_;  // Of the targets. An address has one entry at most.
  std::vector<const Target*> newcomers_;
};

}  // namespace

const char* to_string(Op op) {
  constexpr std::array names = {"add",    "drain",   "undrain", "weight",  "remove", "apply",
                                "stamps", "restore", "finish",  "crashed", "rekey",  "settings"};
  return names.at(static_cast<size_t>(op));
}

Effect apply_change(Roster& roster, const Change& change, uint64_t counter) {
  try {
    Roster after = Edit(roster, change, counter).run();
    Effect effect = compare_sets(roster.set, after.set);
    roster = std::move(after);
    return effect;
  } catch (const UnknownBackend& error) {
    return {.ruling = Ruling::unknown_backend, .reason = error.what()};
  } catch (const Error& error) {
    return {.ruling = Ruling::conflict, .reason = error.what()};
  }
}

Effect compare_sets(const BackendSet& before, const BackendSet& after) {
  Effect effect{.stamps_before = before.settings.stamps, .stamps_after = after.settings.stamps};
  for (size_t index = 0; index < after.backends.size(); ++index) {
    const Backend& backend = after.backends[index];
    const bool known = index < before.backends.size() && before.backends[index].address == backend.address;
    const Posting old = known ? posting_of(before.backends[index]) : Posting{};
    const bool new_deadline =
        known && backend.is_member() && backend.drain != 0 && backend.drain != before.backends[index].drain;
    if (old != posting_of(backend) || new_deadline)
      effect.changed.push_back({backend.address, old, posting_of(backend)});
  }
  effect.count = effect.changed.size();
  const ServiceSettings none;
  effect.reason = describe_difference(settings_in(before).value_or(none), settings_in(after).value_or(none));
  return effect;
}

void put_entry(Roster& roster, const Backend& entry, bool crashed) {
  const size_t index = index_of(entry.id);
  if (index >= roster.crashed.size()) {
    roster.set.backends.resize(index + 1);
    roster.crashed.resize(index + 1);
  }
  roster.set.backends[index] = entry;
  roster.crashed[index] = crashed;
}

// Notes that are left over stay, and are ignored.
bool put_settings(Roster& roster, const ServiceSettings& settings) {
  Roster after = roster;
  std::vector<Backend> notes = notes_for(settings);
  for (Backend& old : after.set.backends) {
    if (is_note(old) && old.weight <= notes.size()) old.address = std::exchange(notes[old.weight - 1].address, {});
  }
  std::erase_if(notes, [](const Backend& note) { return !note.address; });
  const std::vector<BackendId> ids = free_ids(after.set, notes.size());
  if (ids.size() < notes.size()) return false;
  for (size_t i = 0; i < ids.size(); ++i) {
    notes[i].id = ids[i];
    put_entry(after, notes[i], true);
  }
  roster = std::move(after);
  return true;
}

std::vector<BackendId> free_ids(const BackendSet& set, size_t count) {
  std::vector<BackendId> ids;
  for (size_t id = set.backends.size(); id < max_backends && ids.size() < count; ++id) ids.push_back(backend_id(id));
  if (ids.size() == count) return ids;

  std::vector<std::tuple<BackendState, uint64_t, BackendId>> former;
  for (const Backend& backend : set.backends) {
    if (!backend.is_member() && !keeps_its_id(backend))
      former.emplace_back(backend.state, backend.changed_at, backend.id);
  }
  std::ranges::sort(former);
  former.resize(std::min(former.size(), count - ids.size()));
  for (const auto& [state, since, id] : former) ids.push_back(id);
  return ids;
}

}  // namespace hover
