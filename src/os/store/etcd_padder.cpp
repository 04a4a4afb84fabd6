#include "os/store/etcd_padder.hpp"

namespace hover {
namespace {

constexpr size_t bytes_per_entry = 2048;
constexpr size_t most_kept_entries = 9096;

}  // namespace

EtcdPadder::EtcdPadder(Ipv4 member, const TlsFiles& tls)
    : gateway_(member, tls), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void EtcdPadder::follow(size_t record_bytes) {
  const std::scoped_lock lock(mutex_);
  owed_ = std::min(owed_ + record_bytes / bytes_per_entry, most_kept_entries);
  if (owed_ > 0) wakeup_.notify_one();
}

void EtcdPadder::run(const std::stop_token& stop) {
  for (;;) {
    {
      std::unique_lock lock(mutex_);
      if (!wakeup_.wait(lock, stop, [&] { return owed_ > 0; }) || stop.stop_requested()) return;
      --owed_;
    }
    try {
      gateway_.post("kv/deleterange", {{"key", etcd_json::key("padding")}}, EtcdGateway::usual_timeout);
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      owed_ = 0;  // An etcd that is in trouble is left alone.
    }
  }
}

}  // namespace hover
