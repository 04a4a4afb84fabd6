#include "lab/traffic/clients.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <iostream>
#include <sstream>
#include <thread>

#include "lab/traffic/crowd.hpp"
#include "lab/traffic/pace.hpp"

namespace hover::lab {
namespace {

// What one process carries with room to spare.
constexpr double packets_per_crowd_second = 25'000;
constexpr double dials_per_crowd_second = 5'000;
constexpr size_t light_clients_per_crowd = 200'000;
// How fast a machine opens the starting connections, for each core.
constexpr double dials_per_core_second = 1'500;
// The same where the tunnel between machines has its share of the cores.
constexpr double dials_per_linked_core_second = 1'000;
// There a check costs a third of a dial or less.
constexpr double checks_per_linked_dial = 2;
// Any faster, and the final check would queue in the router and make the tail of the run's waits.
constexpr double checks_per_router_second = 6'000;
constexpr double longest_check_round_seconds = 60;
constexpr Micros pace_interval = 100 * one_millisecond;
constexpr Micros opening_slack = 60 * one_second;

// The size of one of `parts` parts that add up to `total`.
int64_t part_of(int64_t total, int part, int parts) { return (total + parts - 1 - part) / parts; }

Cues& make_shared_cues() {
  void* memory = mmap(nullptr, sizeof(Cues), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) fail("map the phones' shared memory");
  return *new (memory) Cues;
}

// The process that hears the lab's lines, forks the crowds and sets their pace.
class Conductor {
 public:
  explicit Conductor(const RoleSetup& role)
      : role_(role), scenario_(load_scenario(role.folder.scenario(), role.plan.scale)), cues_(make_shared_cues()) {
    checked(sched_getaffinity(0, sizeof cores_, &cores_), "count the cores");
  }

  void run() {
    say("ready");
    while (hear_lines()) {
      if (waitpid(-1, nullptr, WNOHANG) > 0) throw Error("a phone process has died");
      keep_pace();
      report_progress();
      note_hindrance();
    }
    cues_.phase = RunPhase::over;
    for (int status = 0; wait(&status) > 0;) {
      if (status != 0) throw Error("a phone process has failed");
    }
  }

 private:
  [[nodiscard]] Micros now() const { return micros(role_.clock.now()); }
  static void say(std::string_view line) { std::cout << line << '\n' << std::flush; }

  // False at the end of the input.
  bool hear_lines() {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    if (poll(&input, 1, 20) <= 0) return true;
    std::array<char, 512> buffer{};
    const ssize_t size = checked(read(STDIN_FILENO, buffer.data(), buffer.size()), "read standard input");
    heard_.append(buffer.data(), size);
    for (size_t end = heard_.find('\n'); end != std::string::npos; end = heard_.find('\n')) {
      obey(std::istringstream(heard_.substr(0, end)));
      heard_.erase(0, end + 1);
    }
    return size > 0;
  }

  void obey(std::istringstream line) {
    std::string word;
    int64_t number = 0;
    double seconds = 0;
    int service = -1;
    line >> word >> number >> seconds >> service;
    if (word == "open") open();
    if (word == "begin") begin(micros(LabTime(number)));
    if (word == "surge") surge(number, seconds, service >= 0 ? std::optional(service) : std::nullopt);
    if (word == "finish") finish();
  }

  void open() {
    const Plan& plan = role_.plan;
    const double dials_per_s = comfortable_rate();
    const int64_t clients = part_of(scenario_.traffic.connections, role_.index, plan.routers);
    const double for_load =
        std::max(packets_per_s() / packets_per_crowd_second, dials_per_s / dials_per_crowd_second / 2);
    fork_crowds(clients, std::min(for_load, static_cast<double>(clients) / 500), {.dials_per_s = dials_per_s});
    open_by_ = now() + opening_slack + micros(5 * static_cast<double>(clients) / dials_per_s);
  }

  void begin(Micros at) {
    pace_.emplace(packets_per_s(), scenario_.traffic.payload_bytes, now(), packets_sent());
    paced_at_ = now();
    share_out_messages();
    cues_.began_at = at;
    std::this_thread::sleep_until(role_.clock.instant_of(std::chrono::microseconds(at)));
    cues_.phase = RunPhase::running;
  }

  // The pace leaves a little of the time for forking, and a surge in no time gets the least that can be measured.
  void surge(int64_t connections, double seconds, std::optional<int> service) {
    seconds = std::max(seconds, 0.5);
    const int64_t clients = part_of(connections, role_.index, role_.plan.routers);
    const double dials_per_s = static_cast<double>(clients) / (seconds - 0.1);
    fork_crowds(clients, dials_per_s / dials_per_crowd_second,
                {.dials_per_s = dials_per_s, .surge_until = now() + micros(seconds), .only_service = service});
  }

