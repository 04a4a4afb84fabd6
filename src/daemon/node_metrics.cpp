
#include "balancer/balancer.hpp"
#include "daemon/role_metrics.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/door_names.hpp"
#include "gate/gate.hpp"

namespace hover {

void describe(Metrics& metrics, const BalancerStats& stats) {
  const Greeting& state = stats.greeting;
  metrics.version(state.version);
  metrics.gauge("table_version", "The counter of the set that its table was built from.", state.table_counter);
  metrics.gauge("ready", "Whether it wants traffic.", state.ready);
  metrics.gauge("claims", "Claims of gates that it holds.", state.load.claims);
  metrics.gauge("silent_backends", "Backends whose gates do not answer it.", state.load.silent_backends);
  metrics.gauge("detoured_backends", "Backends that it reaches only through a peer.", state.load.detoured_backends);
  metrics.counter("forwarded_packets_total", "Packets sent on to backends.", state.load.forwarded);
  metrics.counter("lookups_total", "Second-chance lookups started.", state.load.lookups);
  metrics.drops(stats.drops);
}

void describe(Metrics& metrics, const PathWatch& paths) {
  const SickPaths sick = paths.sick_paths();
  metrics.counter("measured_packets_total", "Sampled packets and probes that gates were asked about.", paths.counted());
  metrics.counter("lost_packets_total", "Measured packets that did not arrive.", paths.lost());
  metrics.gauge("congested", "Whether it loses packets because links are full.", paths.load().is_congested());
  metrics.gauge("sick_paths", "Backends on the way to which it loses packets.", sick.total);
  for (const SickPath& path : sick.listed) {
    metrics.gauge("sick_path", "Such a backend, and what is done about it.", 1,
                  {{"backend", fmt::format("{}", path.gate)}, {"remedy", to_string(path.remedy)}});
  }
}

void describe(Metrics& metrics, const RouterLink& link, Instant now) {
  metrics.gauge("routed", "Whether a router sends to it.", link.is_routed(now));
  metrics.gauge("router_loss_ratio", "The share of probes that are lost on the way from its router.",
                link.loss().loss_percent / 100.0);
  metrics.counter("router_probes_total", "Probes that it has sent through its routers.", link.probes_sent());
}

void describe(Metrics& metrics, const GateStats& stats, const GateCounts& counts) {
  const GateStatus& status = stats.status;
  const Backend& entry = stats.standing.entry;
  const Duration overdue = std::chrono::milliseconds(status.drain.milliseconds) - stats.drain_deadline;
  metrics.version(stats.standing.version);
  metrics.gauge("weight", "Its weight while it is active, or else 0.",
                entry.state == BackendState::active ? entry.weight : 0);
  metrics.gauge("draining", "Whether it is draining or leaving.", entry.drain != 0);
  metrics.gauge("drain_overdue_seconds", "Time since its drain deadline, or else 0.",
                std::max(Duration{}, overdue) / 1.0s);
  metrics.gauge("listening", "Whether its server listens.", status.listening);
  metrics.gauge("accepting", "Whether it takes new connections.", status.accepting);
  for (const auto& [door, ill] : stats.ailments) {
    Metrics::Labels labels{
        {"port", to_string(door.service_port())}, {"family", door.ipv6 ? "ipv6" : "ipv4"}, {"reason", to_string(ill)}};
    if (std::string name = service_name_at(*stats.services, door); !name.empty())
      labels.push_back({"service", std::move(name)});
    metrics.gauge("unserved", "A port and family on which a phone would not be served, and why.", 1, labels);
  }
  metrics.gauge("connections", "Connections that it holds.", status.connections);
  metrics.gauge("handshakes", "Handshakes that have not finished.", status.handshakes);
  metrics.counter("opened_connections_total", "Handshakes that finished.", status.opened);
  for (const auto& [service, turnover] : stats.turnover) {
    metrics.counter("service_opened_connections_total", "Connections that opened, by service.", turnover.opened,
                    {{"service", service}});
  }
  for (const auto& [service, turnover] : stats.turnover) {
    for (size_t cause = 0; cause < Turnover::causes.size(); ++cause) {
      metrics.counter("service_closed_connections_total", "Connections that ended, by service and cause.",
                      turnover.closed.at(cause), {{"service", service}, {"cause", Turnover::causes.at(cause)}});
    }
  }
  metrics.counter("served_connections_total", "Of those, the ones that its server took up without delay.",
                  stats.served);
  for (const bool ipv6 : {false, true}) {
    metrics.gauge("reply_relays", "Balancers that its replies go through, since they are lost on the direct way.",
                  stats.reply_relays.at(ipv6 ? 1 : 0), {{"family", ipv6 ? "ipv6" : "ipv4"}});
  }
  metrics.counter("reply_probes_total", "Probes of the ways that its replies can take.", stats.reply_probes);
  metrics.counter("answered_syns_total", "SYNs answered with a cookie.", counts.answered);
  metrics.counter("repeated_syn_acks_total", "SYN-ACKs sent again, for want of an ACK.", stats.repeated_syn_acks);
  metrics.counter("reset_phones_total", "RSTs sent for connections that had gone.",
                  counts.resets + stats.reset_orphans);
  metrics.counter("closed_at_deadline_total", "Connections ended by a drain deadline.", stats.closed_at_deadline);
  metrics.gauge("heirs", "Other gates that hold a copy of this one's connections.", stats.heirs);
  metrics.counter("will_amendments_total", "Changes to that copy sent to them.", stats.will_amendments);
  metrics.counter("inherited_resets_total", "Times that a dead backend's phone was sent a reset.", stats.told_as_heir);
  metrics.counter("closed_before_deadline_total", "Connections ended by a drain that was spread out.",
                  stats.closed_before_deadline);
  metrics.counter("closed_by_rebalance_total", "Connections ended by a rebalance.", stats.status.rebalanced);
  metrics.counter("delivered_packets_total", "Packets handed to the kernel.", counts.delivered);
  metrics.counter("bounced_packets_total", "Packets sent back to a balancer.", counts.bounced);
  metrics.counter("returned_packets_total", "Packets sent to phones.", counts.returned);
  metrics.counter("delivered_bytes_total", "The bytes of the packets handed to the kernel.", counts.delivered_bytes);
  metrics.counter("returned_bytes_total", "The bytes of the packets sent to phones.", counts.returned_bytes);
  metrics.counter("polls_total", "Polls answered.", stats.polls);
  metrics.counter("lookups_total", "Lookups answered.", stats.lookups);
  DropCounts drops = stats.drops;
  metrics.drops(drops += counts.drops);
}

}  // namespace hover
