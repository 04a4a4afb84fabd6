#include "lab/bench/whole_path/timed_backend.hpp"

#include "daemon/gate/host/preflight.hpp"
#include "embedded/card_bpf.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/contender.hpp"
#include "lab/bench/cpu_clocks.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

using namespace site;

constexpr uint32_t at_once = 32;
constexpr uint32_t bulk_clients = 4;  // The first two upload, one in each family, and the next two download.

}  // namespace

std::vector<TimedBackend::Work> TimedBackend::works() {
  return {{"chat", "a message, its echo and the ACK", &TimedBackend::chat},
          {"busy", "a packet and its reply, in bursts", &TimedBackend::busy},
          {"paced", "a packet and its reply, at 3,333 a second", &TimedBackend::paced, true},
          {"rest", "a second with 48 polls and 4 connections", &TimedBackend::rest, true},
          {"upload", "a KiB", &TimedBackend::uploads},
          {"download", "a KiB", &TimedBackend::downloads},
          {"connection", "a connection with 100 bytes each way", &TimedBackend::short_connections},
          {"stray", "an ACK that is bounced", &TimedBackend::strays, false, true},
          {"syn", "a fake SYN", &TimedBackend::fake_syns}};
}

TimedBackend::TimedBackend(Setup setup)
    : setup_(std::move(setup)), device_(fmt::format("s{:x}", random_seed() >> 36)), card_(embedded::card_bpf()) {
  pin_to_cpu(setup_.cpu);
  const NetNamespace::Visit visit(network_);
  wire_up();
  attach_card();
  clocks_.push_back(server_.emplace(port, setup_.is_quic).clock());
  if (setup_.front == Front::gate) {
    gate_.emplace(setup_.hover, device_, true, setup_.is_quic).await_accepting();
    clocks_.push_back(clock_of(gate_->pid()));
  }

  const NetNamespace::Visit outside(outside_);
  clients_.emplace("phones", *reinterpret_cast<SentFrames*>(sent_frames_->bytes().data()), setup_.front != Front::plain,
                   gate_ ? std::optional(gate_->flow_key()) : std::nullopt);
  for (uint32_t id = 0; id < setup_.connections; clients_->settle()) {
    const uint32_t first = setup_.is_quic ? clients_->call_by_quic(at_once) : clients_->call(at_once);
    for (; id < first + at_once; ++id) clients_->say(id, Request::echo);
  }
  finish();
}

void TimedBackend::wire_up() {
  const bool gated = setup_.front == Front::gate;
  outside_.set("ipv6/conf/default/disable_ipv6", "1");
  network_.set("ipv4/tcp_congestion_control", "reno");  // It does not pace, and every kernel has it.
  network_.ip(fmt::format("link add {} type veth peer name phones netns {}\n", device_, outside_.path()));
  outside_.ip("link set phones up\n");
  set_up_backend(network_, device_, gated);
  network_.ip(fmt::format(
      "address add fd00::1/64 dev {0} nodad\nneighbour add fd00::fe lladdr {1} dev {0}\nroute add ::/0 via fd00::fe\n",
      device_, link_address));
  outside_.ip("link show phones\n");  // Linux then acts on its carrier at once.
  if (!gated) network_.ip(fmt::format("address add {}/128 dev lo nodad\n", to_string(service_ipv6)));
  if (setup_.firewall)
    run_tool({"nft", "table inet wall { chain in { type filter hook input priority 0; ct state invalid drop; }; }"});
  run_tool({"ethtool", "-K", device_, "gro", "on"});
  const pid_t receiver = poll_on(device_, setup_.cpu);
  wait_its_turn(receiver);
  clocks_ = {clock_of(receiver), clock_of(softirq_thread(setup_.cpu))};
  const NetNamespace::Visit visit(outside_);
  run_tool({"ethtool", "-K", "phones", "tx", "off"});
}

void TimedBackend::attach_card() {
  card_.set_value_size("replies_map", sizeof(SentFrames));
  card_.load();
  sent_frames_.emplace(card_.map_fd("replies_map"), sizeof(SentFrames));
  const unsigned index = device_index(device_);
  attach_filter({index, Side::egress, gate_filter_priority + 1}, card_.program_fd("take_reply"));
  if (setup_.front == Front::decapsulator) attach_filter({index, Side::ingress, 1}, card_.program_fd("decapsulate"));
  if (setup_.front != Front::floor) return;
  attach_filter({index, Side::ingress, 1}, card_.program_fd("floor_in"));
  attach_filter({index, Side::egress, 1}, card_.program_fd("floor_out"));
}

