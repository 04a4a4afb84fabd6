#include "control/upgrade/roster.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "control/changes/guards.hpp"
#include "control/changes/last_server.hpp"
#include "control/upgrade/parts.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/maglev.hpp"

namespace hover {
namespace {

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
    if (sets_weights(change_)) check_weights(after_.set.backends);
    check_result(change_, before_.set, after_.set, settings_in(after_.set));
    if (change_.survey && !change_.force)
      check_pools(change_, {before_.set}, {.set = after_.set, .service = settings_in(after_.set)});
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
      refuse_as_unknown(target.address);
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
    if (!backend.is_member() || backend.changed_at == 0) check_not_a_node(change_, "a backend", target.address);
    backend.weight = target.weight.value_or(backend.is_member() && !listed ? backend.weight : 1);
    const bool deploying = listed && backend.drain != 0;
    move(backend, target.state.value_or(deploying ? BackendState::draining : BackendState::active),
         target.state.has_value());
  }

  // A drain keeps its id, and so its deadline, from draining to leaving and back. One that its gate holds starts afresh
  // if it `is_asked` for.
  void move(Backend& backend, BackendState state, bool is_asked = true) {
    const size_t index = index_of(backend.id);
    if (state == BackendState::abandoned) after_.crashed[index] = true;
    backend.state = state == BackendState::removed && after_.crashed[index] ? BackendState::abandoned : state;
    if (state != BackendState::draining && state != BackendState::leaving) {
      backend.drain = 0;
    } else if (backend.drain == 0 || has_other_deadline(backend) ||
               (is_asked && std::ranges::count(change_.holding, backend.address) != 0)) {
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
      check_rested(change_, entry(ids[i]));
      after_.crashed[index_of(ids[i])] = false;
      entry(ids[i]) = {.id = ids[i], .address = newcomers_[i]->address};
      enrol(entry(ids[i]), *newcomers_[i]);
    }
  }

  [[noreturn]] void refuse_as_full() const {
    hover::refuse_as_full(max_backends - std::ranges::count_if(after_.set.backends, keeps_its_id));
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
    if (change_.settings.ipv4 && wanted.ipv4) check_not_a_node(change_, "the service", {load32(wanted.ipv4.data())});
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

  void mark_changes() {
    const std::vector<Backend>& old = before_.set.backends;
    for (Backend& backend : after_.set.backends) {
      const size_t index = index_of(backend.id);
      if (index >= old.size() || backend != old[index]) backend.changed_at = counter_;
    }
    if (after_.set != before_.set) after_.set.counter = counter_;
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

Effect apply_change(Roster& roster, const Change& change, uint64_t counter) {
  try {
    Roster after = Edit(roster, change, counter).run();
    Effect effect = compare_sets(roster.set, after.set);
    roster = std::move(after);
    return effect;
  } catch (const Refusal& refusal) {
    return refusal.effect();
  } catch (const Error& error) {
    return {.ruling = Ruling::conflict, .reason = error.what()};
  }
}

Effect compare_sets(const BackendSet& before, const BackendSet& after) {
  Effect effect = compare_members(before, after);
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
