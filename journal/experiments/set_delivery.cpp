// Makes 100 changes a second, and times each from when it was due until the last of the fleet's balancers has it.
// control_speed.py runs it. Usage: experiment-set_delivery FLEET.TOML SECONDS WAY, where WAY is one of:
//   none  nobody follows, as a baseline for bytes and CPU
//   push  puppet balancers greet the controllers and are sent deltas: the design that ships
//   etcd  puppet balancers watch etcd's records, and make a linearizable read twice a second: the design that lost
//   real  real balancers run; this program is their router, and hears which set each has built its table from
#include "os/http/http_stream.hpp"

#include <algorithm>
#include <boost/asio/read_until.hpp>
#include <boost/json.hpp>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "daemon/config.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/set_exchange.hpp"
#include "os/http/base64.hpp"
#include "os/sockets/udp.hpp"
#include "os/upgrade/etcd.hpp"
#include "os/wait.hpp"

namespace {

using namespace hover;
using namespace hover::http_detail;

constexpr int changes_per_s = 100;
constexpr int clients = 30;  // Spread over the controllers. Each waits for one answer before it asks again.

// When each follower first held each counter.
class Receipts {
 public:
  void note(Ipv4 follower, uint64_t counter) {
    const std::scoped_lock lock(mutex_);
    times_[follower].emplace(counter, now());
  }

  Instant last(uint64_t counter, const std::vector<Ipv4>& followers) {
    const std::scoped_lock lock(mutex_);
    Instant latest;
    for (const Ipv4 follower : followers) {
      const auto arrival = times_[follower].lower_bound(counter);
      if (arrival == times_[follower].end()) throw Error("{} never got {}", follower, counter);
      latest = std::max(latest, arrival->second);
    }
    return latest;
  }

