#include "daemon/controller/upgrade/etcd_member.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <boost/asio/post.hpp>

#include "control/store/leavers.hpp"
#include "control/upgrade/ledger.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/files.hpp"
#include "os/store/store_folder.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration step_interval = 200ms;
constexpr Duration doubt_after = 1s;  // Without a quorum for this long, ask whether the disk is still of any use.
constexpr Duration learner_patience = 30s;
constexpr Duration local_patience = 1s;  // A read takes a round trip to the leader.
constexpr Duration peer_patience = 3s;   // A new connection takes three more.
constexpr Duration chain_patience = 15s;
constexpr Duration audit_interval = 5s;
constexpr unsigned audits_per_reading = 12;  // Of the whole chain.
constexpr int max_failures = 3;
constexpr std::string_view list_file = "listed";  // The controllers that fleet.toml listed when this one last served.
constexpr size_t max_list_bytes = 1024;
constexpr std::string_view unmerged_file = "unmerged";  // The chain of a later cluster than the one that it has joined.
constexpr size_t max_chain_bytes = size_t{64} << 20;
constexpr Duration offer_interval = 1s;

std::string cluster_token(const Founding& cluster) {
  return cluster == Founding{} ? "windhover" : fmt::format("windhover-{}-{:016x}", cluster.generation, cluster.token);
}

size_t voters_among(const std::vector<EtcdMemberInfo>& members) {
  return std::ranges::count(members, false, &EtcdMemberInfo::learner);
}

}  // namespace

EtcdMember::EtcdMember(Options options)
    : options_(std::move(options)),
      program_(options_.address, options_.tls),
      peer_url_(etcd_url(options_.address, etcd_peer_port)),
      folder_(options_.state_dir, controller_runtime_dir()),
      local_(options_.address, options_.tls, local_patience),
      listen_until_(now() + replication::listening_time),
      store_(options_.address, options_.tls) {
  std::ranges::sort(options_.controllers, std::less{});
  for (const Ipv4 address : options_.controllers) {
    everyone_.push_back(etcd_url(address, etcd_peer_port));
    if (address != options_.address) add_peer(address);
  }
  const auto last_list = decode<std::vector<Ipv4>>(read_or_nothing(options_.state_dir / list_file, max_list_bytes));
  has_leavers_ = last_list && drops_a_majority_of(*last_list);
  has_served_ = last_list == options_.controllers;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void EtcdMember::add_peer(Ipv4 address) {
  peers_.push_back({address, {address, options_.tls, peer_patience}, {to_string(address), api_port, options_.tls}});
}

void EtcdMember::serve(Controller& controller, Instant time) {
  if (!serving_) strangers_ = std::make_shared<const std::vector<Ipv4>>(controller.strangers(time));
  std::optional<StoreCall> wanted = controller.poll_store(time, std::time(nullptr));
  if (!wanted) return;
  boost::asio::post(call_thread_, [this, next = std::move(*wanted)] {
    options_.post([reply = call(next)](Controller& caller, Instant then) { caller.handle_store(reply, then); });
  });
}

StoreReply EtcdMember::call(const StoreCall& call) {
  const std::scoped_lock lock(store_mutex_);
  try {
    if (serving_ && !damaged_) return store_.call(call);
  } catch (const DamagedChain&) {
    damaged_ = true;
  }
  return {StoreReply::Status::unknown};
}

void EtcdMember::answer(const HttpRequest& request, const HttpServer::Respond& respond) {
  const EtcdFolder::Survey survey = folder_.survey();
  const auto part = request.query.find("part");
  const Bytes body =
      part != request.query.end() && part->second == "chain" ? encode(survey.best) : encode(report(survey));
  respond({.content_type = "application/octet-stream", .body = {body.begin(), body.end()}});
}

DiskReport EtcdMember::report(const EtcdFolder::Survey& survey) const {
  return {.member = {.address = options_.address,
                     .disk = survey.disk,
                     .log = survey.disk == Disk::empty ? LogEnd{} : survey.log,
                     .voting = voting_,
                     .founding = survey.term_record.has_value(),
                     .failing = failures_ >= max_failures,
                     .bootstrap = options_.bootstrap},
          .position = survey.best.position,
          .intact = survey.best.intact,
          .in_quorum = in_quorum_,
          .term_record = survey.term_record.value_or(TermRecord{survey.cluster}),
          .controllers = options_.controllers};
}

void EtcdMember::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(step_interval)) {
    try {
      step();
    } catch (const DamagedChain&) {
      damaged_ = true;
    } catch (const std::exception& error) {
      say(fmt::format("will try again: {}", error.what()));
    }
  }
  stop_etcd();
}

