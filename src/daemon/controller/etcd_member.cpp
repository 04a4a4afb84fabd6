#include "daemon/controller/etcd_member.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <cstdio>
#include <regex>

#include "fleet/ports.hpp"
#include "fleet/text.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration step_interval = 200ms;
constexpr Duration doubt_after = 3s;  // Without a quorum for this long, ask whether the disk is still of any use.
constexpr Duration learner_patience = 30s;
constexpr int max_failures = 3;

// etcd 3.6 renamed the flag and takes either name, but not both. 3.7 takes only the new one.
std::string skip_address_check() {
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen("etcd --version", "re"), pclose);  // NOLINT(cert-env33-c)
  std::array<char, 512> text{};
  if (!output || fread(text.data(), 1, text.size() - 1, output.get()) == 0)
    throw Error("`etcd --version` said nothing");
  const bool old = std::regex_search(text.data(), std::regex(R"(etcd Version: 3\.[45]\.)"));
  return fmt::format("--{}peer-skip-client-san-verification", old ? "experimental-" : "");
}

std::vector<std::string> etcd_flags(const EtcdMember::Options& options, const std::filesystem::path& data) {
  const std::string client_url = etcd_url(options.address, etcd_client_port);
  const std::string peer_url = etcd_url(options.address, etcd_peer_port);
  std::vector<std::string> flags = {
      "--name=" + peer_url, "--data-dir=" + data.string(), "--initial-cluster-token=windhover",
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      // A new leader in about 0.6 s, and no election when a member returns from a cut.
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote",
      // Room for a whole record; and few Raft entries kept in memory.
      "--max-request-bytes=10485760", "--snapshot-count=4096",
      // Only controllers have a certificate, and a host may dial from another of its addresses.
      skip_address_check(), "--logger=zap", "--log-level=error", "--log-outputs=stderr"};
  for (const std::string prefix : {"--", "--peer-"}) {
    flags.insert(
        flags.end(),
        {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + options.tls.authority.string(),
         prefix + "cert-file=" + options.tls.certificate.string(), prefix + "key-file=" + options.tls.key.string()});
  }
  return flags;
}

}  // namespace

EtcdMember::EtcdMember(Options options)
    : options_(std::move(options)),
      program_(find_program("etcd")),
      peer_url_(etcd_url(options_.address, etcd_peer_port)),
      folder_(options_.state_dir),
      local_(options_.address, options_.tls) {
  if (program_.empty()) throw Error("etcd is not on the PATH; install the package etcd-server");
  for (const Ipv4 address : options_.controllers) {
    everyone_.push_back(etcd_url(address, etcd_peer_port));
    if (address == options_.address) continue;
    peers_.push_back({{address, options_.tls}, {to_string(address), api_port, options_.tls}});
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

MemberReport EtcdMember::report() const {
  MemberReport report{.address = options_.address,
                      .disk = folder_.disk(),
                      .voting = voting_,
                      .founding = founding_,
                      .failing = failures_ >= max_failures,
                      .bootstrap = options_.bootstrap};
  if (report.disk != Disk::empty) report.log = folder_.log_end();
  return report;
}

void EtcdMember::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(step_interval)) {
    try {
      step();
    } catch (const std::exception& error) {
      say(fmt::format("will try again: {}", error.what()));
    }
  }
  stop_etcd();
}

void EtcdMember::step() {
  if (const std::optional<int> status = etcd_ ? etcd_->ended() : std::nullopt) handle_exit(*status);
  if (!etcd_) return consider_starting();
  if (folder_.learner()) return finish_joining();
  watch_voter();
}

void EtcdMember::handle_exit(int status) {
  stop_etcd();
  if (WIFSIGNALED(status)) return say(fmt::format("was ended by signal {}", WTERMSIG(status)));
  if (WEXITSTATUS(status) == 0) {
    // etcd ends so only on hearing that its identity has been removed: this is a folder from before a rejoin.
    say("is no longer in the cluster, so its folder is set aside");
    return folder_.clear();
  }
  spdlog::error("etcd exited with status {}", WEXITSTATUS(status));
  if (++failures_ >= max_failures) folder_.break_seal();
}

void EtcdMember::watch_voter() {
  if (trusted_) folder_.seal();
  if (!local_.has_quorum()) {
    leader_ = Ipv4{};
    if (now() - well_at_ > doubt_after) consider_starting();
    return;
  }
  trusted_ = true;
  folder_.seal();
  founding_ = false;
  failures_ = 0;
  well_at_ = now();
  if (!said_.empty()) spdlog::info("this member of etcd is in a quorum");
  said_.clear();

  const std::string leader_id = local_.leader_id();
  if (leader_id == leader_id_ && leader()) return;
  for (const EtcdMemberInfo& member : local_.members()) {
    const auto known = std::ranges::find(everyone_, member.peer_url);
    if (member.id == leader_id && known != everyone_.end()) leader_ = options_.controllers[known - everyone_.begin()];
  }
  leader_id_ = leader_id;
}

