// What a backend's CPU pays for each kind of work, with a gate and without. See journal/whole-path.md.
#pragma once

#include <random>

#include "lab/bench/running_gate.hpp"
#include "lab/bench/whole_path/scripted_clients.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"

namespace hover::lab {

// A namespace with a real kernel, a server and its clients' open connections. The cost of some work is the CPU time of
// the device's receive thread, the core's ksoftirqd, the server and the gate. The clients' own is left out.
class TimedBackend {
 public:
  enum class Front : uint8_t {
    plain,         // The clients' packets come bare.
    decapsulator,  // As behind any balancer that tunnels.
    floor,         // Also finds the socket and rewrites a word, as any gate must, but judges nothing.
    gate,
  };

  struct Setup {
    Front front = Front::plain;
    std::filesystem::path hover;  // For a gate.
    bool firewall = false;
    uint32_t connections = 0;
    unsigned cpu = 0;
    unsigned pacing_cpu = 0;  // For clients that wait between their packets.
    bool is_quic = false;     // Then it does only quic_work().
  };

  struct Work {
    const char* name;
    const char* unit;
    double (TimedBackend::*perform)();  // Returns how many units it did.
    bool is_paced = false;
    bool needs_gate = false;
  };

  // The flood is last, since a gate has work left after it.
  [[nodiscard]] static std::vector<Work> works();
  [[nodiscard]] static Work quic_work() { return {"quic", "a datagram and its echo, in bursts", &TimedBackend::chat}; }

  // This and measure() move the calling thread to the cores of `setup`.
  explicit TimedBackend(Setup setup);

  [[nodiscard]] bool does(const Work& work) const { return gate_ || !work.needs_gate; }
  [[nodiscard]] double measure(const Work& work);  // In nanoseconds for each unit.

 private:
  using Request = ChatServer::Request;

  void wire_up();
  void attach_card();
  void finish();
  [[nodiscard]] double used_ns() const;
  [[nodiscard]] ScriptedClients::Id draw_client();

  double chat() { return messages(Request::echo, 400); }
  double busy() { return 2 * messages(Request::two_echoes, 300); }
  double short_connections();
  double strays() { return fakes(tcp::ack); }
  double fake_syns() { return fakes(tcp::syn); }
  double paced();
  double uploads();
  double downloads();
  double rest();
  double messages(Request request, uint32_t turns);
  double fakes(uint8_t flags);

  Setup setup_;
  std::string device_;
  NetNamespace network_ = NetNamespace::create();
  NetNamespace outside_ = NetNamespace::create();
  BpfObject card_;
  std::optional<Mapping> sent_frames_;
  std::vector<clockid_t> clocks_;
  std::optional<ChatServer> server_;
  std::optional<site::RunningGate> gate_;
  std::optional<ScriptedClients> clients_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp): every backend gets the same traffic.
};

}  // namespace hover::lab