void EtcdMember::step() {
  if (damaged_) {
    spdlog::error("this member of etcd holds data that is damaged or not the others', and will be replaced");
    folder_.break_seal();
    stop_etcd();
    damaged_ = false;
  }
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
    return folder_.clear(folder_.survey().best);
  }
  spdlog::error("etcd exited with status {}", WEXITSTATUS(status));
  ++failures_;
}

// A cluster from before the list grew is no quorum if it has too few voters. A new one is founded on its data instead.
std::optional<EtcdGlance> EtcdMember::glance_at_quorum() {
  std::optional<EtcdGlance> glance = local_.glance();
  if (glance && !serving_ && voters_among(local_.members()) < majority_of(everyone_.size())) glance.reset();
  return glance;
}

void EtcdMember::watch_voter() {
  const std::optional<EtcdGlance> glance = glance_at_quorum();
  in_quorum_ = glance.has_value();
  if (!glance) {
    leader_ = Ipv4{};
    if (now() - well_at_ > doubt_after) consider_starting();
    return;
  }
  well_at_ = now();
  stuck_since_.reset();
  const EtcdStatus status = local_.status();
  folder_.seal(status.member, status.index);
  if (!serving_ && !begin_serving(*glance)) return;
  failures_ = foundings_ = 0;
  if (!said_.empty()) spdlog::info("this member of etcd is in a quorum");
  said_.clear();
  note_leader(status.leader);
  if (now() >= offer_at_) offer_unmerged();
  if (now() >= audit_at_) audit();
}

// Controllers that were given up can resume their old cluster. What this one took without them is restored into it.
void EtcdMember::offer_unmerged() {
  offer_at_ = now() + offer_interval;
  const std::filesystem::path path = options_.state_dir / unmerged_file;
  Change change{
      .op = Op::restore, .backup = read_or_nothing(path, max_chain_bytes), .backup_is_ours = true, .who = "controller"};
  if (change.backup.empty()) return;
  change.request_id = fmt::format("{:02x}", fmt::join(digest(change.backup), ""));
  options_.post([path, change](Controller& controller, Instant time) {
    if (controller.ledger().find(entry_for(change, 0).request) == nullptr)
      return controller.submit(no_answer, change, time);
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  });
}

bool EtcdMember::begin_serving(const EtcdGlance& glance) {
  if (const std::optional<TermRecord> term_record = folder_.term_record(); term_record && glance.is_blank()) {
    const Salvage origin = folder_.saved().value_or(Salvage{});
    if (term_record->origin.sequence > 0 && origin.position != term_record->origin) throw DamagedChain();
    const StoreLoss loss = term_record->lossy ? StoreLoss::likely : StoreLoss::possible;
    local_.found(term_record->cluster,
                 term_record->origin.sequence > 0 ? recovered(origin.record.bytes, loss) : Bytes{});
  }
  const std::vector<EtcdMemberInfo> members = local_.members();
  if (members.size() > everyone_.size()) {
    say("removes the members that fleet.toml no longer lists");
    local_.remove_member(std::ranges::find_if(members, std::bind_front(&EtcdMember::is_unlisted, this))->id);
    return false;
  }
  const std::optional<Salvage> saved = folder_.saved();
  if (saved && saved->position.cluster > decode_checked<Founding>(glance.founding).value_or(saved->position.cluster))
    replace_file(options_.state_dir / unmerged_file, saved->record.bytes);
  folder_.settle();
  replace_file(options_.state_dir / list_file, encode(options_.controllers));
  has_leavers_ = false;
  has_served_ = true;
  std::erase_if(peers_, [&](const Peer& peer) { return std::ranges::count(options_.controllers, peer.address) == 0; });
  return serving_ = true;
}

