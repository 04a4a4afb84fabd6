#include "lab/run/machines.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <thread>

#include "lab/fleet/tasks.hpp"
#include "lab/run/transfer.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr Duration beacon_every = 100ms;
constexpr Duration silent_after = 1s;
constexpr Duration lost_after = 60s;
constexpr Duration meeting_patience = 5min;
constexpr Duration notice_time = 1s;    // For all to hear that a stage is reached.
constexpr int samples_per_window = 20;  // The quickest round trip of each window sets the clock.
constexpr Duration largest_nudge = 1ms;
// By Stage.
constexpr std::array stage_tasks = {"",
                                    "start",
                                    "start its backends",
                                    "see the balancers",
                                    "open its connections",
                                    "end its final check",
                                    "have its changes acknowledged",
                                    "see its drains end"};

}  // namespace

// A report, and with the last two fields its answer. Every machine runs the same build, so it is sent as it is.
struct Machines::Beacon {
  std::int32_t machine = 0;
  Stage stage = Stage::none;
  Instant sent{};
  LabTime now{};
  LabTime stage_at{};
};

Machines::Machines(Plan plan, const Folder& folder, const NetNamespace& space, FactLog& facts)
    : plan_(std::move(plan)), clock_(folder), facts_(facts), peers_(static_cast<std::size_t>(plan_.machines)) {
  if (plan_.machines == 1) return;
  socket_ = socket_to_first_machine(space, SOCK_DGRAM, plan_.machine);
  in_background([this] { plan_.machine == 0 ? lead() : follow(); });
  await(meeting_patience + lost_after, [&] {
    const std::scoped_lock lock(mutex_);
    return plan_.machine == 0 || samples_ >= samples_per_window;
  });
  reach(Stage::met);
}

LabTime Machines::reach(Stage stage) {
  if (plan_.machines == 1) return clock_.now();
  while (true) {
    std::this_thread::sleep_for(10ms);
    const std::scoped_lock lock(mutex_);
    own_ = stage;
    if (common_ >= stage) return common_at_;
  }
}

void Machines::lead() {
  while (true) {
    Beacon beacon;
    sockaddr_in from{};
    socklen_t size = sizeof from;
    auto* source = reinterpret_cast<sockaddr*>(&from);
    wait_readable({socket_.get()}, beacon_every);
    const bool heard = ::recvfrom(socket_.get(), &beacon, sizeof beacon, MSG_DONTWAIT, source, &size) == sizeof beacon;
    const std::scoped_lock lock(mutex_);
    if (heard && beacon.machine > 0 && beacon.machine < plan_.machines) {
      Peer& peer = peers_[static_cast<std::size_t>(beacon.machine)];
      peer.stage = std::max(peer.stage, beacon.stage);
      peer.heard = clock_.now();
      const Beacon answer{.stage = common_, .sent = beacon.sent, .now = peer.heard, .stage_at = common_at_};
      ::sendto(socket_.get(), &answer, sizeof answer, MSG_DONTWAIT, source, size);
    }
    if (common_ < Stage::listed) review_peers();
  }
}

void Machines::review_peers() {
  Stage common = own_;
  std::vector<int> late;
  lost_.clear();
  for (int machine = 1; machine < plan_.machines; ++machine) {
    Peer& peer = peers_[static_cast<std::size_t>(machine)];
    const Duration silence = clock_.now() - peer.heard;
    const bool expendable = machine < plan_.balancer_machines && common_ >= Stage::open;
    if (common_ < Stage::open && silence > (common_ < Stage::met ? meeting_patience : lost_after)) {
      throw Error("machine {} has been silent for {} s. See what it printed", machine, silence / 1s);
    }
    if (expendable && peer.silent != (silence > silent_after)) {
      peer.silent = !peer.silent;
      const Node balancer{NodeKind::balancer, machine};
      facts_.note({peer.heard, peer.silent ? FactKind::killed : FactKind::started, balancer, address_of(balancer)});
      fmt::print(stderr, "machine {} {}\n", machine, peer.silent ? "has gone silent" : "is back");
    }
    if (is_lost(machine)) {
      lost_.push_back(machine);
      continue;
    }
    common = std::min(common, peer.stage);
    if (peer.stage < own_) late.push_back(machine);
  }
  if (late.empty()) waiting_since_ = steady_now();
  if (steady_now() - waiting_since_ >= notable_wait) {
    tell_of_wait(late, stage_tasks.at(static_cast<std::size_t>(own_)));
    waiting_since_ = steady_now();
  }
  if (common > common_) {
    common_ = common;
    common_at_ = clock_.now() + notice_time;
  }
}

bool Machines::is_lost(int machine) const {
  const Peer& peer = peers_[static_cast<std::size_t>(machine)];
  return common_ >= Stage::open && clock_.now() - peer.heard > lost_after;
}

void Machines::follow() {
  Instant heard = steady_now();
  for (Instant next = heard;; std::this_thread::sleep_until(next += beacon_every)) {
    std::unique_lock lock(mutex_);
    if (common_ == Stage::listed) return;
    if (steady_now() - heard > (samples_ == 0 ? meeting_patience : lost_after)) {
      throw Error("machine 0 has been silent for {} s. See what it printed", (steady_now() - heard) / 1s);
    }
    Beacon beacon{.machine = plan_.machine, .stage = own_, .sent = steady_now()};
    lock.unlock();
    ::send(socket_.get(), &beacon, sizeof beacon, MSG_DONTWAIT);
    wait_readable({socket_.get()}, beacon_every);
    while (::recv(socket_.get(), &beacon, sizeof beacon, MSG_DONTWAIT) == sizeof beacon) {
      // An earlier lab on machine 0 still answers while it judges its run.
      if (samples_ == 0 && beacon.stage != Stage::none) continue;
      heard = steady_now();
      lock.lock();
      adjust_clock(beacon);
      if (beacon.stage > common_) std::tie(common_, common_at_) = std::pair(beacon.stage, beacon.stage_at);
      lock.unlock();
    }
  }
}

// As NTP does: the first machine read its clock about half way through the round trip.
void Machines::adjust_clock(const Beacon& answer) {
  const Duration round_trip = steady_now() - answer.sent;
  if (round_trip < best_round_trip_) {
    best_round_trip_ = round_trip;
    best_offset_ = clock_.at(answer.sent + round_trip / 2) - answer.now;
  }
  if (++samples_ % samples_per_window != 0) return;
  const bool first = samples_ == samples_per_window;
  // An offset within half the round trip may be a queue on one leg, and no fault of the clock.
  const Duration certain = best_offset_ - std::clamp(best_offset_, -best_round_trip_ / 2, best_round_trip_ / 2);
  clock_.set_origin(clock_.origin() + (first ? best_offset_ : std::clamp(certain, -largest_nudge, largest_nudge)));
  clock_error_ = std::max(clock_error_, first ? best_round_trip_ / 2 : std::chrono::abs(certain));
  best_round_trip_ = Duration::max();
}

std::vector<int> Machines::lost() {
  const std::scoped_lock lock(mutex_);
  return lost_;
}

Duration Machines::clock_error() {
  const std::scoped_lock lock(mutex_);
  return clock_error_;
}

}  // namespace hover::lab
