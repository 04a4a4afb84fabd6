#include "control/changes/edit.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "control/changes/block_edit.hpp"
#include "control/changes/endpoint_edit.hpp"
#include "control/changes/evicted.hpp"
#include "control/changes/guards.hpp"
#include "control/changes/last_server.hpp"
#include "control/changes/service_edit.hpp"
#include "control/changes/service_guards.hpp"
#include "fleet/base/some_of.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/drain.hpp"
#include "fleet/set/maglev.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

// Turns one change into rows, and throws if it has to be refused.
class Edit {
 public:
  Edit(const SignedSet& before, const Change& change, const Date& date, uint64_t counter, size_t least_id)
      : before_(before),
        records_(before.copy->records),
        set_(before.set),
        settings_(before.service),
        change_(change),
        date_(date),
        counter_(counter),
        least_id_(least_id) {}

  std::vector<Row> rows() && {
    for (const Target& target : change_.targets) edit(target);
    admit_newcomers();
    if (change_.op == Op::apply) remove_unlisted();
    if (change_.op == Op::settings) edit_settings();
    if (change_.op == Op::stamps) put(service_key(change_.service), {.stamps = {change_.stamps, date_}});
    if (change_.op == Op::rekey) put(fleet_key(), {.touched = {true, date_}});
    if (change_.op == Op::finish_upgrade && !before_.is_upgrade_finished())
      put(fleet_key(), {.level = {current_level, date_}});
    put(service_rows(before_, change_, date_, serial()));
    return std::move(rows_);
  }

 private:
  template <typename T>
  void put(const RecordKey<T>& key, const T& record) {
    if (Row row = key.row(record); !row.cells.empty()) rows_.push_back(std::move(row));
  }
  void put(std::vector<Row> rows) { std::ranges::move(rows, std::back_inserter(rows_)); }
  [[nodiscard]] uint64_t serial() const { return drain_serial(counter_, remix(date_.clock ^ date_.founding)); }
  [[nodiscard]] RecordKey<MemberRecord> key_of(Ipv4 address) const { return member_key(change_.service, address); }

  void edit(const Target& target) {
    const std::optional<Membership> old = membership_of(records_, change_.service, target.address);
    if (target.endpoint) check_endpoint(before_, change_, *target.endpoint, old ? old->endpoint : Endpoint{});
    const bool is_out = old && !old->backend.is_member() && is_evicted(records_, change_.service, target.address);
    if (change_.op == Op::add && change_.is_eviction) {
      if (is_out && set_.backends[index_of(old->backend.id)].address == target.address)
        put(key_of(target.address), {.presence = {Presence::in, date_}});
    } else if (change_.op == Op::apply && is_out) {
      put(key_of(target.address), still_evicted(*old, target));
    } else if (change_.op == Op::add || change_.op == Op::apply) {
      admit(old, target);
    } else if (old && old->backend.is_member()) {
      put(key_of(target.address), edited_member(*old, target));
    } else if (old && change_.op == Op::remove) {
      if (change_.is_eviction) return;  // Another controller came first.
      put(key_of(target.address), {.presence = {Presence::leaving, date_}, .ended = {true, date_}});
    } else if (is_out && !is_finding(change_.op)) {
      throw Refusal(
          Ruling::unknown_backend,
          Error("{} was evicted, and returns by itself when it serves; add or remove it first", target.address));
    } else if (!is_finding(change_.op)) {
      refuse_as_unknown(target.address);
    }
  }

  void admit(const std::optional<Membership>& old, const Target& target) {
    const bool has_its_id = old && set_.backends[index_of(old->backend.id)].address == target.address;
    if (!has_its_id) return newcomers_.push_back(&target);
    if (!old->backend.is_member()) returning_.insert(old->backend.id);
    put(key_of(target.address), enrolled(*old, target));
  }

  [[nodiscard]] MemberRecord edited_member(const Membership& old, const Target& target) const {
    switch (change_.op) {
      case Op::drain:
        return drained(old, {});
      case Op::undrain:
        return {.presence = {Presence::in, date_}, .drain = {{}, date_}};
      case Op::weight:
        return {.weight = {target.weight.value_or(old.backend.weight), date_}};
      case Op::remove:
        if (change_.is_eviction && old.backend.state != BackendState::leaving)
          return {.presence = {Presence::forced_out, date_}, .crashed = {true, date_}, .evicted = {true, date_}};
        if (change_.force) return {.presence = {Presence::forced_out, date_}, .crashed = {true, date_}};
        return {.presence = {Presence::leaving, date_}, .drain = drain_for(old)};
      case Op::finish:
        return finished(old.backend, target);
      case Op::crashed:
        return old.has_crashed ? MemberRecord{} : MemberRecord{.crashed = {true, date_}};
      case Op::keep_id:
        if (old.stamped_id == target.stamped_id) return {};
        return {.stamped_id = {target.stamped_id, date_}};
      default:
        return {};
    }
  }