bool EtcdMember::is_unlisted(const EtcdMemberInfo& member) const {
  return std::ranges::count(everyone_, member.peer_url) == 0;
}

bool EtcdMember::drops_a_majority_of(const std::vector<Ipv4>& old_list) const {
  return old_list.size() > everyone_.size() &&
         !replication::keeps_a_vote(options_.controllers, old_list, old_list.size());
}

void EtcdMember::note_leader(uint64_t id) {
  if (id == leader_id_ && leader()) return;
  for (const EtcdMemberInfo& member : local_.members()) {
    const auto known = std::ranges::find(everyone_, member.peer_url);
    if (member.id == id && known != everyone_.end()) leader_ = options_.controllers[known - everyone_.begin()];
  }
  leader_id_ = id;
}

// etcd itself never compares its members, and each judges a compare-and-swap by its own copy.
void EtcdMember::audit() {
  audit_at_ = now() + audit_interval;
  if (++audits_ % audits_per_reading == 0) static_cast<void>(local_.call({}, peer_patience));
  if (is_outvoted()) throw DamagedChain();
}

// Linearizable reads that fall between two that agree must agree with them.
bool EtcdMember::is_outvoted() {
  const std::optional<EtcdGlance> mine = local_.glance();
  std::vector<EtcdGlance> theirs;
  for (Peer& peer : peers_) {
    const std::optional<EtcdGlance> glance = peer.etcd.glance();
    if (glance == mine || local_.glance() != mine) {
      if (glance && &peer != &peers_.front()) std::swap(peer, peers_.front());  // So a silent one is seldom waited for.
      return false;
    }
    if (glance) theirs.push_back(*glance);
  }
  const auto prevails = [&](const EtcdGlance& one) {
    return static_cast<size_t>(std::ranges::count(theirs, one)) >= majority_of(everyone_.size());
  };
  return mine && std::ranges::any_of(theirs, prevails);
}

void EtcdMember::finish_joining() {
  if (now() - well_at_ > learner_patience) return stop_etcd();
  const std::optional<Quorum> quorum = find_quorum(gather_reports(folder_.survey()));
  if (!quorum) return consider_starting();
  stuck_since_.reset();
  if (!quorum->mine || quorum->mine->id != local_.status().member) return stop_etcd();
  if (!quorum->mine->started) return;
  if (quorum->mine->learner) quorum->etcd->promote(quorum->mine->id);  // Refused until it has caught up.
  folder_.set_learner(false);
  folder_.seal(quorum->mine->id, 0);
  voting_ = true;
  well_at_ = now();
}

std::optional<EtcdMember::Quorum> EtcdMember::find_quorum(const Reports& reports) {
  for (Peer& peer : peers_) {
    // A member that has no quorum would only let the read time out.
    const auto worth_asking = [&](const DiskReport& one) {
      return one.member.address == peer.address && one.in_quorum;
    };
    if (std::ranges::none_of(reports, worth_asking)) continue;
    const std::optional<EtcdGlance> glance = peer.etcd.glance();
    if (!glance || glance->is_blank()) continue;
    Quorum quorum{&peer.etcd, decode_checked<Founding>(glance->founding).value_or(Founding{}), peer.etcd.members()};
    // An older release calls such a cluster a quorum, even once a later one has replaced it.
    if (voters_among(quorum.members) < majority_of(everyone_.size()) &&
        quorum.cluster < reports.front().term_record.cluster)
      continue;
    const auto mine = std::ranges::find(quorum.members, peer_url_, &EtcdMemberInfo::peer_url);
    if (mine != quorum.members.end()) quorum.mine = *mine;
    return quorum;
  }
  return std::nullopt;
}

// Gives nothing if it does not answer.
Bytes EtcdMember::ask(Peer& peer, const std::string& part) {
  try {
    const HttpResponse response =
        peer.api.send({.path = peer_path, .query = {{"part", part}}, .token = options_.peer_token},
                      part == "chain" ? chain_patience : peer_patience);
    return response.status == 200 ? Bytes(response.body.begin(), response.body.end()) : Bytes{};
  } catch (const HttpFailure&) {
    return {};
  }
}

