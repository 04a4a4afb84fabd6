// What the operator does only in a fleet with two services.
#include "simulation/operator.hpp"

namespace hover::sim {
namespace {

constexpr std::array pools = {"default", "blue"};

}  // namespace

Target Operator::enrolment_of(size_t backend) const {
  Target target{address_of(backend), intents_[backend].weight};
  if (is_alias(target.address)) target.endpoint = world_.plan.endpoints.at(target.address);
  if (!world_.plan.has_services) return target;
  const MemberTerms& terms = terms_of(backend).latest();
  target.zone = terms.zone;
  target.max_connections = terms.max_connections;
  target.pool = terms.pool;
  return target;
}

ServiceEdit Operator::definition_of(size_t service) const {
  const Service& doors = service == media_service ? world_.plan.media : world_.plan.fleet.service;
  return {.name = service_names.at(service),
          .ipv4 = doors.ipv4,
          .ipv6 = doors.ipv6,
          .ports = {doors.ports[0]},
          .split = world_.services.splits.at(service).latest()};
}

void Operator::trace_details(const Change& change) const {
  for (const Target& target : change.targets) {
    if (target.pool)
      world_.time.trace("  {} in pool {}, zone '{}', cap {}", target.address, *target.pool, *target.zone,
                        *target.max_connections);
  }
  for (const ServiceEdit& edit : change.services.value_or(std::vector<ServiceEdit>{})) {
    for (const PoolShare& share : edit.split)
      world_.time.trace("  {} gives pool {} {}%", edit.name, share.pool, share.parts);
  }
}

void Operator::place_in_pools() {
  for (size_t backend = 0; backend < intents_.size(); ++backend) {
    terms_of(backend).request({.pool = pools.at(backend % pools.size())}, world_.time.now());
    terms_of(backend).acknowledge(world_.time.now());
  }
}

void Operator::add_media() {
  auto& split = world_.services.splits.at(media_service);
  split.request({{pools[1], 100}}, world_.time.now());
  submit({.op = Op::add_service, .services = {{definition_of(media_service)}}},
         [this, &split](const Outcome&) { split.acknowledge(world_.time.now()); });
}

MemberTerms Operator::other_terms(MemberTerms terms) {
  Dice& dice = world_.dice;
  const uint64_t roll = dice.below(3);
  if (roll == 0) terms.pool = dice.pick(pools);
  if (roll == 1) terms.zone = dice.one_of({"", "north", "south"});
  if (roll == 2) terms.max_connections = dice.one_of({0, 2, 6});
  return terms;
}

std::vector<PoolShare> Operator::any_split() {
  const auto parts = world_.dice.one_of<uint16_t>({0, 10, 50, 100, 100});
  const size_t first = world_.dice.below(2);
  if (parts == 100) return {{pools.at(first), parts}};
  return {{pools[0], static_cast<uint16_t>(first == 0 ? parts : 100 - parts)},
          {pools[1], static_cast<uint16_t>(first == 0 ? 100 - parts : parts)}};
}

// The guards may refuse a change that is not forced.
void Operator::try_to(Change change, const std::function<void(bool is_done)>& then) {
  change.force = world_.dice.chance(0.5);
  const Action if_refused = [this, then] {
    ++world_.tally["changes that a guard refused"];
    then(false);
  };
  submit(change, [then](const Outcome&) { then(true); }, change.force ? Action{} : if_refused);
}

void Operator::change_terms(size_t backend) {
  terms_of(backend).request(other_terms(terms_of(backend).latest()), world_.time.now());
  try_to({.op = Op::add, .targets = {enrolment_of(backend)}}, [this, backend](bool is_done) {
    settle(terms_of(backend), is_done);
    rest(backend);
  });
}

void Operator::tend_services() {
  world_.time.after(world_.dice.between(0s, world_.plan.change_gap), [this] {
    if (stopped_) return;
    const Action again = [this] { tend_services(); };
    const uint64_t roll = world_.dice.below(100);
    if (roll < 20) return set_block(!world_.services.is_blocked.latest(), again);
    if (world_.services.media_removal.latest()) return keep_media(again);
    if (roll < 40) return remove_media(again);
    if (roll < 70) return change_split(world_.dice.below(service_count), again);
    apply_list(/*lifts_caps=*/false, again);
  });
}

void Operator::change_split(size_t service, const Action& then) {
  auto& split = world_.services.splits.at(service);
  split.request(any_split(), world_.time.now());
  try_to({.op = Op::split, .services = {{{.name = service_names.at(service), .split = split.latest()}}}},
         [this, &split, then](bool is_done) {
           settle(split, is_done);
           then();
         });
}

void Operator::remove_media(const Action& then) {
  const uint32_t deadline_s = world_.dice.between(1, 5);
  const bool force = world_.dice.chance(0.3);
  world_.services.media_removal.request(force ? 0s : deadline_s * 1s, world_.time.now());
  submit({.op = Op::remove_service,
          .deadline_s = force ? std::nullopt : std::optional(deadline_s),
          .force = force,
          .services = {{{.name = service_names[media_service]}}}},
         [this, then](const Outcome&) {
           world_.services.media_removal.acknowledge(world_.time.now());
           then();
         });
}

void Operator::keep_media(const Action& then) {
  world_.services.media_removal.request({}, world_.time.now());
  submit({.op = Op::add_service, .force = true, .services = {{definition_of(media_service)}}},
         [this, then](const Outcome&) {
           ++world_.tally["removals of a service called off"];
           world_.services.media_removal.acknowledge(world_.time.now());
           then();
         });
}

void Operator::set_block(bool blocks, const Action& then) {
  world_.services.is_blocked.request(blocks, world_.time.now());
  submit({.op = blocks ? Op::block : Op::unblock, .prefixes = {Prefix::of(Address::of(blockable_source)).cut_to(24)}},
         [this, then](const Outcome&) {
           world_.services.is_blocked.acknowledge(world_.time.now());
           then();
         });
}

// A list names every backend, so it waits for the other changes to end, and they wait for it.
void Operator::apply_list(bool lifts_caps, const Action& then) {
  is_applying_ = true;
  if (under_way_ != 0) return world_.time.after(100ms, [=, this] { apply_list(lifts_caps, then); });

  Change change{.op = Op::apply, .services = {{}}};
  std::vector<size_t> listed;
  for (size_t backend = 0; backend < intents_.size(); ++backend) {
    if (intents_[backend].state >= BackendState::leaving) continue;
    MemberTerms terms = terms_of(backend).latest();
    if (lifts_caps) terms.max_connections = 0;
    if (!lifts_caps && world_.dice.chance(0.3)) terms = other_terms(terms);
    terms_of(backend).request(terms, world_.time.now());
    change.targets.push_back(enrolment_of(backend));
    listed.push_back(backend);
  }
  for (size_t service = 0; service < service_count; ++service) {
    auto& split = world_.services.splits.at(service);
    split.request(!lifts_caps && world_.dice.chance(0.3) ? any_split() : split.latest(), world_.time.now());
    change.services->push_back(definition_of(service));
  }
  const auto done = [=, this](bool is_done) {
    world_.tally["lists applied"] += is_done ? 1 : 0;
    for (const size_t backend : listed) settle(terms_of(backend), is_done);
    for (auto& split : world_.services.splits) settle(split, is_done);
    is_applying_ = false;
    then();
  };
  if (!lifts_caps) return try_to(change, done);
  change.force = true;
  submit(change, [done](const Outcome&) { done(true); });
}

void Operator::clear_the_way() {
  const Action lift_caps = [this] { apply_list(/*lifts_caps=*/true, [] {}); };
  set_block(false, [=, this] { keep_media(lift_caps); });
}

}  // namespace hover::sim