  // The end takes the date of the drain or removal itself, so it cannot end a later one that a lost history holds.
  [[nodiscard]] MemberRecord finished(const Backend& old, const Target& target) const {
    if (old.drain != target.drain || old.drain == 0) return {};
    const MemberRecord asked = key_of(old.address).in(records_);
    if (old.state == BackendState::draining || target.state == BackendState::draining) {
      return old.state == target.state ? MemberRecord{.ended = {true, asked.drain.date}} : MemberRecord{};
    }
    MemberRecord member{.ended = {true, std::max(asked.presence.date, asked.held.date)}};
    if (target.state != BackendState::removed) member.crashed = {true, date_};
    return member;
  }

  // A list that gives a member no state leaves its drain alone. Nobody chose to remove an evicted backend, so it comes
  // back on the terms that it had.
  [[nodiscard]] MemberRecord enrolled(const Membership& old, const Target& target) const {
    const bool is_listed = change_.op == Op::apply;
    const bool is_new = !old.backend.is_member();
    if (is_new) check_not_a_node(change_, "a backend", target.address);
    MemberRecord member{.presence = {Presence::in, date_}};
    const MemberRecord former = key_of(target.address).in(records_);
    const bool was_evicted = former.evicted.value && former.evicted.date == former.presence.date;
    const bool starts_afresh = is_listed || (is_new && !was_evicted);
    if (target.weight || starts_afresh) member.weight = {target.weight.value_or(1), date_};
    if (target.zone || starts_afresh) member.zone = {target.zone.value_or(""), date_};
    if (target.max_connections || starts_afresh) member.max_connections = {target.max_connections.value_or(0), date_};
    if (target.state == BackendState::draining) {
      member = drained(old, member);
    } else if (target.state || !is_listed || is_new) {
      member.drain = {{}, date_};
    }
    const std::optional<std::string> pool = target.pool ? target.pool : change_.pool;
    if (target.endpoint && !target.endpoint->netns.empty()) member.endpoint = {*target.endpoint, date_};
    if (pool || starts_afresh) member.pool = {pool.value_or(""), date_};
    return member;
  }

  // A list says which backends are wanted, not which are alive. It sets the terms on which this one returns.
  [[nodiscard]] MemberRecord still_evicted(const Membership& old, const Target& target) const {
    MemberRecord member = enrolled(old, target);
    const Dated<DrainOrder> drain = key_of(target.address).in(records_).drain;
    if (!target.state || (target.state == BackendState::draining && drain.value.serial != 0)) member.drain = {};
    member.presence = {Presence::forced_out, date_};
    member.evicted = {true, date_};
    return member;
  }

  // A backend that was emptied and then switched off is still empty, until its gate says otherwise.
  [[nodiscard]] MemberRecord drained(const Membership& old, MemberRecord member) const {
    member.drain = drain_for(old);
    const Ipv4 address = old.backend.address;
    if (std::ranges::count(change_.switched_off, address) != 0 && has_spent_drain(before_, address))
      member.ended = {true, date_};
    return member;
  }

  // A drain that is asked for again keeps its serial, and so its deadline. A held one starts afresh, since its old
  // deadline may have passed long ago. The service's deadline is copied in, so no later setting cuts a drain short.
  [[nodiscard]] Dated<DrainOrder> drain_for(const Membership& old) const {
    const DrainOrder running = key_of(old.backend.address).in(records_).drain.value;
    const bool has_same_deadline = change_.deadline_s.value_or(running.deadline_s) == running.deadline_s;
    const uint32_t usual_s = settings_ ? settings_->drain_deadline_s : change_.file_deadline_s;
    DrainOrder order{serial(), change_.deadline_s.value_or(usual_s)};
    const bool is_held = old.is_held || std::ranges::count(change_.holding, old.backend.address) != 0;
    if (old.backend.drain != 0 && !is_held && has_same_deadline) order = running;
    order.spread_s = change_.spread_s.value_or(order.spread_s);
    if (order.spread_s > order.deadline_s) {
      throw Error("spread_s: must be at most the drain's deadline of {} s", order.deadline_s);
    }
    return {order, date_};
  }

