#include "lab/fleet/link_faults.hpp"

#include <fmt/format.h>

#include "lab/fleet/child.hpp"
#include "packet/balancer/paths/bfd.hpp"

namespace hover::lab {
namespace {

// What a router sends starts inside the fabric.
constexpr std::string_view fault_chains = R"(table lab {
  chain faults {}
  chain arriving { type filter hook prerouting priority 0; goto faults; }
  chain starting { type route hook output priority 0; goto faults; }
}
)";

std::string address_set(const std::vector<Node>& hosts) {
  std::vector<std::string> addresses;
  addresses.reserve(hosts.size());
  for (const Node host : hosts) addresses.push_back(ipv4_text(address_of(host)));
  return fmt::format("{{ {} }}", fmt::join(addresses, ", "));
}

std::string rule(const std::vector<Node>& senders, const std::vector<Node>& receivers, std::string_view verdict) {
  const auto among = [](std::string_view field, const std::vector<Node>& hosts) {
    return hosts.empty() ? ""
                         : fmt::format("ip {} & {} == {}", field, ipv4_text(any_generation_mask), address_set(hosts));
  };
  return fmt::format("add rule lab faults {} {} {}\n", among("saddr", senders), among("daddr", receivers), verdict);
}

std::string verdict_for(const PacketLoss& loss) {
  constexpr int lots = 1'000'000;
  const std::string_view draw = loss.by_path ? "jhash ip saddr . ip daddr . th sport . th dport" : "numgen random";
  const auto unlucky = std::lround(loss.share * lots);
  const std::string chosen =
      unlucky == lots ? "" : fmt::format("{} mod {} {} < {}", draw, lots, loss.by_path ? "seed 1" : "", unlucky);
  return fmt::format("ip length > {} {} drop", loss.over_bytes, chosen);
}

std::string rules_for(const std::vector<Node>& hosts, const RateLimit& limit) {
  const std::string verdict = fmt::format("th dport != {{ {}, {} }} limit rate over {}/second burst 300 packets drop",
                                          bfd::one_hop_port, bfd::multihop_port, limit.packets_per_s);
  std::string rules;
  for (const Node host : hosts) rules += limit.inbound ? rule({}, {host}, verdict) : rule({host}, {}, verdict);
  return rules;
}

}  // namespace

LossKind PacketLoss::kind() const {
  if (share == 0 || over_bytes > 0 || (by_path && share < 1)) return LossKind::selective;
  return share < 1 ? LossKind::random : LossKind::total;
}

LinkFaults::Id LinkFaults::cut(const std::vector<Node>& hosts, const std::vector<Node>& from, bool one_way) {
  return impose({.hosts = hosts, .peers = from, .one_way = one_way});
}

LinkFaults::Id LinkFaults::lose(const std::vector<Node>& hosts, const std::vector<Node>& receivers, PacketLoss loss) {
  return impose({.hosts = hosts, .peers = receivers, .one_way = true, .loss = loss});
}

LinkFaults::Id LinkFaults::lag(const std::vector<Node>& hosts, Duration delay) {
  return impose({.hosts = hosts, .peers = nodes_of(NodeKind::control, controller_count), .delay = delay});
}

LinkFaults::Id LinkFaults::limit(const std::vector<Node>& hosts, RateLimit limit) {
  return impose({.hosts = hosts, .limit = limit});
}

LinkFaults::Id LinkFaults::hold(const std::map<Node, Bursts>& stalls) {
  Fault fault{.stalls = stalls};
  for (const auto& [host, bursts] : stalls) fault.hosts.push_back(host);
  return impose(std::move(fault));
}

LinkFaults::Id LinkFaults::impose(Fault fault) {
  const std::scoped_lock lock(mutex_);
  if ((fault.delay || !fault.stalls.empty()) && !lag_device_) lag_device_ = std::make_unique<LagDevice>();
  note(fault, true);
  faults_.emplace(next_id_, std::move(fault));
  apply();
  return next_id_++;
}

void LinkFaults::lift(Id id) {
  const std::scoped_lock lock(mutex_);
  const auto lifted = faults_.extract(id);
  if (!lifted) return;
  apply();
  note(lifted.mapped(), false);
}

void LinkFaults::lift_each(bool lags) {
  std::vector<Id> chosen;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, fault] : faults_) {
      if (fault.delay.has_value() == lags) chosen.push_back(id);
    }
  }
  for (const Id id : chosen) lift(id);
}

void LinkFaults::note(const Fault& fault, bool begins) {
  if (fault.limit || !fault.stalls.empty()) return;
  FactKind kind = begins ? FactKind::cut : FactKind::healed;
  std::uint64_t value = 0;
  if (fault.delay) {
    kind = begins ? FactKind::lagged : FactKind::unlagged;
    value = static_cast<std::uint64_t>(*fault.delay / 1ms);
  } else if (fault.loss) {
    kind = begins ? FactKind::losing : FactKind::mended;
    value = static_cast<std::uint64_t>(fault.loss->kind());
  }
  for (const Node host : fault.hosts) {
    facts_.note({.kind = kind, .node = host, .value = value, .one_way = fault.one_way, .peers = fault.peers});
  }
}

// Replaces all the rules in one transaction.
void LinkFaults::apply() {
  std::string rules;
  std::map<Node, Duration> delays;
  std::multimap<Node, Bursts> stalls;
  std::set<Node> barred;
  for (const auto& [id, fault] : faults_) {
    if (!fault.delay) barred.insert(fault.hosts.begin(), fault.hosts.end());
    if (fault.delay || !fault.stalls.empty()) {
      for (const Node host : fault.hosts) delays[host] = std::max(delays[host], fault.delay.value_or(0s));
      stalls.insert(fault.stalls.begin(), fault.stalls.end());
      rules += rule(fault.peers, fault.hosts,
                    fmt::format("meta iif != \"{}\" meta mark set {}", LagDevice::device_name, LagDevice::packet_mark));
    } else if (fault.limit) {
      rules += rules_for(fault.hosts, *fault.limit);
    } else {
      rules += rule(fault.hosts, fault.peers, fault.loss ? verdict_for(*fault.loss) : "drop");
      if (!fault.one_way) rules += rule(fault.peers, fault.hosts, "drop");
    }
  }
  shortcuts_.bar(std::move(barred));
  if (lag_device_) lag_device_->set_delays(std::move(delays), std::move(stalls));
  if (!rules.empty()) rules.insert(0, fault_chains);
  run_tool({"nft", "-f", "-"}, "add table lab\ndelete table lab\n" + rules);
}

}  // namespace hover::lab
