// What 1,000 services cost a balancer with 16,000 backends, against one service: for a packet in XDP, and for a change.
// Run it as root, on one core.
#include <bpf/bpf.h>

#include <random>

#include "balancer/health/health.hpp"
#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/engines/xdp_engine.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "os/wait.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover {
namespace {

constexpr uint32_t backends = 16'000;

Address vip(uint32_t service) { return Address::of({0xac1f'0000 + service}); }
std::string name_of(uint32_t service) { return service == 0 ? "default" : std::to_string(service); }

double milliseconds_for(auto work) {
  const Instant began = now();
  work();
  return (now() - began) / 1.0ms;
}

class Subject {
 public:
  explicit Subject(uint32_t count) {
    configure_tables(tables_, config_, {1, 2}, {100});
    tables_.stamps.set(1);
    reinterpret_cast<Pulse*>(engine_.map_pulse().bytes().data())->exits.assume_one_router(0, 2);
    for (uint32_t number = 0; number < count; ++number)
      services_.push_back({name_of(number), vip(number), {}, {{443, true, {{name_of(number), 100}}}}});
    for (uint32_t id = 0; id < backends; ++id) {
      health_.set(set_->set.backends.emplace_back(backend_id(id), Ipv4{1000 + id}), {.heard = true, .accepting = true});
      set_->terms.emplace_back().pool = name_of(id % count);
      tables_.routes[id].set(Route{{1000 + id}}.pack());
    }
    follow("start");
    for (uint32_t id = 1; id <= 3; ++id) {
      set_->set.backends[id].state = BackendState::draining;
      follow("drain");
    }
  }

  // The kernel's mean time for a packet, in nanoseconds. Services and backends are drawn evenly.
  double time_packets(uint8_t flags) {
    constexpr int packets = 200'000;
    double total = 0;
    for (int sent = 0; sent < packets; ++sent) {
      renew_lease(tables_);
      const Bytes frame = draw_frame(flags);
      bpf_test_run_opts run{
          .sz = sizeof run, .data_in = frame.data(), .data_size_in = static_cast<uint32_t>(frame.size())};
      checked(bpf_prog_test_run_opts(engine_.program_fd(), &run), "run the program");
      if (run.retval != XDP_TX) throw Error("a packet was not forwarded");
      total += run.duration;
    }
    return total / packets;
  }

 private:
  void follow(std::string_view what) {
    const double listed = milliseconds_for([&] { directory_.follow(*set_, services_); });
    const double judged = milliseconds_for([&] { health_.follow(set_); });
    const double built = milliseconds_for([&] { table_ = build_table(*set_, table_); });
    const double installed = milliseconds_for([&] { install_table(tables_, table_, directory_.pool_numbering()); });
    fmt::print("{} services, {}: directory {:.2f}, health {:.2f}, build {:.2f}, install {:.2f} ms\n", services_.size(),
               what, listed, judged, built, installed);
  }

  Bytes draw_frame(uint8_t flags) {
    const uint32_t id = random_() % backends;
    const Address address = vip(id % services_.size());
    const Flow flow{Address::of({static_cast<uint32_t>(random_())}), 9, 443, tables_.called_at(address)};
    Segment segment{
        .source = flow.client, .destination = address, .source_port = 9, .destination_port = 443, .flags = flags};
    segment.timestamp = {.value = 1, .echo = Stamp{backend_id(id), 1}.write(hash_flow(tables_.key, flow))};
    Bytes frame = build_segment(segment);
    frame.insert(frame.begin(), {0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 8, 0});
    return frame;
  }

  FleetConfig config_{.service = {.ipv4 = vip(0), .ports = {443}}};
  XdpEngine engine_{TableLayout(config_)};
  Mapping memory_ = engine_.map_tables();
  Tables& tables_ = TableLayout(config_).view(memory_.bytes()).tables();
  Directory directory_{tables_};
  FormerChoices former_choices_{tables_};
  HealthBoard health_{tables_, directory_, former_choices_};
  std::shared_ptr<SignedSet> set_ = std::make_shared<SignedSet>();
  Services services_;
  BuiltTable table_;
  std::mt19937_64 random_{1};
};

}  // namespace
}  // namespace hover

int main() {
  using namespace hover;
  Subject one(1);
  Subject many(1'000);
  for (int round = 0; round < 5; ++round) {
    fmt::print("stamped {:.1f} and {:.1f} ns, SYN {:.1f} and {:.1f} ns\n", one.time_packets(tcp::ack),
               many.time_packets(tcp::ack), one.time_packets(tcp::syn), many.time_packets(tcp::syn));
  }
}
