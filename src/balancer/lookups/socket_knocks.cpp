#include "balancer/lookups/socket_knocks.hpp"

#include <cstring>

#include "packet/tcp/socket_knock.hpp"

namespace hover {

// A peer relays only what has a MAC.
bool SocketKnocks::has_only_programs(BackendId gate) const {
  const Route route = tables_.route(gate);
  return route.programs_run && !route.detour;
}

void SocketKnocks::ask(const Inquiry& inquiry, const Address& service, bool is_reserved, bool is_overdue) {
  const Lookup& question = inquiry.question();
  if (!poller_.any_silent() || question.proof != Proof::seq_and_ack) return;
  SocketKnock knock{.client_port = question.flow.client_port,
                    .service_port = question.flow.service_port,
                    .serial = question.serial,
                    .service = service,
                    .client = question.flow.client,
                    .seq = question.seq,
                    .ack = question.ack};
  // Returns whether the budget is spent.
  const auto send = [&](BackendId gate, Budget& budget) {
    if (!has_only_programs(gate)) return false;
    if (!budget.spend()) return true;
    const Ipv4 address = tables_.route(gate).next_hop;
    knock.addressee = poller_.is_endpoint(gate) ? SocketKnock::of_endpoint | index_of(gate) : SocketKnock::of_host;
    knock.pass = knock.passes(tables_.key, tables_.self, address).question;
    const auto* bytes = reinterpret_cast<const uint8_t*>(&knock);
    outgoing_.push_back({address, {bytes, bytes + sizeof knock}, data_port});
    return false;
  };
  Budget& own = budgets_.at(is_reserved);
  if (inquiry.any([&](const Inquiry::Candidate& one) { return send(one.gate, own); }) || !is_overdue) return;
  const auto send_to_others = [&](std::span<const BackendId> gates, Budget& budget) {
    for (const BackendId gate : gates) {
      if (!inquiry.any([&](const Inquiry::Candidate& one) { return one.gate == gate; }) && send(gate, budget)) return;
    }
  };
  const Silent& silent = list_silent();
  send_to_others(silent.without_claims, own);
  send_to_others(silent.with_claims, budgets_.at(0));  // These are long odds, and must not crowd out the claimants.
}

const SocketKnocks::Silent& SocketKnocks::list_silent() {
  if (silent_) return *silent_;
  Silent& silent = silent_.emplace();
  poller_.for_each_without_claims([&](BackendId gate) {
    if (has_only_programs(gate)) silent.without_claims.push_back(gate);
  });
  poller_.for_each_with_claims([&](BackendId gate) {
    if (has_only_programs(gate)) silent.with_claims.push_back(gate);
  });
  return silent;
}

std::optional<SocketKnocks::Answer> SocketKnocks::read(Ipv4 source, ByteView datagram) const {
  SocketKnock knock;
  if (datagram.size() != sizeof knock) return std::nullopt;
  std::memcpy(&knock, datagram.data(), sizeof knock);
  if (!knock.is_one() || knock.pass != knock.passes(tables_.key, tables_.self, source).answer) return std::nullopt;
  if (knock.is_for_endpoint()) return Answer{backend_id(knock.addressee), knock.serial};
  const auto gate = poller_.member_at(source);
  return gate ? std::optional(Answer{*gate, knock.serial}) : std::nullopt;
}

void SocketKnocks::tick(Duration elapsed) {
  for (Budget& budget : budgets_) budget.earn(elapsed);
  silent_.reset();
}

}  // namespace hover