  [[nodiscard]] std::vector<BackendId> choose_ids() const {
    const std::vector<std::optional<BackendId>> own = ids_from_own_nodes(before_, change_, newcomers_, returning_);
    absl::flat_hash_set<BackendId> taken = returning_;
    for (const std::optional<BackendId>& id : own) {
      if (id) taken.insert(*id);
    }
    std::vector<BackendId> spare = spare_ids(set_, newcomers_.size() + returning_.size(), least_id_);
    std::erase_if(spare, [&](BackendId id) { return taken.contains(id); });
    std::vector<BackendId> ids;
    for (auto next = spare.begin(); const std::optional<BackendId>& id : own) {
      if (!id && next == spare.end()) refuse_as_full(max_backends);
      if (!id && index_of(*next) < set_.backends.size()) check_rested(change_, set_.backends[index_of(*next)]);
      ids.push_back(id ? *id : *next++);
    }
    return ids;
  }

  void admit_newcomers() {
    if (newcomers_.empty()) return;
    const std::vector<BackendId> ids = choose_ids();
    for (size_t i = 0; i < newcomers_.size(); ++i) {
      const RecordKey<MemberRecord> key = key_of(newcomers_[i]->address);
      const MemberRecord former = key.in(records_);
      MemberRecord member = enrolled({}, *newcomers_[i]);
      member.id = {ids[i], date_};
      if (former.crashed.value) member.crashed = {false, date_};
      put(key, member);
    }
  }

  void remove_unlisted() {
    std::set<std::string> pools = {change_.pool.value_or(std::string(default_name))};
    absl::flat_hash_set<Ipv4> listed;
    for (const Target& target : change_.targets) {
      listed.insert(target.address);
      if (target.pool && !change_.pool) pools.insert(*target.pool);
    }
    for (const Backend& backend : set_.backends) {
      if (!backend.is_member() || listed.contains(backend.address)) continue;
      const Membership old = membership_of(records_, change_.service, backend.address).value_or(Membership{});
      if (change_.pool && old.terms.pool != change_.pool) continue;
      put(key_of(backend.address), {.presence = {Presence::leaving, date_}, .drain = drain_for(old)});
    }
    for (const std::string& pool : pools) put(pool_key(change_.service, pool), {.listed = {true, date_}});
    if (change_.pool) return;
    ListRecord list{.members = {true, date_}};
    if (change_.services) list.services = {true, date_};
    put(list_key(change_.service), list);
  }

  void edit_settings() {
    const SettingsEdit& edit = change_.settings;
    const ServiceSettings old = settings_.value_or(ServiceSettings{});
    const ServiceSettings wanted = edited(old, edit, change_.force);
    if (edit.ipv4 && wanted.ipv4 && wanted != old) {
      check_not_a_node(change_, "the service", {load32(wanted.ipv4.data())});
    }
    ServiceRecord service{.exists = {true, date_}};
    if (edit.ipv4) service.ipv4 = {wanted.ipv4, date_};
    if (edit.ipv6) service.ipv6 = {wanted.ipv6, date_};
    if (edit.drain_deadline_s) service.drain_deadline_s = {wanted.drain_deadline_s, date_};
    if (edit.balance) service.balance = {*edit.balance, date_};
    if (edit.slow_start_s) service.slow_start_s = {*edit.slow_start_s, date_};
    if (edit.evict_silent_after_s) service.evict_silent_after_s = {*edit.evict_silent_after_s, date_};
    if (edit.syns_per_source) service.syns_per_source = {*edit.syns_per_source, date_};
    if (edit.redials_per_s.value_or(0) != 0 && !before_.is_upgrade_finished())
      throw Error("redials_per_s: older nodes would ignore it; run `hover upgrade finish` first");
    if (edit.redials_per_s) service.redials_per_s = {*edit.redials_per_s, date_};
    put(service_key(change_.service), service);
    if (edit.mtu) put(fleet_key(), {.mtu = {wanted.mtu, date_}});
    put(port_rows(change_.service, old, wanted, edit, date_));
    inherit_split(old, wanted);
  }

