#include "simulation/service_checker.hpp"

#include "fleet/base/text.hpp"

namespace hover::sim {
namespace {

constexpr Duration closing_stage = 60s;

const PoolShare* share_of(const ServiceChecker::Shares& split, const MemberTerms& member) {
  const auto found = std::ranges::find(split, member.pool, &PoolShare::pool);
  return found != split.end() ? &*found : nullptr;
}

}  // namespace

ServiceChecker::ServiceChecker(const Timeline& time, const Plan& plan, const Survey& survey,
                               const ChangeChecker& changes)
    : time_(time), plan_(plan), survey_(survey), changes_(changes) {
  History<Shares>& first = splits.at(default_service);
  first.request(ServiceListener().split, time.now());
  first.acknowledge(time.now());
}

Instant ServiceChecker::informed_until(Ipv4 node) const {
  const bool is_in_touch = survey_.in_touch.at(number_of(node)).has_lasted(propagation_time, time_.now());
  return is_in_touch ? lately() : Instant::min();
}

void ServiceChecker::took_syn(Ipv4 backend, const Flow& flow) const {
  if (!plan_.has_services) return;
  const Instant since = informed_until(backend);
  const size_t service = service_of(flow);
  const auto names_its_pool = [&](const Shares& split) {
    return terms.at(number_of(backend)).any_since(since, [&](const MemberTerms& member) {
      return share_of(split, member) != nullptr;
    });
  };
  if (!splits.at(service).any_since(since, names_its_pool)) {
    throw Violation(4, "{} took a SYN for {}, which does not name its pool", backend, service_names.at(service));
  }
  if (service == media_service && media_removal.all_since(since, [](const auto& removal) { return bool{removal}; })) {
    throw Violation(2, "{} took a SYN for a service that is being removed", backend);
  }
}

void ServiceChecker::reached_gate(const Packet& packet) const {
  if (packet.source != Address::of(blockable_source)) return;
  const auto is_told = [&](Ipv4 balancer) { return is_blocked.all_since(informed_until(balancer), std::identity()); };
  if (std::ranges::all_of(plan_.fleet.balancers, is_told)) throw Violation(4, "a blocked packet reached a gate");
}

void ServiceChecker::accepted(Ipv4 backend, size_t connections) const {
  const auto is_exceeded = [&](const MemberTerms& member) {
    return member.max_connections != 0 && connections > member.max_connections;
  };
  if (terms.at(number_of(backend)).all_since(informed_until(backend), is_exceeded)) {
    throw Violation(5, "{} holds {} connections, which is over its cap", backend, connections);
  }
}

bool ServiceChecker::is_overdue_by(const Flow& flow, Duration more, Duration lag) const {
  return service_of(flow) == media_service && std::ranges::any_of(media_removal.entries(), [&](const auto& removal) {
           return removal.value && removal.replaced >= time_.now() - lag &&
                  removal.requested + *removal.value + more <= std::min(time_.now(), removal.replaced);
         });
}

bool ServiceChecker::may_be_closing(const Flow& flow) const { return is_overdue_by(flow, {}, {}); }

bool ServiceChecker::may_be_gone(const Flow& flow) const {
  return is_overdue_by(flow, closing_stage, propagation_time);
}

bool ServiceChecker::passes(const Flow& flow) const {
  return flow.client != Address::of(blockable_source) || !is_blocked.any_since(lately(), std::identity());
}

bool ServiceChecker::has_no_cap(Ipv4 backend) const {
  return terms.at(number_of(backend)).all_since(lately(), [](const MemberTerms& member) {
    return member.max_connections == 0;
  });
}

bool ServiceChecker::has_room_for(const Flow& flow) const {
  if (!plan_.has_services) return true;
  const size_t service = service_of(flow);
  if (service == media_service && media_removal.any_since(lately(), [](const auto& one) { return bool{one}; }))
    return false;
  return std::ranges::any_of(plan_.backends, [&](Ipv4 backend) {
    const auto gives_it_a_share = [&](const Shares& split) {
      return terms.at(number_of(backend)).all_since(lately(), [&](const MemberTerms& member) {
        const PoolShare* share = share_of(split, member);
        return share != nullptr && share->parts != 0;
      });
    };
    return changes_.is_active_since(backend, lately()) && has_no_cap(backend) &&
           splits.at(service).all_since(lately(), gives_it_a_share);
  });
}

}  // namespace hover::sim