 private:
  std::mutex mutex_;
  std::map<Ipv4, std::map<uint64_t, Instant>> times_;
};

// With `router`, it only listens to greetings.
[[noreturn]] void follow_channel(Ipv4 self, const FleetConfig& fleet, const NodeKeys& keys, bool router,
                                 Receipts& seen) {
  Channel channel(self, keys.control, random_seed());
  SetExchange exchange(channel, keys.set);
  const UdpSocket socket(self, control_port);
  ReceiveBatch in;
  SendBatch out(socket);
  for (Instant greet_at = now();; out.send(channel.take_outgoing())) {
    wait_readable({socket.fd()}, router ? 1s : greet_at - now());
    for (size_t i = 0, count = in.receive(socket); i < count; ++i) {
      const auto got = channel.receive(in.source(i), in.bytes(i));
      if (!got) continue;
      if (const auto* greeting = part_of(got->message, &Status::greeting)) {
        router ? seen.note(got->from, greeting->table_counter) : exchange.heard(*got, greeting->version, now());
      } else if (exchange.handle(*got, now())) {
        seen.note(self, exchange.version().counter);
      }
    }
    if (router || now() < greet_at) continue;
    greet_at = now() + 100ms;
    exchange.tick(now());
    for (const Ipv4 controller : fleet.controllers)
      channel.send(controller, Status{.greeting = Greeting{.version = exchange.version()}});
  }
}

// Each commit is one event. This does not decode them, which flatters it.
[[noreturn]] void watch_etcd(Ipv4 self, Ipv4 member, const TlsFiles& tls, uint64_t counter, Receipts& seen) {
  const auto key = [](std::string_view name) { return to_base64(Bytes(name.begin(), name.end())); };
  asio::io_context io;
  beast::tcp_stream plain(io);
  plain.connect({asio::ip::address_v4(member.value), etcd_client_port});
  const auto context = load_tls(tls);
  TlsStream stream(plain, *context);
  stream.handshake(asio::ssl::stream_base::client);
  http::request<http::string_body> request(http::verb::post, "/v3/watch", 11);
  request.set(http::field::host, "etcd");
  request.body() = fmt::format(R"({{"create_request": {{"key": "{}", "range_end": "{}", "filters": ["NODELETE"]}}}})",
                               key("windhover/record/"), key("windhover/record0"));
  request.prepare_payload();
  http::write(stream, request);
  for (std::string text;; seen.note(self, ++counter)) {
    text.erase(0, asio::read_until(stream, asio::dynamic_buffer(text), "mod_revision"));
  }
}

[[noreturn]] void check_etcd(Ipv4 member, const TlsFiles& tls) {
  for (EtcdClient client(member, tls);; std::this_thread::sleep_for(500ms)) static_cast<void>(client.glance());
}

uint64_t loopback_bytes() {
  std::ifstream devices("/proc/self/net/dev");
  std::string word;
  while (word != "lo:" && devices) devices >> word;
  uint64_t bytes = 0;
  devices >> bytes;
  return bytes;
}

std::string spread(std::vector<Duration> times) {
  std::ranges::sort(times);
  const auto at = [&](size_t percent) {
    return static_cast<double>(times[(times.size() - 1) * percent / 100] / 1us) / 1000;
  };
  return fmt::format("p50 {:.1f} p99 {:.1f} max {:.1f} ms", at(50), at(99), at(100));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const FleetConfig fleet = load_config(argv[1]);
  const KeyFolder folder(argv[1]);
  const NodeKeys keys = load_node_keys(folder);
  const TlsFiles tls{folder.authority(), folder.certificate(), folder.certificate_key()};
  const int changes = std::stoi(argv[2]) * changes_per_s;
  const std::string way = argv[3];

  std::string token;
  std::ifstream(folder.secret_of("admin")) >> token;
  std::vector<HttpClient> links;
  links.reserve(clients);
  for (int client = 0; client < clients; ++client) {
    links.emplace_back(to_string(fleet.controllers[client % fleet.controllers.size()]), api_port, tls);
  }
  const auto change = [&](int number) {
    const auto body = fmt::format(R"({{"op": "add", "backends": ["127.0.99.{}"], "weight": {}}})", 1 + number % clients,
                                  1 + number / clients % 2);
    const HttpResponse answer = links[number % clients].send({"POST", "/v1/changes", {}, token, body}, 10s);
    return boost::json::parse(answer.body).at("version").at("counter").to_number<uint64_t>();
  };

  uint64_t first = 0;
  for (int client = 0; client < clients; ++client) first = change(clients + client);
  Receipts seen;
  if (way == "real") std::thread([&] { follow_channel(fleet.routers.at(0), fleet, keys, true, seen); }).detach();
  for (const Ipv4 self : fleet.balancers) {
    const Ipv4 member = fleet.controllers[self.value % fleet.controllers.size()];
    if (way == "push") std::thread([&, self] { follow_channel(self, fleet, keys, false, seen); }).detach();
    if (way == "etcd") std::thread([&, self, member] { watch_etcd(self, member, tls, first, seen); }).detach();
    if (way == "etcd") std::thread([&, member] { check_etcd(member, tls); }).detach();
    std::this_thread::sleep_for(10ms);
  }
  std::this_thread::sleep_for(2s);

  const uint64_t bytes_before = loopback_bytes();
  const Instant start = now();
  const auto due = [&](int number) { return start + Duration(1s) * number / changes_per_s; };
  std::vector<uint64_t> counters(changes);
  std::vector<Duration> acknowledged(changes);
  std::array<std::thread, clients> writers;
  for (int client = 0; client < clients; ++client) {
    writers.at(client) = std::thread([&, client] {
      for (int number = client; number < changes; number += clients) {
        std::this_thread::sleep_for(due(number) - now());
        counters[number] = change(number);
        acknowledged[number] = now() - due(number);
      }
    });
  }
  for (std::thread& writer : writers) writer.join();
  fmt::print("{}: {} bytes a change; acknowledged {}", way, (loopback_bytes() - bytes_before) / changes,
             spread(acknowledged));
  std::this_thread::sleep_for(2s);
  std::vector<Duration> delivered;
  for (int number = 0; way != "none" && number < changes; ++number) {
    delivered.push_back(seen.last(counters[number], fleet.balancers) - due(number));
  }
  fmt::print("{}\n", delivered.empty() ? "" : "; at the last balancer " + spread(delivered));
  std::quick_exit(std::fflush(stdout));
}
