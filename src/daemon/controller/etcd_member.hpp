#pragma once

#include <atomic>
#include <set>
#include <thread>

#include "os/etcd.hpp"
#include "os/etcd_folder.hpp"
#include "os/process.hpp"

namespace hover {

// Runs this controller's member of etcd, from a thread of its own. It starts it when control/rejoin.hpp allows, starts
// it again if it dies, and takes it from learner to voter.
class EtcdMember {
 public:
  static constexpr const char* report_path = "/v1/member";

  struct Options {
    Ipv4 address;
    std::vector<Ipv4> controllers;
    std::filesystem::path state_dir;
    TlsFiles tls;
    std::string peer_token;  // For the other controllers' `report_path`.
    bool bootstrap = false;
  };

  // Throws Error if etcd is not installed.
  explicit EtcdMember(Options options);

  // These two may be called from any thread.
  [[nodiscard]] MemberReport report() const;
  // The controller whose member leads, or none while this one's has no quorum.
  [[nodiscard]] Ipv4 leader() const { return leader_; }

 private:
  struct Peer {
    EtcdClient etcd;
    HttpClient api;
  };

  // A member that has just answered with a quorum, and its list.
  struct Quorum {
    EtcdClient* etcd = nullptr;
    std::vector<EtcdMemberInfo> members;
    std::optional<EtcdMemberInfo> mine;
  };

  void run(const std::stop_token& stop);
  void step();
  void handle_exit(int status);
  void watch_voter();
  void finish_joining();

  [[nodiscard]] std::optional<Quorum> find_quorum();
  [[nodiscard]] std::vector<std::optional<MemberReport>> ask_peers();
  void consider_starting();
  void rejoin(const Quorum& quorum);
  void launch(const std::vector<std::string>& peer_urls, const std::string& mode);
  void stop_etcd();
  void say(const std::string& news);

  Options options_;
  std::string program_;
  std::string peer_url_;
  std::vector<std::string> everyone_;  // Peer URLs, in the order of `options_.controllers`.
  EtcdFolder folder_;
  EtcdClient local_;
  std::vector<Peer> peers_;

  std::optional<ChildProcess> etcd_;
  bool trusted_ = false;  // The running member holds all that it has promised, so its folder may be sealed.
  Instant well_at_;       // When it was started, or last had a quorum.
  std::string leader_id_;
  std::set<std::string> said_;  // Since it last had a quorum. Each piece of news is logged once.

  std::atomic<bool> voting_ = false;
  std::atomic<bool> founding_ = false;
  std::atomic<int> failures_ = 0;  // Exits since it last had a quorum.
  std::atomic<Ipv4> leader_;
  std::jthread thread_;
};

}  // namespace hover
