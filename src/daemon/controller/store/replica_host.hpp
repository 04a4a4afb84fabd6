#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "daemon/controller/store/etcd_program.hpp"
#include "daemon/controller/store/store_host.hpp"
#include "os/store/etcd_sequencer.hpp"
#include "os/store/store_folder.hpp"

namespace hover {

// The body of another controller's answer to the question, or nothing.
[[nodiscard]] Bytes ask_controller(HttpClient& api, const std::string& peer_token,
                                   const replication::Question& question);

// Does a Replica's work. The disk, etcd's process, the calls to etcd and each other controller have a thread each, so
// that none waits for another.
class ReplicaHost : public StoreHost {
 public:
  // Throws Error if etcd is not installed.
  ReplicaHost(Options options, StoreFolder folder);
  ~ReplicaHost() override;

  void serve(Controller& controller, Instant time) override;
  void answer(const HttpRequest& request, const HttpServer::Respond& respond) override;
  [[nodiscard]] Ipv4 leader() const override { return serving_ ? leader_.load() : Ipv4{}; }

 private:
  struct Peer {
    explicit Peer(HttpClient client) : api(std::move(client)) {}

    HttpClient api;
    boost::asio::thread_pool thread{1};
  };

  void write(const replication::DiskWrite& write);
  void launch(const Replica::Launch& launch);
  void watch_etcd();
  void report_exit(std::string_view why);
  void call(const replication::SequencerCall& call);
  void ask(Ipv4 address, const replication::Question& question);
  void log_standing(const Replica& replica, Instant time);

  const Options options_;
  std::atomic<bool> serving_ = false;
  std::atomic<Ipv4> leader_;

  // The controller's thread's.
  std::map<uint64_t, HttpServer::Respond> questions_;
  uint64_t last_ticket_ = 0;
  Instant watch_at_;
  Instant complain_at_;
  std::string_view said_;

  // Each thread follows what it uses, and so ends before that does.
  StoreFolder folder_;
  bool disk_failed_ = false;
  boost::asio::thread_pool disk_thread_{1};

  EtcdProgram program_;
  std::unique_ptr<ChildProcess> etcd_;
  replication::Term etcd_term_;
  boost::asio::thread_pool process_thread_{1};

  EtcdSequencer sequencer_;
  Instant ask_leader_at_;
  boost::asio::thread_pool call_thread_{1};

  std::map<Ipv4, Peer> peers_;
};

}  // namespace hover