  // A new port leads to the same pools as the first.
  void inherit_split(const ServiceSettings& old, const ServiceSettings& wanted) {
    const auto key = [&](ServicePort port) { return listener_key(change_.service, port); };
    const auto split = old.ports.empty() ? ListenerRecord{}.split : key(old.ports.front()).in(records_).split;
    for (const ServicePort port : wanted.ports) {
      if (split.date && std::ranges::count(old.ports, port) == 0) put(key(port), {.split = {split.value, date_}});
    }
  }

  const SignedSet& before_;
  const Records& records_;
  const BackendSet& set_;
  const std::optional<ServiceSettings>& settings_;
  const Change& change_;
  Date date_;
  uint64_t counter_;
  size_t least_id_;
  std::vector<const Target*> newcomers_;
  absl::flat_hash_set<BackendId> returning_;  // Former members take these ids back.
  std::vector<Row> rows_;
};

// The date of the last list that left out what this row now brings in, if it does.
Date left_out_at(const Records& before, const Records& after, const Row& row) {
  const std::string_view service = service_in(row.key);
  if (kind_in(row.key) == RecordKind::service && !settings_of(before, service) && service != default_name) {
    return list_key(default_name).in(before).services.date;
  }
  if (kind_in(row.key) != RecordKind::member) return {};
  const Membership member = membership_of(after, row);
  const Membership old = membership_of(before, service, member.backend.address).value_or(Membership{});
  if (old.backend.is_member() || !member.backend.is_member()) return {};
  return std::max(list_key(service).in(before).members.date,
                  pool_key(service, member.terms.pool).in(before).listed.date);
}

// A request may be held up on its way until its sender has given up and asked for the opposite. So it may not alter
// what was asked for after the sender last looked. A sender that is still there looks again, and retries.
void check_not_overtaken(const Change& change, const Records& before, const Records& after) {
  const bool is_by_setting = change.is_eviction && change.op == Op::remove && !change.is_witnessed;
  if (is_by_setting && service_key(change.service).in(before).evict_silent_after_s.date.clock > change.as_of)
    throw Refusal(Ruling::overtaken, Error("evict_silent_after_s: it has been set again since"));
  for_each_difference(before, after, [&](const Row* old, const Row* now) {
    const Date asked = old != nullptr ? latest_date(*old).value_or(Date{}) : Date{};
    if (std::max(asked, left_out_at(before, after, *now)).clock <= change.as_of) return;
    const bool is_a_members = old != nullptr && kind_in(old->key) == RecordKind::member;
    if (is_a_members && membership_of(before, *old) == membership_of(after, *now)) return;
    throw Refusal(Ruling::overtaken, Error("as_of: a later request has changed the same thing; read the date again"));
  });
}

// Adds the members whose terms have changed to the effect, and describes the first few. A spread that comes or goes
// with its drain is not mentioned.
std::string add_changed_terms(Effect& effect, const SignedSet& before, const SignedSet& after) {
  if (before.terms.empty() && after.terms.empty()) return "";
  absl::flat_hash_set<Ipv4> listed;
  for (const Difference& difference : effect.changed) listed.insert(difference.address);
  std::vector<std::string> changes;
  for (const Backend& member : after.set.backends) {
    const size_t index = index_of(member.id);
    const Backend old = index < before.set.backends.size() ? before.set.backends[index] : Backend{};
    const bool stays = old.is_member() && old.address == member.address;
    if (!member.is_member() ||
        (stays ? before.terms_of(old.id) == after.terms_of(old.id) : !listed.contains(member.address)))
      continue;
    MemberTerms terms = stays ? before.terms_of(old.id) : MemberTerms{};
    if (member.drain != old.drain) terms.spread_s = after.terms_of(member.id).spread_s;
    const std::string text = describe_difference(terms, after.terms_of(member.id));
    if (text.empty()) continue;
    changes.push_back(fmt::format("{} {}", member.address, text));
    const Posting posting{member.state, member.weight};
    if (!listed.contains(member.address)) effect.changed.push_back({member.address, posting, posting});
  }
  effect.count = effect.changed.size();
  return some_of(changes);
}

// Names the services that were being removed already, and whose deadline now counts afresh.
std::string changed_deadlines(const SignedSet& before, const SignedSet& after) {
  if (!after.services) return "";
  std::vector<std::string> changes;
  for (const ServiceEntry& service : *after.services) {
    if (service.stage != ServiceStage::draining) continue;
    const ServiceRecord old = service_key(service.name).in(before.copy->records);
    const DrainOrder order = service_key(service.name).in(after.copy->records).removal.value;
    if (stage_of(old) != ServiceStage::draining || old.removal.value == order) continue;
    changes.push_back(fmt::format("service {}: deadline_s {} -> {} from now", service.name,
                                  old.removal.value.deadline_s, order.deadline_s));
  }
  return some_of(changes);
}

