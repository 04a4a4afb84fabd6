// Joins a Balancer to its engine, its sockets and its state folder.
#include "balancer/balancer.hpp"

#include <thread>

#include "daemon/balancer/engines/forwarding.hpp"
#include "daemon/balancer/engines/send_crew.hpp"
#include "daemon/balancer/latest_worker.hpp"
#include "daemon/balancer/tick_clock.hpp"
#include "daemon/balancer/traffic_metrics.hpp"
#include "daemon/node_loop.hpp"
#include "fleet/base/text.hpp"
#include "os/files.hpp"

namespace hover {
namespace {

// What each queue gets in one turn of the loop. All have more than their sources can fill in that time, but for the
// referrals, which are therefore what a busy thread sheds.
constexpr std::array<int, lane_count> batches_per_turn = {2, 2, 8, 1};  // By Lane.
constexpr size_t referrals_per_turn = 128;
constexpr int batches_in_a_full_lane = 256;

// Waking costs more than a lookup does. A loop that is woken more often than this rests, and takes what has gathered.
constexpr Duration shortest_turn = 250us;

// The set can be fetched again, so a file that cannot be used costs only the wait for that.
SavedState read_stored_set(const std::filesystem::path& path, const NodeKeys& keys) {
  try {
    const auto bytes = read_file(path, max_stored_set_size);
    SavedState held = bytes ? load_saved_state(*bytes, keys.set) : SavedState();
    if (bytes && held == SavedState()) throw Error("{} is damaged, or is not signed by this fleet", path.string());
    return held;
  } catch (const Error& error) {
    spdlog::warn("starting without a backend set: {}", error.what());
    return {};
  }
}

// If the file cannot be added to, it is made anew.
void write_stored_set(const std::filesystem::path& path, SavedStateFile& file, const SavedState& held) {
  const auto [replaces, bytes] = file.next(held);
  try {
    replaces ? replace_file(path, bytes) : append_to_file_durably(path, bytes);
  } catch (const Error& error) {
    file = {};
    if (!replaces) return write_stored_set(path, file, held);
    const Version& version = held.copies.empty() ? held.imported->set->version : held.copies.front()->version;
    spdlog::error("backend set {} is in use but not on disk: {}", version.counter, error.what());
  }
}

// Builds Maglev tables on a thread of its own.
class TableBuilder {
 public:
  void offer(SharedSet set) { worker_.offer(std::move(set)); }

  [[nodiscard]] std::optional<BuiltTable> take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(built_, std::nullopt);
  }

 private:
  std::mutex mutex_;
  std::optional<BuiltTable> built_;
  BuiltTable last_;  // Only the worker uses it.
  LatestWorker<SharedSet> worker_{[this](const SharedSet& set) {
    BuiltTable table = build_table(*set, last_);
    last_.pools = table.pools;
    const std::scoped_lock lock(mutex_);
    built_ = std::move(table);
  }};
};

// A graceful stop: once it has withdrawn, a balancer stays until the routers have stopped sending.
class Departure {
 public:
  // The slowest router hears of it at `heard_at`.
  explicit Departure(Instant heard_at) : quiet_at_(heard_at + 3 * quiet_time), last_moment_(heard_at + 5s) {}

  [[nodiscard]] bool over(uint64_t forwarded, Instant time) {
    if (std::exchange(forwarded_, forwarded) != forwarded) quiet_at_ = std::max(quiet_at_, time + quiet_time);
    return time >= std::min(quiet_at_, last_moment_);
  }

 private:
  static constexpr Duration quiet_time = 250ms;

