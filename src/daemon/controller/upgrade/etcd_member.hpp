#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <set>
#include <thread>

#include "daemon/controller/store/etcd_program.hpp"
#include "daemon/controller/store/store_host.hpp"
#include "os/upgrade/etcd.hpp"
#include "os/upgrade/etcd_folder.hpp"

namespace hover {

// Runs this controller's member of etcd in format 1, from a thread of its own. It starts it when
// control/upgrade/rejoin.hpp allows, starts it again if it dies, takes it from learner to voter, and replaces it if its
// data is wrong.
//
// It is also the controller's only way to the store. So a controller has a quorum just when its own member is in one,
// and never reads a cluster that is half founded or a member that nobody has checked.
class EtcdMember : public StoreHost {
 public:
  // Throws Error if etcd is not installed.
  explicit EtcdMember(Options options);

  void serve(Controller& controller, Instant time) override;
  void answer(const HttpRequest& request, const HttpServer::Respond& respond) override;
  [[nodiscard]] Ipv4 leader() const override { return leader_; }
  [[nodiscard]] Bytes record_on_disk() const override { return folder_.survey().best.record.bytes; }

 private:
  struct Peer {
    Ipv4 address;
    EtcdClient etcd;
    HttpClient api;
  };

  // A member that has just answered with a quorum, and its list.
  struct Quorum {
    EtcdClient* etcd = nullptr;
    Founding cluster;
    std::vector<EtcdMemberInfo> members;
    std::optional<EtcdMemberInfo> mine;
  };

  [[nodiscard]] StoreReply call(const StoreCall& call);
  void run(const std::stop_token& stop);
  void step();
  void handle_exit(int status);
  [[nodiscard]] std::optional<EtcdGlance> glance_at_quorum();
  void watch_voter();
  [[nodiscard]] bool begin_serving(const EtcdGlance& glance);
  [[nodiscard]] bool is_unlisted(const EtcdMemberInfo& member) const;
  [[nodiscard]] bool drops_a_majority_of(const std::vector<Ipv4>& old_list) const;
  void note_leader(uint64_t id);
  void offer_unmerged();
  void audit();
  [[nodiscard]] bool is_outvoted();
  void finish_joining();

  [[nodiscard]] DiskReport report(const EtcdFolder::Survey& survey) const;
  [[nodiscard]] Bytes ask(Peer& peer, const std::string& part);
  void add_peer(Ipv4 address);
  void meet_strangers();
  [[nodiscard]] Reports gather_reports(const EtcdFolder::Survey& survey);
  [[nodiscard]] std::optional<Quorum> find_quorum(const Reports& reports);
  [[nodiscard]] Duration waited();

  [[nodiscard]] Start choose(const EtcdFolder::Survey& survey, const Reports& reports,
                             const std::optional<Quorum>& quorum);
  void consider_starting();
  void resume(const EtcdFolder::Survey& survey);
  [[nodiscard]] Salvage fetch_origin(const TermRecord& term_record, const Reports& reports);
  void found(const TermRecord& term_record, const Salvage& keep);
  void rejoin(const Quorum& quorum, const Reports& reports, const Salvage& keep);
  void launch(const std::vector<std::string>& peer_urls);
  void stop_etcd();
  void say(const std::string& news);

  Options options_;
  EtcdProgram program_;
  std::string peer_url_;
  std::vector<std::string> everyone_;  // Peer URLs, in the order of `options_.controllers`.
  EtcdFolder folder_;
  EtcdClient local_;
  std::vector<Peer> peers_;  // With any leavers, until this member serves.
  // The list has dropped a majority of the old one. Those may still take changes, so this member joins them and then
  // removes them from etcd. It founds no cluster beside theirs, unless the operator gives them up.
  bool has_leavers_ = false;
  bool has_served_ = false;  // Under this list, so any leavers have been removed.
  Instant listen_until_;

  std::unique_ptr<ChildProcess> etcd_;
  Instant well_at_;                     // When it was started, or last had a quorum.
  std::optional<Instant> stuck_since_;  // Since then it has had no quorum, and could have done something about it.
  int foundings_ = 0;                   // Since it last had a quorum.
  Instant offer_at_;
  Instant audit_at_;
  unsigned audits_ = 0;
  uint64_t leader_id_ = 0;
  std::set<std::string> said_;  // Since it last had a quorum. Each piece of news is logged once.

  std::mutex store_mutex_;  // Held during a call, so that none that was meant for one cluster reaches the next.
  EtcdStore store_;
  std::atomic<bool> serving_ = false;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> in_quorum_ = false;
  std::atomic<bool> voting_ = false;
  std::atomic<int> failures_ = 0;  // Exits since it last had a quorum.
  std::atomic<Ipv4> leader_;
  std::atomic<std::shared_ptr<const std::vector<Ipv4>>> strangers_ = std::make_shared<const std::vector<Ipv4>>();
  std::jthread thread_;
  boost::asio::thread_pool call_thread_{1};
};

}  // namespace hover
