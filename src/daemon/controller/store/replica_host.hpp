#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "control/controller.hpp"
#include "daemon/controller/store/etcd_program.hpp"
#include "os/http/http.hpp"
#include "os/store/etcd_sequencer.hpp"
#include "os/store/store_folder.hpp"

namespace hover {

// Does a Replica's work. The disk, etcd's process, the calls to etcd and each other controller have a thread each, so
// that none waits for another.
class ReplicaHost {
 public:
  static constexpr const char* peer_path = "/v1/member";

  using Job = std::function<void(Controller&, Instant)>;

  struct Options {
    Ipv4 address;
    std::vector<Ipv4> controllers;
    std::filesystem::path state_dir;
    TlsFiles tls;
    std::string peer_token;         // For the other controllers' `peer_path`.
    std::function<void(Job)> post;  // Runs a job on the controller's thread.
  };

  // Throws Error if etcd is not installed.
  ReplicaHost(Options options, StoreFolder folder);
  ~ReplicaHost();

  // Starts whatever work the controller has for it. It runs on the controller's thread, and does not block.
  void serve(Controller& controller, Instant time);

  // These two may be called from any thread. The first answers another controller's request for `peer_path`.
  void answer(const HttpRequest& request, const HttpServer::Respond& respond);
  // The controller whose member of etcd leads, or none while this one's has no quorum.
  [[nodiscard]] Ipv4 leader() const { return serving_ ? leader_.load() : Ipv4{}; }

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
