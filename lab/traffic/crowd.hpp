#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/record_file.hpp"
#include "lab/check/wait_histogram.hpp"
#include "lab/fleet/role.hpp"
#include "lab/fleet/router_lag.hpp"
#include "lab/scenario/random.hpp"
#include "lab/traffic/conversation.hpp"
#include "lab/traffic/dialer.hpp"
#include "lab/traffic/light_stack.hpp"
#include "lab/traffic/outlook.hpp"
#include "lab/traffic/sockets.hpp"

namespace hover::lab {

enum class RunPhase : uint8_t { opening, running, final_check, over };

// The memory that one router's client processes share with the process that leads them.
struct Cues {
  std::atomic<RunPhase> phase = RunPhase::opening;
  std::atomic<Micros> began_at = 0;
  std::atomic<double> messages_per_talker_s = 0;
  std::atomic<double> check_round_s = 1;   // The final check's messages are spread over this time.
  std::atomic<int64_t> talkers = 0;        // Clients that are not idle.
  std::atomic<Micros> longest_turn = 0;    // Of any crowd, since it was last read.
  std::atomic<int64_t> check_answers = 0;  // Likewise.
  std::atomic<int64_t> late_check_answers = 0;
  std::atomic<int64_t> light_sent = 0;  // The packets that no kernel counts.
  std::atomic<int64_t> light_dropped = 0;
  std::atomic<int> crowds_open = 0;
  std::atomic<int> crowds_checked = 0;
};

// One process's part of the clients.
struct CrowdPlan {
  int worker = 0;  // Unique behind its router.
  int crowds = 1;  // How many share the ranks of the Zipf distribution, in the whole lab.
  int rank = 0;    // Which of those this is.
  size_t clients = 0;
  double dials_per_s = 0;  // For each client's first connection.
  std::optional<Micros> surge_until;
  std::optional<int> only_service;
  bool light = false;
};

// Spaces occurrences evenly at a rate that may change. They fall due on whole milliseconds, to save wake-ups.
class Metronome {
 public:
  // The due time of one occurrence that `now` has reached, if there is one. Arrears over a second are forgiven.
  [[nodiscard]] std::optional<Micros> take(Micros now, double per_second);

 private:
  Micros tick_ = -1;
  double credit_ = 0;
};

// The clients of one process, on the kernel's TCP or all on a LightStack. It follows the cues until the phase is over,
// and writes down how each connection went.
class Crowd {
 public:
  Crowd(const RoleSetup& role, const Scenario& scenario, const CrowdPlan& plan, Cues& cues);

  void run();

 private:
  enum class State : uint8_t {
    off,
    connecting,
    open,
    leaving,   // It hangs up once its messages are answered.
    checking,  // It passes the final check once they are.
    checked,
  };

  // A place in the crowd, and its present connection.
  struct Client {
    Line line;
    Handset handset;
    State state = State::off;
    bool has_connected = false;
    bool stall_noted = false;
    bool was_cut_off = false;   // Its last connection failed, and no server has answered it since.
    std::vector<FlowId> ended;  // Its connections that still lack a Comeback.
    Micros last_due = 0;
    Micros busy_since = 0;
    Micros redial_at = 0;
    Call call{};
    Conversation conversation;
    std::string unsent;
  };

  [[nodiscard]] Micros now() const { return micros(role_.clock.now()); }
  void dial_newcomers();
  void talk();
  void hang_up_some();
  void check_some();
  void sweep();
  void inspect(Client& client);

  void dial(Client& client, FlowId reuse = 0);
  void handle(Client& client, uint32_t events);
  void poll_light();
  void hear(Client& client, const LightTcp::News& news);
  [[nodiscard]] bool send(Client& client);
  void connected(Client& client);
  [[nodiscard]] std::optional<Ending> receive(Client& client, uint32_t events);
  void answered(Client& client, Micros due);
  void note_comeback(Client& client);
  void tally(Micros scenario_time, Micros added, bool fresh);
  void note_if_stalled(Client& client, Micros due);
  [[nodiscard]] Client* pick_talker(Micros due);
  void compose(Client& client, Micros due);
  void say(Client& client, Micros due);
  void settle(Client& client);
  void end(Client& client, Ending ending);

  const RoleSetup& role_;
  const Scenario& scenario_;
  const CrowdPlan plan_;
  Cues& cues_;
  const Outlook outlook_;
  Random random_;
  Dialer dialer_;
  Epoll epoll_;
  std::unique_ptr<LightStack> light_;
  uint32_t light_drops_ = 0;  // As last read.
  RouterLag router_lag_{role_.folder, role_.index};
  RunPhase phase_ = RunPhase::opening;

  std::vector<Client> clients_;
  std::vector<Client*> talkers_;    // The busiest first.
  std::vector<double> popularity_;  // The running sum of the talkers' Zipf weights.
  size_t dialed_ = 0;               // Clients before this position have begun to connect.
  size_t dialed_talkers_ = 0;
  size_t have_connected_ = 0;
  size_t swept_ = 0;
  size_t asked_ = 0;  // Clients before this position have been reached by the final check.
  size_t live_ = 0;   // Connections whose end is not written down yet.
  std::optional<Micros> check_began_at_;
  bool check_done_ = false;
  Metronome dials_, messages_, hang_ups_, checks_, sweeps_;

  std::map<int, WaitHistogram> histograms_;  // By service.
  std::vector<WaitTally> tallies_;           // By second.
  RecordWriter<Call> calls_;
  RecordWriter<Stall> stalls_;
  RecordWriter<Wait> waits_;
  RecordWriter<Comeback> comebacks_{role_.folder.records()};
  std::array<char, 16384> buffer_{};
};

}  // namespace hover::lab
