// Prometheus metrics. docs/metrics.md lists them.
#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <mutex>
#include <vector>

#include "daemon/alarm.hpp"
#include "fleet/fleet_config.hpp"
#include "fleet/set/backend_set.hpp"
#include "os/http/http.hpp"
#include "packet/drop.hpp"

namespace hover {

// One scrape's worth of a process's figures. Every name gets the prefix "hover_ROLE_".
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  explicit Metrics(std::string_view role) : prefix_(fmt::format("hover_{}_", role)) {}

  // Give the samples of one name one after another.
  void counter(std::string_view name, std::string_view help, uint64_t value, Labels labels = {});
  void gauge(std::string_view name, std::string_view help, double value, Labels labels = {});

  // What every role has.
  void drops(const DropCounts& counts);
  void version(const Version& version);
  void keys(const NodeKeys& keys);

  [[nodiscard]] std::string text() const;

 private:
  prometheus::ClientMetric& add(std::string_view name, std::string_view help, prometheus::MetricType type);

  std::string prefix_;
  std::vector<prometheus::MetricFamily> families_;
};

// Serves /metrics. The figures are gathered by the thread that owns them, and only when somebody asks, so the state
// machines need no locks and a process whose loop is stuck fails its scrape.
class MetricsServer {
 public:
  // With one, it also serves /ready. It is called on the server's thread, and told whether the query names a `router`.
  using ReadyCheck = std::function<bool(bool is_routers)>;

  MetricsServer(std::string role, Ipv4 address, NodeKeys keys, ReadyCheck is_ready = {});

  // Their fingerprints let `hover doctor` and an alert find a node that a rotation missed.
  void set_keys(NodeKeys keys) { keys_ = std::move(keys); }

  // Call this on each turn of the event loop. It calls `gather` if a scrape is waiting.
  void answer(const std::function<void(Metrics&)>& gather);

 private:
  void listen();
  void take(const HttpRequest& request, HttpServer::Respond respond);

  std::string role_;
  NodeKeys keys_;
  ReadyCheck is_ready_;
  std::mutex mutex_;
  std::vector<HttpServer::Respond> waiting_;
  Ipv4 address_;
  Alarm alarm_{"metrics are served again"};
  Instant listen_at_;
  std::optional<HttpServer> server_;  // A node does its work without one.
};

}  // namespace hover