// Balancers of 0.6.1 would ignore these, and so build other tables than their peers.
std::vector<Row> kept_table_sizes(const SignedSet& before, const SignedSet& after, std::string_view service,
                                  const Date& date) {
  std::vector<Row> rows;
  if (!after.is_upgrade_finished()) return rows;
  for (const auto& [pool, size] : sizes_to_keep(before, after))
    rows.push_back(pool_key(service, pool).row({.table_size = {size, date}}));
  return rows;
}

}  // namespace

SharedSet Viewer::view(const Records& records, const std::string& service) {
  SharedSet& last = last_[service];
  if (!last || last->copy->records != records) {
    last = view_of(std::make_shared<SignedCopy>(SignedCopy{.records = records}), service, last);
  }
  return last;
}

void Viewer::start_from(const Records& committed, const std::string& service) {
  SharedSet& last = last_[service];
  if (last && last->copy->records != committed && committed_[service]) last = committed_[service];
  committed_[service] = view(committed, service);
}

Effect apply_change(Records& records, const Change& change, const Date& date, uint64_t counter, Viewer& viewer,
                    uint64_t unix_s, size_t least_id) {
  try {
    const SharedSet before = viewer.view(records, change.service);
    if (edits_prefixes(change.op)) return edit_prefixes(records, *before, change, date, unix_s);
    const Records result = records.with(Edit(*before, change, date, counter, least_id).rows());
    const SharedSet after = viewer.view(result, change.service);
    if (!change.only_service.empty()) check_within_service(change, *before, *after);
    if (records.latest().clock > change.as_of) check_not_overtaken(change, records, result);
    if (sets_weights(change)) check_weights(*before, *after);
    check_result(change, before->set, after->set, after->service);
    check_services(change, *before, *after);
    check_namespaces(change, *after);
    if (!change.force) check_pools(change, *before, *after);
    // Every gate holds every service, and this makes them all fetch the next version.
    const bool concerns_all = change.services && before->services != after->services;
    std::vector<Row> findings = kept_table_sizes(*before, *after, change.service, date);
    if (concerns_all) findings.push_back(fleet_key().row({.touched = {true, date}}));
    records = findings.empty() ? result : result.with(std::move(findings));
    return compare_views(*before, *after, change.dry_run);
  } catch (const Refusal& refusal) {
    return refusal.effect();
  } catch (const Error& error) {
    return {.ruling = Ruling::conflict, .reason = error.what()};
  }
}

bool has_spent_drain(const SignedSet& view, Ipv4 member) {
  const MemberRecord record = member_key(default_name, member).in(view.copy->records);
  return record.presence.value == Presence::in && record.drain.value.serial != 0 &&
         record.ended.date == record.drain.date;
}

Effect compare_views(const SignedSet& before, const SignedSet& after, bool in_full) {
  Effect effect = compare_members(before.set, after.set);
  const ServiceSettings none;
  std::vector parts = {describe_difference(before.service.value_or(none), after.service.value_or(none)),
                       describe_difference(before.policy, after.policy),
                       describe_difference(before.services, after.services, in_full),
                       changed_deadlines(before, after),
                       add_changed_terms(effect, before, after),
                       add_changed_endpoints(effect, before, after)};
  std::erase(parts, "");
  effect.reason = fmt::to_string(fmt::join(parts, "; "));
  return effect;
}

std::vector<Row> first_rows(const ServiceSettings& settings, uint64_t unix_ms) {
  const Date date = Date::of_seeding(unix_ms);
  const ServiceRecord service{.exists = {true, date},
                              .ipv4 = {settings.ipv4, date},
                              .ipv6 = {settings.ipv6, date},
                              .drain_deadline_s = {settings.drain_deadline_s, date},
                              .listed = {true, date}};
  std::vector<Row> rows = {fleet_key().row({.mtu = {settings.mtu, date}}), service_key(default_name).row(service)};
  for (const ServicePort port : settings.ports) {
    const ListenerRecord listener{.state = {Listening::open, date}, .rank = {rows.size(), date}};
    rows.push_back(listener_key(default_name, port).row(listener));
  }
  return rows;
}

}  // namespace hover