void EtcdMember::meet_strangers() {
  const auto strangers = strangers_.load();
  for (const Ipv4 address : *strangers) {
    if (std::ranges::count(peers_, address, &Peer::address) > 0) continue;
    add_peer(address);
    const std::optional<DiskReport> theirs = decode<DiskReport>(ask(peers_.back(), "disk"));
    if (theirs && drops_a_majority_of(theirs->controllers) && (!has_served_ || theirs->in_quorum)) {
      has_leavers_ = has_leavers_ || theirs->member.disk != Disk::empty;
    } else {
      peers_.pop_back();
    }
  }
}

Reports EtcdMember::gather_reports(const EtcdFolder::Survey& survey) {
  meet_strangers();
  Reports reports = {report(survey)};
  for (Peer& peer : peers_) {
    if (auto theirs = decode<DiskReport>(ask(peer, "disk"))) reports.push_back(std::move(*theirs));
  }
  return reports;
}

// Each founding that comes to nothing gets the next one more time, in case the hosts are only slow. A lone member needs
// nobody's vote, so it is far more often slow than broken.
Duration EtcdMember::waited() {
  if (!stuck_since_) stuck_since_ = now();
  const int doublings =
      everyone_.size() == 1 && failures_ < max_failures && !has_leavers_ ? 4 : std::clamp(foundings_ - 1, 0, 3);
  return (now() - *stuck_since_) / (1 << doublings);
}

Start EtcdMember::choose(const EtcdFolder::Survey& survey, const Reports& reports,
                         const std::optional<Quorum>& quorum) {
  if (!quorum) {
    const bool is_held = has_leavers_ && !options_.bootstrap && leavers_may_serve(reports);
    if (is_held) {
      say("waits for the controllers that fleet.toml has dropped. If they are gone for good, restart with --bootstrap");
    }
    if (is_held || now() < listen_until_) return survey.disk == Disk::proven ? Start::resume : Start::wait;
    const Reports disks = with_leavers_as_disks(reports);
    if (!may_found(disks)) stuck_since_.reset();
    return choose_start(disks, waited());
  }
  EtcdSeat seat = EtcdSeat::none;
  if (const auto& mine = quorum->mine; mine && !mine->learner && !folder_.learner()) {
    seat = !mine->started ? EtcdSeat::unused : mine->id == survey.member ? EtcdSeat::mine : EtcdSeat::none;
  }
  if (seat != EtcdSeat::unused) stuck_since_.reset();
  return choose_start(reports.front(), quorum->cluster, seat, waited());
}

// Also for a running member that is without a quorum. If it is to be replaced, it is only stopped: the next step
// decides again, on what the disks hold once this one can acknowledge nothing more.
void EtcdMember::consider_starting() {
  const EtcdFolder::Survey survey = folder_.survey();
  const Reports reports = gather_reports(survey);
  const std::optional<Quorum> quorum = find_quorum(reports);
  const Start start = choose(survey, reports, quorum);
  if (etcd_) {
    if (start != Start::wait && start != Start::resume && !glance_at_quorum()) stop_etcd();
    return;
  }

  switch (start) {
    case Start::wait:
      return say(fmt::format("{}, and waits for a quorum of the others or for every controller to answer",
                             survey.disk == Disk::empty ? "has no data" : "may have an old or damaged disk"));
    case Start::resume:
      return resume(survey);
    case Start::rejoin:
      if (quorum) rejoin(*quorum, reports, survey.best);
      return;
    case Start::found:
    case Start::follow:
      if (quorum) return found({quorum->cluster}, survey.best);
      const Reports disks = with_leavers_as_disks(reports);
      const TermRecord term_record =
          start == Start::found ? draw_term_record(disks, random_seed()) : open_term_record(disks).value();
      return found(term_record,
                   term_record.origin == survey.best.position ? survey.best : fetch_origin(term_record, reports));
  }
}

void EtcdMember::resume(const EtcdFolder::Survey& survey) {
  say("starts on its disk");
  if (survey.disk == Disk::proven) {
    folder_.seal(survey.term_record ? survey.term_record->cluster.token : survey.member, survey.log.index);
  }
  launch(everyone_);
}

