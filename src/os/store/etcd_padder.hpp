#pragma once

#include <condition_variable>
#include <thread>

#include "os/store/etcd_gateway.hpp"

namespace hover {

// etcd keeps its last 5,000 to 9,000 Raft entries in memory, however large. So this follows each large record with
// entries that change nothing, from a thread of its own, and those push it out sooner.
class EtcdPadder {
 public:
  EtcdPadder(Ipv4 member, const TlsFiles& tls);

  // May be called from any thread.
  void follow(size_t record_bytes);

 private:
  void run(const std::stop_token& stop);

  EtcdGateway gateway_;
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  size_t owed_ = 0;  // Entries.
  std::jthread thread_;
};

}  // namespace hover
