#include "daemon/controller/store/replica_host.hpp"

#include <fmt/ranges.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <boost/asio/post.hpp>
#include <thread>

#include "daemon/node_loop.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

using boost::asio::post;

constexpr Duration watch_interval = 200ms;
constexpr Duration quiet_time = 1500ms;  // A shorter wait for a quorum is not logged.
constexpr Duration peer_patience = 3s;   // A new connection takes four round trips.
constexpr Duration copy_patience = 6s;
// A new member asks each other one for its list before it answers any. Two that start together wait a second for that.
constexpr Duration launch_stagger = 80ms;

std::optional<replication::Question> question_in(const HttpRequest& request) {
  if (!request.query.contains("question")) return std::nullopt;
  const std::string& text = request.query.at("question");
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size, nullptr) != 0)
    return std::nullopt;
  return tagged::decode<replication::Question>(ByteView(bytes).first(size));
}

// The body of another controller's answer to the question, or nothing.
Bytes ask_controller(HttpClient& api, const std::string& peer_token, const replication::Question& question) {
  const std::string text = fmt::format("{:02x}", fmt::join(tagged::encode(question), ""));
  try {
    const HttpResponse response =
        api.send({.path = ReplicaHost::peer_path, .query = {{"question", text}}, .token = peer_token},
                 question.wants_copy ? copy_patience : peer_patience);
    return response.status == 200 ? Bytes(response.body.begin(), response.body.end()) : Bytes{};
  } catch (const HttpFailure&) {
    return {};
  }
}

}  // namespace

ReplicaHost::ReplicaHost(Options options, StoreFolder folder)
    : options_(std::move(options)),
      complain_at_(now() + quiet_time),
      folder_(std::move(folder)),
      program_(options_.address, options_.tls),
      sequencer_(options_.address, options_.tls) {
  post(process_thread_, [this] {
    try {
      program_.read_version();
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
  });
}

// etcd is given time to hand over the lead. It would be killed at once if the thread that started it ended.
ReplicaHost::~ReplicaHost() {
  post(process_thread_, [this] { etcd_.reset(); });
  process_thread_.join();
}

void ReplicaHost::serve(Controller& controller, Instant time) {
  Replica& replica = controller.replica();
  replica.set_etcd_minor(program_.minor_version());
  Replica::Work work = replica.poll(time, (time.time_since_epoch() + wall_clock_offset()) / 1ms);
  if (work.write) post(disk_thread_, [this, next = std::move(*work.write)] { write(next); });
  if (work.launch) post(process_thread_, [this, next = std::move(*work.launch)] { launch(next); });
  if (work.call) post(call_thread_, [this, next = std::move(*work.call)] { call(next); });
  for (const auto& [address, question] : work.questions) ask(address, question);
  for (const auto& [ticket, report] : work.answers) {
    const Bytes body = tagged::encode(report);
    questions_.extract(ticket).mapped()(
        {.content_type = "application/octet-stream", .body = {body.begin(), body.end()}});
  }
  serving_ = replica.has_quorum(time);
  if (time < watch_at_) return;
  watch_at_ = time + watch_interval;
  post(process_thread_, [this] { watch_etcd(); });
  log_standing(replica, time);
}

void ReplicaHost::answer(const HttpRequest& request, const HttpServer::Respond& respond) {
  const std::optional<replication::Question> question = question_in(request);
  if (!question) return respond(error_response(400, "not a question of this release's store"));
  options_.post([this, respond, asked = *question](Controller& controller, Instant time) {
    questions_[++last_ticket_] = respond;
    controller.replica().handle_question(last_ticket_, asked, time);
  });
}

void ReplicaHost::write(const replication::DiskWrite& write) {
  try {
    folder_.write(write);
    disk_failed_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(disk_failed_, true)) spdlog::error("{}", error.what());
  }
  options_.post([synced = !disk_failed_](Controller& controller, Instant time) {
    controller.replica().handle_written(synced, time);
  });
}

void ReplicaHost::launch(const Replica::Launch& launch) {
  if (etcd_) etcd_->kill_now();
  etcd_term_ = launch.term_record.term;
  if (launch.is_refused) return report_exit("is not started, since it cannot run beside the other controllers' etcd");
  const std::string name = fmt::format("windhover-{}-{:016x}", etcd_term_.generation, etcd_term_.token);
  std::vector<std::string> peer_urls;
  peer_urls.reserve(launch.term_record.members.size());
  for (const Ipv4 member : launch.term_record.members) peer_urls.push_back(etcd_url(member, etcd_peer_port));
  const std::filesystem::path data = launch.is_trial ? folder_.etcd_trial() : folder_.etcd_data();
  try {
    if (!launch.resumes) {
      // Neither may keep the room that the other needs.
      for (const auto& unused : {folder_.etcd_trial(), folder_.etcd_data()}) std::filesystem::remove_all(unused);
      const std::vector<Ipv4>& members = launch.term_record.members;
      std::this_thread::sleep_for((std::ranges::find(members, options_.address) - members.begin()) * launch_stagger);
    }
    // The controllers' own copies are what lasts, and etcd's files are never used after a reboot.
    etcd_ = program_.start(data, peer_urls, {"--initial-cluster-token=" + name, "--unsafe-no-fsync"});
    if (launch.is_trial) return;
    spdlog::info("etcd {} {} the cluster {}, of {}", program_.version(),
                 launch.resumes ? "returns to" : "starts as one of the first members of", name,
                 fmt::join(launch.term_record.members, ", "));
  } catch (const std::exception& error) {
    report_exit(fmt::format("could not be started: {}", error.what()));
  }
}

void ReplicaHost::watch_etcd() {
  const std::optional<int> status = etcd_ ? etcd_->ended() : std::nullopt;
  if (!status) return;
  report_exit(WIFSIGNALED(*status) ? fmt::format("was ended by signal {}", WTERMSIG(*status))
                                   : fmt::format("exited with status {}", WEXITSTATUS(*status)));
}

void ReplicaHost::report_exit(std::string_view why) {
  spdlog::error("etcd {} {}", program_.version(), why);
  etcd_.reset();
  options_.post([term = etcd_term_](Controller& controller, Instant) { controller.replica().handle_exit(term); });
}

void ReplicaHost::call(const replication::SequencerCall& call) {
  replication::SequencerReply reply = sequencer_.call(call);
  const bool answered = reply.has_value();
  options_.post([kept = std::move(reply)](Controller& controller, Instant time) {
    controller.replica().handle_reply(kept, time);
  });
  if (answered && leader_.load() && now() < ask_leader_at_) return;
  ask_leader_at_ = now() + watch_interval;
  leader_ = answered ? sequencer_.leader(options_.controllers) : Ipv4{};
}

void ReplicaHost::ask(Ipv4 address, const replication::Question& question) {
  if (!peers_.contains(address)) peers_.try_emplace(address, HttpClient(to_string(address), api_port, options_.tls));
  Peer& peer = peers_.at(address);
  post(peer.thread, [this, &peer, address, question] {
    const Bytes body = ask_controller(peer.api, options_.peer_token, question);
    options_.post([address, report = tagged::decode<replication::Report>(body)](Controller& controller, Instant time) {
      controller.replica().handle_report(address, report, time);
    });
  });
}

void ReplicaHost::log_standing(const Replica& replica, Instant time) {
  if (serving_) complain_at_ = time + quiet_time;
  if (!serving_ && time < complain_at_) return;
  const std::string_view news = serving_ ? "is in a quorum" : replica.trouble(time);
  if (std::exchange(said_, news) != news) spdlog::info("this controller {}", news);
}

}  // namespace hover