Salvage EtcdMember::fetch_origin(const TermRecord& term_record, const Reports& reports) {
  if (term_record.origin.sequence == 0) return {};
  const Ipv4 holder = best_disk(reports).member.address;
  const auto peer = std::ranges::find(peers_, holder, &Peer::address);
  auto origin = peer != peers_.end() ? decode<Salvage>(ask(*peer, "chain")) : std::nullopt;
  if (!origin || origin->position != term_record.origin)
    throw Error("{} did not give the data that it had named", holder);
  return std::move(*origin);
}

void EtcdMember::found(const TermRecord& term_record, const Salvage& keep) {
  say(fmt::format("starts as one of the first members of the cluster {}{}", cluster_token(term_record.cluster),
                  term_record.lossy ? ", whose data may lack changes, since too many disks were lost" : ""));
  folder_.clear(keep);
  folder_.set_term_record(term_record);
  folder_.seal(term_record.cluster.token, 0);
  stuck_since_.reset();
  failures_ = 0;
  ++foundings_;
  launch(everyone_);
}

// Any step may fail or have an unknown outcome. The next try begins again from the cluster's list.
void EtcdMember::rejoin(const Quorum& quorum, const Reports& reports, const Salvage& keep) {
  const auto disowns = [&](const DiskReport& one) {
    return std::ranges::count(one.controllers, options_.address) == 0;
  };
  if (!quorum.mine && std::ranges::any_of(reports, disowns)) {
    return say("waits until the other controllers list its address in their fleet.toml");
  }
  // With two seats empty at once, a quorum would be too few disks for a later founding to be sure of finding one.
  if (quorum.mine && !quorum.mine->learner && voters_among(quorum.members) < everyone_.size()) {
    return say("waits for another member to finish rejoining");
  }
  say("rejoins as a learner");
  const auto unlisted = std::bind_front(&EtcdMember::is_unlisted, this);
  folder_.break_seal();
  if (quorum.mine) {
    quorum.etcd->remove_member(quorum.mine->id);
  } else if (quorum.members.size() == everyone_.size() && std::ranges::count_if(quorum.members, unlisted) == 1) {
    say("takes the place of the one that fleet.toml no longer lists");
    quorum.etcd->remove_member(std::ranges::find_if(quorum.members, unlisted)->id);
  }
  if (!folder_.learner() || !wal_files(folder_.data()).empty()) {
    folder_.clear(keep);
    folder_.set_learner(true);
  }
  std::vector<std::string> members;
  for (const EtcdMemberInfo& member : quorum.etcd->add_learner(peer_url_)) members.push_back(member.peer_url);
  failures_ = 0;
  launch(members);
}

// etcd heeds the list, the state and the token only while it has no log.
void EtcdMember::launch(const std::vector<std::string>& peer_urls) {
  local_ = {options_.address, options_.tls, local_patience};
  const std::optional<TermRecord> term_record = folder_.term_record();
  std::vector<std::string> arguments = {fmt::format("--initial-cluster-state={}", term_record ? "new" : "existing")};
  // etcd would add no learner while any voter is out of reach, though more than three have a quorum without two.
  // Nor would it remove a leaver in the first seconds after a start.
  if (everyone_.size() > 3 || everyone_.size() == 1) arguments.emplace_back("--strict-reconfig-check=false");
  if (term_record) arguments.push_back("--initial-cluster-token=" + cluster_token(term_record->cluster));
  voting_ = !folder_.learner();
  etcd_ = program_.start(folder_.data(), peer_urls, std::move(arguments));
  well_at_ = now();
  audit_at_ = now() + audit_interval;
}

void EtcdMember::stop_etcd() {
  serving_ = false;
  etcd_.reset();
  const std::scoped_lock lock(store_mutex_);
  in_quorum_ = voting_ = false;
  leader_ = Ipv4{};
}

void EtcdMember::say(const std::string& news) {
  if (said_.insert(news).second) spdlog::info("this member of etcd {}", news);
}

}  // namespace hover