  Instant quiet_at_;
  Instant last_moment_;
  uint64_t forwarded_ = 0;
};

class BalancerDaemon {
 public:
  BalancerDaemon(const NodeOptions& options, const NodeKeys& keys)
      : options_(options),
        folder_(claim_folder(options.state_dir)),
        set_path_(options.state_dir / "backend-set"),
        forwarding_(options, referrals_),
        balancer_(options.fleet, keys,
                  {.address = options.address, .seed = random_seed(), .secret_seed = random_seed()}, forwarding_.view(),
                  read_stored_set(set_path_, keys), now()),
        lanes_(open_lanes(options.address, control_port)),
        metrics_("balancer", options.address, keys,
                 [this](bool is_routers) { return forwarding_.answer_ready(is_routers); }),
        crew_(
            options.address, lanes_.front().fd(), options.threads, [this] { forwarding_.show_progress(); },
            [this] { mind_urgent_work(); }) {
    balancer_.taps().connect(forwarding_.view().tables().tap, [this] { return tagged::encode(meter_.summary()); });
    forwarding_.start();
  }

  void run() {
    for (TickClock clock(now()); !stopped_;) {
      // Waking for each answer to a poll would cost as much as reading it.
      const int answers = balancer_.awaits_claims() ? lanes_[1].fd() : -1;
      // And so would waking for each of hundreds of peers' greetings.
      const int changes = has_read_changes_ && balancer_.ready() ? -1 : lanes_[0].fd();
      const unsigned readable = wait_readable(
          {changes, answers, lanes_[2].fd(), lanes_[3].fd(), referrals_.fd(), signals_.fd()}, clock.due_at() - now());
      const Instant began = minded_at_ = now();
      bool behind = false;
      for (size_t lane = 0; lane < lane_count; ++lane) {
        if ((readable >> lane & 1) != 0) behind |= take_messages(lanes_[lane], batches_per_turn.at(lane));
      }
      has_read_changes_ = has_read_changes_ || ((readable & 1) != 0 && !behind);
      if ((readable >> lane_count & 1) != 0) behind |= take_referrals();
      if ((readable >> lane_count & 2) != 0) take_signal();
      if (const Instant tick_began = now(); clock.is_due(behind, tick_began)) {
        has_read_changes_ = false;
        hear_out_gates();
        const Instant time = now();
        tick(time);
        clock.note_tick(tick_began, time, now());
      }
      send(behind);
      const bool is_busy = began - std::exchange(last_began_, began) < 2 * shortest_turn;
      if (is_busy && !behind && answers < 0) std::this_thread::sleep_for(began + shortest_turn - now());
    }
  }

  void handle_message(Ipv4 source, ByteView datagram, Instant time) {
    balancer_.handle_message(source, datagram, time);
    forwarding_.show_progress();
  }

 private:
  // A starved thread's turn takes seconds, which neither the routers nor a change can wait.
  void mind_urgent_work() {
    forwarding_.show_progress();
    if (now() - minded_at_ < Balancer::starved_after) return;
    receive_messages(lanes_[static_cast<size_t>(Lane::changes)], in_, *this);
    balancer_.stop_gap();
    minded_at_ = now();
  }

  // These two return whether more is waiting.
  bool take_messages(const UdpSocket& lane, int batches) {
    for (bool more = true; more; --batches) {
      if (batches == 0) return true;
      more = receive_messages(lane, in_, *this);
      mind_urgent_work();
    }
    return false;
  }

  bool take_referrals() {
    const std::vector<Referral> referrals = referrals_.pop(referrals_per_turn);
    for (const Referral& referral : referrals) {
      balancer_.handle_referral(referral, now());
      mind_urgent_work();
    }
    return referrals.size() == referrals_per_turn;
  }

  // A tick judges the gates by their answers. Nothing is sent meanwhile, so the lane does come to an end.
  void hear_out_gates() {
    const UdpSocket& lane = lanes_[static_cast<size_t>(Lane::poll_answers)];
    take_messages(lane, batches_in_a_full_lane);
    if (const uint32_t drops = lane.drops(); std::exchange(lost_answers_, drops) != drops) {
      balancer_.handle_lost_answers();
    }
  }

