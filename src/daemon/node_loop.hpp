// What the balancer's and the gate's event loops share.
#pragma once

#include <spdlog/spdlog.h>

#include "daemon/node.hpp"
#include "daemon/role_metrics.hpp"
#include "fleet/base/ports.hpp"
#include "os/kernel_clock.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover {

// The wall clock's time since 1970, less now().
inline Duration wall_clock_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - (now().time_since_epoch() - boot_time_lead());
}

// Gives `machine` one batch of messages. Returns whether more may be waiting.
bool receive_messages(const UdpSocket& socket, ReceiveBatch& in, auto& machine) {
  const size_t count = in.receive(socket);
  const Instant time = now();
  for (size_t i = 0; i < count; ++i) machine.handle_message(in.source(i), in.bytes(i), time);
  return count == batch_size;
}

// Acts on a waiting signal. Returns whether it asks the node to stop. Keys that do not load change nothing.
bool handle_signal(const Signals& signals, const NodeOptions& options, auto& machine, MetricsServer& metrics) {
  const auto request = signals.take();
  if (request == Signals::Request::reload) {
    try {
      const NodeKeys keys = options.load_keys();
      machine.set_keys(keys);
      metrics.set_keys(keys);
      spdlog::info("reloaded the keys");
    } catch (const Error& error) {
      spdlog::error("keeping the old keys: {}", error.what());
    }
  }
  return request == Signals::Request::stop;
}

}  // namespace hover