double TimedBackend::measure(const Work& work) {
  // A kernel in a flood answers with cookies.
  if (work.perform == &TimedBackend::fake_syns && !gate_) network_.set("ipv4/tcp_syncookies", "2");
  if (work.perform == &TimedBackend::rest && gate_) gate_->await_accepting();
  pin_to_cpu(work.is_paced ? setup_.pacing_cpu : setup_.cpu);
  clients_->take_replies();
  const double before = used_ns();
  const double units = (this->*work.perform)();
  finish();
  return (used_ns() - before) / units;
}

void TimedBackend::finish() {
  clients_->settle();
  clients_->flush();
  std::this_thread::sleep_for(1ms);
  clients_->take_replies();
}

double TimedBackend::used_ns() const {
  double sum = 0;
  for (const clockid_t clock : clocks_) sum += cpu_ns(clock);
  return sum;
}

// With a Zipf skew of 0.8.
ScriptedClients::Id TimedBackend::draw_client() {
  for (int tries = 0; tries < 100'000; ++tries) {
    const double place = std::pow(std::uniform_real_distribution()(random_), 5);
    const auto id = bulk_clients + static_cast<uint32_t>(place * (setup_.connections - bulk_clients));
    if (!clients_->is_waiting(id)) return id;
  }
  throw Error("a backend answers nobody");
}

double TimedBackend::messages(Request request, uint32_t turns) {
  for (uint32_t turn = 0; turn < turns; ++turn, clients_->settle()) {
    for (uint32_t i = 0; i < at_once; ++i) clients_->say(draw_client(), request);
  }
  return turns * at_once;
}

// One backend's share of Kestrel's peak.
double TimedBackend::paced() {
  constexpr int packets = 1000;
  Instant due = now();
  for (int i = 0; i < packets; ++i) {
    for (due = std::max(due + 300us, now()); now() < due;) std::this_thread::yield();
    i % 2 == 0 ? clients_->say(draw_client(), Request::two_echoes) : clients_->take_replies();
    clients_->flush();
  }
  return packets;
}

// The polls of Kestrel's balancers and controllers, and its connections, which last 20 minutes.
double TimedBackend::rest() {
  constexpr int polls = 48;
  const Instant began = now();
  for (int i = 1; i <= polls; ++i) {
    for (const Datagram& poll : gate_ ? gate_->poll() : std::vector<Datagram>{}) clients_->relay(poll.bytes);
    clients_->flush();
    if (i % 12 == 0) {
      std::this_thread::sleep_for(5ms);
      clients_->hang_up(clients_->call(1));
      finish();
    }
    std::this_thread::sleep_until(began + i * 1'000'000us / polls);
  }
  return 1;
}

double TimedBackend::short_connections() {
  constexpr uint32_t turns = 60;
  for (uint32_t turn = 0; turn < turns; ++turn) {
    const ScriptedClients::Id first = clients_->call(at_once);
    for (uint32_t i = 0; i < at_once; ++i) clients_->say(first + i, Request::echo);
    clients_->settle();
    for (uint32_t i = 0; i < at_once; ++i) clients_->hang_up(first + i);
    clients_->settle();
  }
  return turns * at_once;
}

double TimedBackend::fakes(uint8_t flags) {
  constexpr uint32_t turns = 100;
  for (uint32_t turn = 0; turn < turns; ++turn, clients_->settle()) {
    for (uint32_t i = 0; i < 2 * at_once; ++i) clients_->fake(flags);
  }
  return turns * 2 * at_once;
}

// In bursts of as many segments as GRO can merge into one buffer.
double TimedBackend::uploads() {
  constexpr uint32_t segments = ChatServer::bulk_size / ScriptedClients::segment_size;
  constexpr uint32_t longest_burst = 44;
  uint64_t due = server_->uploaded();
  for (const ScriptedClients::Id id : {0, 1}) {
    for (uint32_t left = segments; left != 0;) {
      const uint32_t burst = std::min({left, clients_->room_in_segments(id), longest_burst});
      clients_->upload(id, burst);
      left -= burst;
      due += uint64_t{burst} * ScriptedClients::segment_size;
      clients_->await([&] { return server_->uploaded() == due && clients_->room_in_segments(id) != 0; });
    }
  }
  return 2.0 * segments * ScriptedClients::segment_size / 1024;
}

double TimedBackend::downloads() {
  for (const ScriptedClients::Id id : {2, 3}) {
    clients_->say(id, Request::download);
    while (clients_->is_waiting(id)) clients_->await([&] { return clients_->has_queued(); });
  }
  return 2.0 * ChatServer::bulk_size / 1024;
}

}  // namespace hover::lab
