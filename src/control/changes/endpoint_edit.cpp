#include "control/changes/endpoint_edit.hpp"

#include "control/changes/guards.hpp"
#include "fleet/base/some_of.hpp"

namespace hover {

void check_endpoint(const SignedSet& before, const Change& change, const Endpoint& named, const Endpoint& recorded) {
  const bool admits = change.op == Op::add || change.op == Op::apply;
  const bool is_anothers = recorded.node && !recorded.is_named_like(named);
  if (!admits) return is_anothers ? refuse_as_unknown(named.member()) : void();
  if (!before.is_upgrade_finished())
    throw Error("backends: endpoints need this release on every node; run `hover upgrade finish` first");
  if (is_anothers) {
    throw Error("backends: {} has the same hash as {}, as one name in 268 million does; choose another name",
                to_string(named), to_string(recorded));
  }
  if (named.netns.empty() && recorded.netns.empty())
    throw Error("backends: {} needs a network namespace; give its path, such as /run/netns/{}", to_string(named),
                named.name);
  check_not_a_node(change, "an endpoint's node", named.node);
}

std::vector<std::optional<BackendId>> ids_from_own_nodes(const SignedSet& before, const Change& change,
                                                         std::span<const Target* const> newcomers,
                                                         const absl::flat_hash_set<BackendId>& taken) {
  absl::flat_hash_map<Ipv4, std::vector<std::pair<uint64_t, BackendId>>> spare;  // By node, with the oldest last.
  for (const Backend& former : before.set.backends) {
    if (former.is_member() || former.changed_at >= change.resting_on_node_from || taken.contains(former.id)) continue;
    if (const SharedEndpoint endpoint = before.endpoint_of(former.address))
      spare[endpoint->node].emplace_back(former.changed_at, former.id);
  }
  for (auto& [node, ids] : spare) std::ranges::sort(ids, std::greater{});

  std::vector<std::optional<BackendId>> given(newcomers.size());
  for (size_t place = 0; place < newcomers.size(); ++place) {
    const std::optional<Endpoint>& endpoint = newcomers[place]->endpoint;
    const auto own = endpoint ? spare.find(endpoint->node) : spare.end();
    if (own == spare.end() || own->second.empty()) continue;
    given[place] = own->second.back().second;
    own->second.pop_back();
  }
  return given;
}

void check_namespaces(const Change& change, const SignedSet& after) {
  absl::flat_hash_map<std::pair<Ipv4, std::string_view>, Ipv4> asked;
  std::vector<SharedEndpoint> kept;
  for (const Target& target : change.targets) {
    if (!target.endpoint || (change.op != Op::add && change.op != Op::apply)) continue;
    const SharedEndpoint& endpoint = kept.emplace_back(after.endpoint_of(target.address));
    if (endpoint) asked[{endpoint->node, endpoint->netns}] = target.address;
  }
  if (asked.empty()) return;
  for (const Backend& backend : after.set.backends) {
    const SharedEndpoint endpoint = backend.is_member() ? after.endpoint_of(backend.address) : nullptr;
    const auto found = endpoint ? asked.find({endpoint->node, endpoint->netns}) : asked.end();
    if (found == asked.end() || found->second == backend.address) continue;
    throw Error("backends: {} and {} would be in one namespace; an endpoint needs its own", found->second,
                backend.address);
  }
}

std::string add_changed_endpoints(Effect& effect, const SignedSet& before, const SignedSet& after) {
  if (before.endpoints.empty()) return "";
  std::vector<std::string> changes;
  for (const Backend& member : after.set.backends) {
    const size_t index = index_of(member.id);
    if (!is_alias(member.address) || !member.is_member() || index >= before.set.backends.size()) continue;
    const Backend& old = before.set.backends[index];
    if (!old.is_member() || old.address != member.address) continue;
    const SharedEndpoint was = before.endpoint_of(member.address);
    const SharedEndpoint is = after.endpoint_of(member.address);
    if (!was || !is || was == is || *was == *is) continue;
    changes.push_back(fmt::format("{} has {}", member.address,
                                  was->netns != is->netns                 ? "another namespace"
                                  : was->target_ports != is->target_ports ? "other target ports"
                                                                          : "other URLs"));
    const Posting posting{member.state, member.weight};
    if (std::ranges::count(effect.changed, member.address, &Difference::address) == 0)
      effect.changed.push_back({member.address, posting, posting});
  }
  effect.count = effect.changed.size();
  return some_of(changes);
}

}  // namespace hover