  void finish() {
    const double checks_per_dial = role_.plan.machines == 1 ? 1 : checks_per_linked_dial;
    const double checks_per_s = std::min(comfortable_rate() * checks_per_dial, checks_per_router_second);
    const double round_s = std::clamp(static_cast<double>(clients_) / checks_per_s, 0.1, longest_check_round_seconds);
    if (role_.plan.machines > 1) check_pace_.emplace(round_s);
    cues_.check_round_s = check_pace_ ? check_pace_->round_s() : round_s;
    cues_.phase = RunPhase::final_check;
    owes_done_ = true;
  }

  // This router's part of the clients that its machine can connect in a second.
  [[nodiscard]] double comfortable_rate() const {
    const Plan& plan = role_.plan;
    const double routers_here = std::ceil(static_cast<double>(plan.routers) / (plan.machines - plan.balancer_machines));
    const double per_core = plan.machines == 1 ? dials_per_core_second : dials_per_linked_core_second;
    return per_core * CPU_COUNT(&cores_) / routers_here;
  }

  void fork_crowds(int64_t clients, double crowds_for_load, CrowdPlan whole) {
    const double share = scenario_.traffic.light_share;
    const auto light = static_cast<int64_t>(static_cast<double>(clients) * share);
    const double dials_per_s = std::exchange(whole.dials_per_s, whole.dials_per_s * (1 - share));
    fork_alike(clients - light, crowds_for_load * (1 - share), whole);
    whole.light = true;
    whole.dials_per_s = dials_per_s * share;
    fork_alike(light, crowds_for_load * share, whole);
  }

  void fork_alike(int64_t clients, double crowds_for_load, const CrowdPlan& whole) {
    clients_ += clients;
    const size_t capacity = whole.light ? light_clients_per_crowd : connection_capacity();
    const double for_descriptors = static_cast<double>(clients) / static_cast<double>(capacity);
    const auto count =
        static_cast<int>(std::min<double>(std::ceil(std::max(for_descriptors, crowds_for_load)), clients));
    for (int crowd = 0; crowd < count; ++crowd) {
      CrowdPlan plan = whole;
      plan.worker = crowds_++;
      plan.crowds = count * role_.plan.routers;
      plan.rank = (crowd * role_.plan.routers) + role_.index;
      plan.clients = part_of(clients, crowd, count);
      plan.dials_per_s /= count;
      if (checked(fork(), "fork a phone process") == 0) become_crowd(plan);
    }
  }

  [[noreturn]] void become_crowd(const CrowdPlan& plan) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      Crowd(role_, scenario_, plan, cues_).run();
    } catch (const std::exception& error) {
      std::cerr << "phones: " << error.what() << '\n';
      _exit(1);
    }
    _exit(0);
  }

  void keep_pace() {
    if (!pace_ || now() - paced_at_ < pace_interval) return;
    paced_at_ = now();
    pace_->adjust(paced_at_, packets_sent());
    share_out_messages();
    if (!check_pace_) return;
    check_pace_->adjust(cues_.check_answers.exchange(0), cues_.late_check_answers.exchange(0));
    cues_.check_round_s = check_pace_->round_s();
  }

  void share_out_messages() {
    cues_.messages_per_talker_s = pace_->messages_per_s() / static_cast<double>(std::max<int64_t>(cues_.talkers, 1));
  }

  void report_progress() {
    if (open_by_ && cues_.crowds_open == crowds_) {
      say("open");
      open_by_.reset();
    }
    if (open_by_ && now() > *open_by_) throw Error("the starting connections did not open; see the fleet's logs");
    if (owes_done_ && cues_.crowds_checked == crowds_) {
      say("done");
      owes_done_ = false;
    }
  }

  // An answer that comes during a crowd's turn waits for the next.
  void note_hindrance() {
    if (now() - noted_at_ < one_second) return;
    noted_at_ = now();
    const int64_t before = std::exchange(dropped_, meter_.dropped() + cues_.light_dropped);
    hindrances_.write({.at = noted_at_,
                       .machine = static_cast<uint32_t>(role_.plan.machine),
                       .place = Hindrance::Place::clients,
                       .dropped = static_cast<uint64_t>(dropped_ - before),
                       .longest_hold = cues_.longest_turn.exchange(0)});
  }

  [[nodiscard]] int64_t packets_sent() const { return meter_.sent() + cues_.light_sent; }
  [[nodiscard]] double packets_per_s() const { return scenario_.traffic.packets_per_s / role_.plan.routers; }

  const RoleSetup& role_;
  const Scenario scenario_;
  Cues& cues_;
  PacketMeter meter_;
  std::optional<Pace> pace_;
  Micros paced_at_ = 0;
  int crowds_ = 0;
  int64_t clients_ = 0;
  cpu_set_t cores_{};
  std::optional<Micros> open_by_;
  bool owes_done_ = false;
  std::string heard_;
  std::optional<CheckPace> check_pace_;
  Micros noted_at_ = 0;
  int64_t dropped_ = 0;  // As last read.
  RecordWriter<Hindrance> hindrances_{role_.folder.records()};
};

}  // namespace

int run_clients(const RoleSetup& role) {
  Conductor(role).run();
  return 0;
}

}  // namespace hover::lab