  void take_signal() {
    if (!handle_signal(signals_, options_, balancer_, metrics_) || departure_) return;
    balancer_.withdraw(now());
    departure_.emplace(now() + forwarding_.routers_pace().interval);
  }

  void tick(Instant time) {
    if (const auto table = builder_.take()) balancer_.handle_table(*table);
    PacketCounts counts = forwarding_.counts();
    counts.drops.count(Drop::send_failed, crew_.failures());
    balancer_.set_engine_counts(counts);
    balancer_.set_engine(forwarding_.engine_name());
    balancer_.set_fault(forwarding_.fault());
    balancer_.set_has_session(forwarding_.has_session());
    balancer_.set_bfd_routers(forwarding_.bfd_routers());
    forwarding_.screening().follow(balancer_.whole_set(),
                                   time.time_since_epoch() + balancer_.fleet_clock().value_or(wall_clock_offset()));
    balancer_.set_in_charge(forwarding_.is_in_charge());
    balancer_.tick(time);
    meter_.tick(balancer_.set(), options_.fleet, time);
    balancer_.taps().tick(time, wall_clock_offset());
    prober_.send_probes(balancer_.take_probes());
    if (std::optional<SavedState> held = balancer_.take_to_store()) keeper_.offer(std::move(*held));
    forwarding_.set_services(balancer_.services());
    forwarding_.tend(balancer_.is_fit(), balancer_.ready());
    metrics_.answer([&](Metrics& metrics) {
      describe(metrics, balancer_.stats());
      describe(metrics, balancer_.paths());
      metrics.gauge("stalling_backends", "Backends whose hosts keep stalling, as when they are short of CPU.",
                    static_cast<double>(balancer_.health().unsteady()));
      describe(metrics, meter_);
      describe(metrics, balancer_.router_link(), time);
      forwarding_.describe(metrics);
      if (const std::string fault = balancer_.fault(); !fault.empty())
        metrics.gauge("fault", "Why it has left ECMP, or would if its peers did better.", 1, {{"reason", fault}});
    });

    for (const std::string& line : balancer_.take_news()) spdlog::info("{}", line);
    if (std::exchange(was_ready_, balancer_.ready()) != balancer_.ready()) {
      const Greeting state = balancer_.stats().greeting;
      spdlog::info("balancer {} is {}, with backend set {} and {} claims{}", options_.address,
                   state.ready ? "ready" : "out of service", state.version.counter, state.load.claims,
                   balancer_.fault().empty() ? "" : ": " + balancer_.fault());
    }
    stopped_ = departure_ && departure_->over(counts.forwarded, time);
  }

  void send(bool is_behind) {
    crew_.send(balancer_.take_datagrams(is_behind), balancer_.take_packets());
    if (SharedSet set = balancer_.take_new_set()) builder_.offer(std::move(set));
  }

  const NodeOptions& options_;
  Signals signals_;
  Fd folder_;
  std::filesystem::path set_path_;
  ReferralQueue referrals_;
  Forwarding forwarding_;
  Balancer balancer_;
  TrafficMeter meter_{forwarding_.view().tables().sampler};
  std::vector<UdpSocket> lanes_;
  ReceiveBatch in_;
  MetricsServer metrics_;
  SendCrew crew_;
  ReplySender prober_{options_.address, options_.fleet.routers};
  TableBuilder builder_;
  SavedStateFile set_file_;  // Only the keeper's thread uses it.
  LatestWorker<SavedState> keeper_{[this](const SavedState& held) { write_stored_set(set_path_, set_file_, held); }};
  std::optional<Departure> departure_;
  Instant last_began_;
  Instant minded_at_;
  uint32_t lost_answers_ = 0;
  bool has_read_changes_ = false;  // To the end of their lane, since the last tick.
  bool was_ready_ = false;
  bool stopped_ = false;
};

}  // namespace

void run_balancer(const NodeOptions& options) { BalancerDaemon(options, options.load_keys()).run(); }

}  // namespace hover