void EtcdMember::finish_joining() {
  if (now() - well_at_ > learner_patience) return stop_etcd();
  const std::optional<Quorum> quorum = find_quorum();
  if (!quorum || !quorum->mine || !quorum->mine->started) return;
  if (quorum->mine->learner) quorum->etcd->promote(quorum->mine->id);  // Refused until it has caught up.
  folder_.set_learner(false);
  folder_.seal();
  trusted_ = voting_ = true;
  well_at_ = now();
}

std::optional<EtcdMember::Quorum> EtcdMember::find_quorum() {
  for (Peer& peer : peers_) {
    if (!peer.etcd.has_quorum()) continue;
    Quorum quorum{&peer.etcd, peer.etcd.members()};
    const auto mine = std::ranges::find(quorum.members, peer_url_, &EtcdMemberInfo::peer_url);
    if (mine != quorum.members.end()) quorum.mine = *mine;
    return quorum;
  }
  return std::nullopt;
}

std::vector<std::optional<MemberReport>> EtcdMember::ask_peers() {
  std::vector<std::optional<MemberReport>> reports;
  for (Peer& peer : peers_) {
    try {
      const HttpResponse response = peer.api.send({.path = report_path, .token = options_.peer_token}, 1s);
      const Bytes bytes(response.body.begin(), response.body.end());
      reports.push_back(response.status == 200 ? decode<MemberReport>(bytes) : std::nullopt);
    } catch (const HttpFailure&) {
      reports.emplace_back();
    }
  }
  return reports;
}

// Also for a running member that has long been without a quorum: it is replaced only for a rejoin or a recovery.
void EtcdMember::consider_starting() {
  const std::optional<Quorum> quorum = find_quorum();
  Seat seat = quorum ? Seat::none : Seat::no_quorum;
  if (quorum && quorum->mine && !quorum->mine->learner && !folder_.learner()) {
    seat = quorum->mine->started ? Seat::used : Seat::unused;
  }
  const auto others = quorum ? std::vector<std::optional<MemberReport>>{} : ask_peers();
  const MemberReport self = report();
  const Start start = choose_start(self, others, seat);
  if (etcd_ && start != Start::rejoin && start != Start::recover) return;
  if (etcd_ && local_.has_quorum()) return;

  stop_etcd();
  trusted_ = self.disk != Disk::unproven;
  switch (start) {
    case Start::wait:
      return say(self.disk == Disk::empty
                     ? "has no data, and waits for a quorum of the others or for every controller to answer"
                     : "may have an old disk, and waits for a quorum of the others or for the longest log");
    case Start::found:
      say("starts as one of the first members");
      folder_.clear();
      folder_.set_learner(false);
      founding_ = true;
      return launch(everyone_, "--initial-cluster-state=new");
    case Start::resume:
      say("starts on its disk");
      return launch(everyone_, "--initial-cluster-state=existing");
    case Start::recover:
      say("has the only disk with data, and starts alone for the others to join");
      return launch(everyone_, "--force-new-cluster");
    case Start::rejoin:
      if (quorum) rejoin(*quorum);
  }
}

// Any step may fail or have an unknown outcome. The next try begins again from the cluster's list.
void EtcdMember::rejoin(const Quorum& quorum) {
  say("rejoins as a learner");
  founding_ = false;
  folder_.clear();
  folder_.set_learner(true);
  const auto unlisted = [&](const EtcdMemberInfo& member) {
    return std::ranges::count(everyone_, member.peer_url) == 0;
  };
  if (quorum.mine) {
    quorum.etcd->remove_member(quorum.mine->id);
  } else if (quorum.members.size() == everyone_.size() && std::ranges::count_if(quorum.members, unlisted) == 1) {
    say("takes the place of the one that fleet.toml no longer lists");
    quorum.etcd->remove_member(std::ranges::find_if(quorum.members, unlisted)->id);
  }
  std::vector<std::string> members;
  for (const EtcdMemberInfo& member : quorum.etcd->add_learner(peer_url_)) members.push_back(member.peer_url);
  launch(members, "--initial-cluster-state=existing");
}

void EtcdMember::launch(const std::vector<std::string>& peer_urls, const std::string& mode) {
  std::vector<std::string> arguments = etcd_flags(options_, folder_.data());
  std::vector<std::string> cluster;
  cluster.reserve(peer_urls.size());
  for (const std::string& url : peer_urls) cluster.push_back(fmt::format("{0}={0}", url));  // The URL is the name too.
  arguments.insert(arguments.begin(), {program_, mode, fmt::format("--initial-cluster={}", fmt::join(cluster, ","))});
  voting_ = !folder_.learner();
  if (voting_ && trusted_) folder_.seal();
  etcd_.emplace(std::move(arguments), std::vector<std::string>{"GOMAXPROCS=2"});  // More threads only spin.
  well_at_ = now();
}

void EtcdMember::stop_etcd() {
  etcd_.reset();
  voting_ = false;
  leader_ = Ipv4{};
}

void EtcdMember::say(const std::string& news) {
  if (said_.insert(news).second) spdlog::info("this member of etcd {}", news);
}

}  // namespace hover
