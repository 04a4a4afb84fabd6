#include "daemon/metrics.hpp"

#include <prometheus/text_serializer.h>

#include "daemon/config.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr size_t max_waiting = 64;
// With the API's 512, that stays well under the usual limit of 1,024 descriptors.
constexpr size_t max_connections = 128;

HttpResponse plain(unsigned status, std::string body) {
  return {.status = status, .content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(body)};
}

}  // namespace

prometheus::ClientMetric& Metrics::add(std::string_view name, std::string_view help, prometheus::MetricType type) {
  std::string full_name = prefix_ + std::string(name);
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({.name = std::move(full_name), .help = std::string(help), .type = type});
  }
  return families_.back().metric.emplace_back();
}

void Metrics::counter(std::string_view name, std::string_view help, uint64_t value, Labels labels) {
  add(name, help, prometheus::MetricType::Counter) = {.label = std::move(labels),
                                                      .counter = {static_cast<double>(value)}};
}

void Metrics::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge) = {.label = std::move(labels), .gauge = {value}};
}

void Metrics::drops(const DropCounts& counts) {
  for (uint32_t reason = 1; reason < drop_kinds; ++reason) {
    counter("drops_total", "Packets and control messages that went no further.", counts.by_reason[reason],
            {{"reason", drop_names[reason]}});
  }
}

void Metrics::version(const Version& version) {
  gauge("set_epoch", "The epoch of the backend set that it holds.", static_cast<double>(version.epoch));
  gauge("set_version", "The counter of the backend set that it holds.", static_cast<double>(version.counter));
}

void Metrics::keys(const NodeKeys& keys) {
  const auto show = [&](const char* use, std::string name) {
    gauge("key_info", "The keys that it has loaded.", 1, {{"use", use}, {"fingerprint", std::move(name)}});
  };
  show("flow", fingerprint(keys.flow));
  show("signs", fingerprint(keys.control.front()));
  for (const ControlKey& key : keys.control) show("accepts", fingerprint(key));
}

std::string Metrics::text() const { return prometheus::TextSerializer().Serialize(families_); }

MetricsServer::MetricsServer(std::string role, Ipv4 address, NodeKeys keys, ReadyCheck is_ready)
    : role_(std::move(role)), keys_(std::move(keys)), is_ready_(std::move(is_ready)), address_(address) {
  listen();
}

void MetricsServer::listen() {
  listen_at_ = now() + 1s;
  alarm_.attempt([&] {
    server_.emplace(
        HttpServer::Options{.address = to_string(address_), .port = metrics_port, .max_connections = max_connections},
        [this](const HttpRequest& request, HttpServer::Respond respond) { take(request, std::move(respond)); });
  });
}

void MetricsServer::take(const HttpRequest& request, HttpServer::Respond respond) {
  if (is_ready_ && request.method == "GET" && request.path == "/ready")
    return respond(is_ready_(request.query.contains("router")) ? plain(200, "ready\n") : plain(503, "not ready\n"));
  const std::scoped_lock lock(mutex_);
  if (request.method != "GET" || request.path != "/metrics") {
    respond(plain(
        404, is_ready_ ? "Only GET /metrics and /ready are served here.\n" : "Only GET /metrics is served here.\n"));
  } else if (waiting_.size() == max_waiting) {
    respond(plain(503, "Too many scrapes are waiting.\n"));
  } else {
    waiting_.push_back(std::move(respond));
  }
}

void MetricsServer::answer(const std::function<void(Metrics&)>& gather) {
  if (!server_ && now() >= listen_at_) listen();
  std::vector<HttpServer::Respond> waiting;
  {
    const std::scoped_lock lock(mutex_);
    waiting.swap(waiting_);
  }
  if (waiting.empty()) return;
  Metrics metrics(role_);
  gather(metrics);
  metrics.keys(keys_);
  const HttpResponse response = plain(200, metrics.text());
  for (const HttpServer::Respond& respond : waiting) respond(response);
}

}  // namespace hover
