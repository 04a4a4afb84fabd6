#include "simulation/store.hpp"

#include "simulation/controller_node.hpp"

namespace hover::sim {

bool Store::has_leader(const World& world, Ipv4 from) const {
  const replication::TermRecord& term_record = members.at(from).term_record;
  const auto works = [&](Ipv4 one) {
    const Member& member = members.at(one);
    return controllers.at(one)->runs() && member.term_record.term == term_record.term &&
           world.time.now() >= member.ready_at;
  };
  const auto are_linked = [&](Ipv4 one, Ipv4 other) {
    return works(one) && works(other) && world.network.joins(one, other);
  };
  return std::ranges::any_of(term_record.members, [&](Ipv4 leader) {
    const size_t votes =
        std::ranges::count_if(term_record.members, [&](Ipv4 voter) { return are_linked(leader, voter); });
    return are_linked(from, leader) && votes >= replication::majority_of(term_record.members.size());
  });
}

bool Store::allows_quorum(const World& world, const ControllerNode& node) const {
  const auto is_well = [&](const ControllerNode& one) {
    return !flaky && one.keeps_up() && world.network.joins(one.address(), store_address);
  };
  if (!is_well(node)) return false;
  size_t well = 0;
  size_t sure = 0;
  for (const auto& [address, other] : controllers) {
    if (!is_well(*other) || !world.network.joins(node.address(), address)) continue;
    ++well;
    sure += other->disk.sure ? 1 : 0;
  }
  return well == controllers.size() || sure >= replication::majority_of(controllers.size());
}

}  // namespace hover::sim
