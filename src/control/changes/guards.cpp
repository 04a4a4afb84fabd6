#include "control/changes/guards.hpp"

#include <absl/container/flat_hash_map.h>

#include "fleet/base/text.hpp"

namespace hover {
namespace {

Posting posting_of(const Backend& backend) {
  return backend.is_member() ? Posting{backend.state, backend.weight} : Posting{};
}

void check_service_address(const Change& change, const BackendSet& before, const BackendSet& after, Ipv4 address) {
  const Backend* backend = after.find(address);
  const Backend* old = before.find(address);
  if (backend == nullptr || !backend->is_member()) return;
  if (change.op != Op::settings && old != nullptr && posting_of(*old) == posting_of(*backend)) return;
  throw Error("{} cannot be both the service's address and a backend's; a backend needs an address of its own",
              address);
}

// Newcomers earn no credit: a list of wrong addresses would look like a full replacement.
void check_capacity(const BackendSet& before, const BackendSet& after) {
  uint64_t active = 0;
  uint64_t lost = 0;
  for (const Backend& backend : before.backends) {
    if (backend.state != BackendState::active) continue;
    active += backend.weight;
    if (after.backends[index_of(backend.id)].state != BackendState::active) lost += backend.weight;
  }
  check_half_stays(lost, active, "");
}

}  // namespace

bool has_capacity_rule(const Change& change) {
  return !change.force && (change.op == Op::apply || (change.op == Op::remove && change.targets.size() > 1));
}

void check_half_stays(uint64_t lost, uint64_t active, std::string_view where) {
  if (2 * lost <= active) return;
  throw Error(
      "backends: {}this takes {} of the active weight of {} out of service, and half is the most for one change; "
      "drain them first, go in steps, or force it",
      where, lost, active);
}

void refuse_as_unknown(Ipv4 address) {
  throw Refusal(Ruling::unknown_backend,
                Error("backends: {} is not in the set; check the address, or add it first", address));
}

void refuse_as_full(size_t most) {
  throw Error("backends: the set holds {} at most, those still leaving included; remove some first", most);
}

void check_not_a_node(const Change& change, std::string_view what, Ipv4 address) {
  if (std::ranges::count(change.nodes, address) == 0) return;
  throw Error("{} is a controller, a balancer or a router; {} needs an address of its own", address, what);
}

void check_rested(const Change& change, const Backend& former) {
  if (former.state != BackendState::abandoned || former.changed_at < change.resting_from || change.force) return;
  throw Error(
      "backends: the only free ids were lost with their connections, and phones of {} may still carry one; add a "
      "former address again, remove an empty backend first, or wait three hours",
      former.address);
}

void check_result(const Change& change, const BackendSet& before, const BackendSet& after,
                  const std::optional<ServiceSettings>& settings) {
  const bool admits = change.op == Op::add || change.op == Op::apply;
  if ((admits || change.op == Op::settings) && settings && settings->ipv4) {
    check_service_address(change, before, after, {load32(settings->ipv4.data())});
  }
  if (has_capacity_rule(change)) check_capacity(before, after);
}

Effect compare_members(const BackendSet& before, const BackendSet& after) {
  const auto same_place = [](const BackendSet& set, const Backend& backend) {
    const size_t index = index_of(backend.id);
    return index < set.backends.size() && set.backends[index].address == backend.address;
  };
  absl::flat_hash_map<Ipv4, Backend> moved;  // A join can give a member another id.
  for (const Backend& backend : before.backends) {
    if (backend.is_member() && !same_place(after, backend)) moved[backend.address] = backend;
  }

  Effect effect{.stamps_before = before.settings.stamps, .stamps_after = after.settings.stamps};
  for (const Backend& backend : after.backends) {
    Backend old{.state = BackendState::removed};
    if (same_place(before, backend)) old = before.backends[index_of(backend.id)];
    if (!moved.empty() && moved.contains(backend.address)) old = moved[backend.address];
    const bool new_deadline = backend.is_member() && backend.drain != 0 && backend.drain != old.drain;
    if (posting_of(old) != posting_of(backend) || new_deadline) {
      effect.changed.push_back({backend.address, posting_of(old), posting_of(backend)});
    }
  }
  effect.count = effect.changed.size();
  return effect;
}

}  // namespace hover
