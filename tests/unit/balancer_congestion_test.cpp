// A full link is not a broken one, and a remedy never adds to an overload.
#include <set>

#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

// Routers spread the load over the balancers that are ready. A link loses what exceeds its capacity, at random.
struct Congestion : ::testing::Test, BalancerRig {
  static constexpr size_t balancer_count = 4;
  static constexpr double capacity = 5'000;

  Congestion() : BalancerRig(balancer_count, 8) {
    let_gates_count();
    network = [this, draws = uint64_t{0}](Ipv4 from, Ipv4 to) mutable {
      const size_t node = from.value - balancer_at(0).value;
      if (node >= balancer_count) return std::optional(Duration{});
      const double passes =
          std::min(capacity / offered.at(node), 1.0) * (to.value >= gate_at(0).value ? 1 - flaw.at(node) : 1);
      return static_cast<double>(remix(++draws) % 1000) < 1000 * passes ? std::optional(Duration{}) : std::nullopt;
    };
  }

  [[nodiscard]] Ipv4 relay(size_t node, size_t gate) const {
    return {nodes[node].view.tables().paths.remedy(backend_id(gate)).relay.get()};
  }

  // `fullness` is that of each link while all share the load.
  void carry(double fullness, Duration time) {
    for (const Instant end = now + time; now < end; run_for(tick_interval)) {
      const auto ready = std::ranges::count_if(nodes, [](const Node& node) { return node.machine->ready(); });
      const double each = fullness * capacity * balancer_count / static_cast<double>(ready);
      bool has_moved = ready != balancer_count;
      offered = extra;
      for (size_t node = 0; node < balancer_count; ++node) {
        if (!nodes[node].machine->ready()) continue;
        offered.at(node) += each;
        for (size_t gate = 0; gate < gates.size(); ++gate) {
          if (!relay(node, gate)) continue;
          offered.at(relay(node, gate).value - balancer_at(0).value) += each / static_cast<double>(gates.size());
          has_moved = true;
        }
      }
      for (size_t node = 0; node < balancer_count; ++node) send_for_a_tick(node);
      moved_for += has_moved ? tick_interval : Duration{};
      out_for += ready != balancer_count ? tick_interval : Duration{};
      overfull_for += std::ranges::max(offered) > capacity ? tick_interval : Duration{};
    }
  }

  void send_for_a_tick(size_t node) {
    Tables& tables = nodes[node].view.tables();
    const auto packets = static_cast<uint64_t>(offered.at(node) * (tick_interval / 1.0s));
    for (uint64_t left = packets; left != 0; --left) {
      const size_t gate = remix(++sent) % gates.size();
      if (relay(node, gate)) continue;
      Datagram packet{gate_at(gate), Bytes(label_size + 100, 0x60)};
      const Label label{backend_id(gate)};
      tables.paths.depart(label, tables.paths.path_for(label.backend, {remix(~sent)}), 100, packet.bytes.data());
      count(balancer_at(node), packet);
    }
    counts.at(node).forwarded += packets;
    nodes[node].machine->set_engine_counts(counts.at(node));
  }

  void start_counting() { moved_for = out_for = overfull_for = {}; }
  [[nodiscard]] bool is_congested(size_t node = 0) const { return nodes[node].machine->paths().load().is_congested(); }

  std::array<double, balancer_count> flaw{};
  std::array<double, balancer_count> extra{};  // Packets a second that stay with that balancer.
  std::array<double, balancer_count> offered{1, 1, 1, 1};
  std::array<PacketCounts, balancer_count> counts;
  uint64_t sent = 0;
  Duration moved_for{};  // By a detour or a withdrawal.
  Duration out_for{};
  Duration overfull_for{};
};

TEST_F(Congestion, AnOverloadEndsWithItsCause) {
  for (const double fullness : {0.5, 0.75, 0.9}) {
    for (const double flood : {1.2, 2.0, 4.0}) {
      SCOPED_TRACE(fmt::format("{} {}", fullness, flood));
      carry(fullness, 4s);
      carry(flood, 4s);
      EXPECT_TRUE(is_congested());
      EXPECT_EQ(out_for, 0s);
      carry(fullness, 1s);
      start_counting();
      carry(fullness, 5s);
      EXPECT_EQ(moved_for, 0s);
      EXPECT_FALSE(is_congested());
    }
  }
}

TEST_F(Congestion, OneBalancerThatIsSentFarMoreThanItsPeersStays) {
  carry(0.5, 10s);
  extra[0] = capacity;
  carry(0.5, 10s);
  EXPECT_TRUE(is_congested());
  EXPECT_EQ(out_for, 0s);
}

TEST_F(Congestion, ASurgeThatOverfillsOnlyHalfOfTheLinksMovesNothing) {
  carry(0.5, 10s);
  extra = {capacity / 4, capacity / 4};
  carry(0.98, 10s);
  EXPECT_EQ(moved_for, 0s);
}

TEST_F(Congestion, ALossyLinkIsLeftForPeersThatHaveRoomEvenAfterAnOverload) {
  carry(0.5, 4s);
  carry(2, 4s);
  carry(0.5, 6s);
  flaw[0] = 0.3;
  carry(0.5, 3s);
  start_counting();
  carry(0.5, 10s);
  EXPECT_EQ(out_for, 10s);
  EXPECT_EQ(overfull_for, 0s);
}

TEST_F(Congestion, AMoveThatOverfillsThePeersIsUndoneAndNotRepeated) {
  carry(0.92, 10s);
  flaw[0] = 0.3;
  carry(0.92, 6s);
  EXPECT_LT(overfull_for, 3s);
  start_counting();
  carry(0.92, 30s);
  EXPECT_EQ(out_for, 0s);
  EXPECT_LT(overfull_for, 1s);

  carry(0.4, 5s);
  EXPECT_FALSE(nodes[0].machine->ready()) << "there is room again";
}

TEST_F(Congestion, ProbesTakeATwentiethOfABusyLinkAndFarLessOfAFullOne) {
  size_t probes = 0;
  is_on_dead_path = [&](Ipv4 from, const Datagram& packet) {
    probes += from == balancer_at(1) && CountMark::is_probe(packet.bytes.data()) && packet.bytes[0] != control_format;
    return false;
  };
  flaw.fill(0.03);
  for (const auto& [fullness, share] : {std::pair{0.8, 0.05}, {2.0, 0.02}}) {
    carry(fullness, 3s);
    probes = 0;
    carry(fullness, 10s);
    EXPECT_LE(probes, 11 * share * fullness * capacity) << fullness;
  }
}

TEST_F(Congestion, MostSilencesOfLostPollsMakeNoBackendUnhealthy) {
  carry(0.75, 4s);
  carry(3, 2s);
  std::ignore = nodes[0].machine->take_news();
  carry(3, 10s);
  // With two of three lost, gates miss six polls in a row about 50 times.
  const auto is_alarm = [](const std::string& line) { return line.find("unhealthy") != std::string::npos; };
  EXPECT_LE(std::ranges::count_if(nodes[0].machine->take_news(), is_alarm), 20);
  gates[0].up = false;
  carry(3, 2s);
  EXPECT_EQ(nodes[0].view.tables().open_doors[0].get(), 0) << "a crash is still found";
}

// The first gates get their packets only at the end of each other second.
struct Stalling : ::testing::Test, BalancerRig {
  Stalling() : BalancerRig(2, 8) {
    network = [this](Ipv4 /*from*/, Ipv4 to) {
      const Duration into = now.time_since_epoch() % 2s;
      return std::optional(to.value - gate_at(0).value < stalling && into < 1s ? 1s - into : Duration{});
    };
  }

  [[nodiscard]] bool takes_syns(size_t gate) const { return nodes[0].view.tables().open_doors[gate].get() != 0; }
  int changes_in(Duration time) {
    int changes = 0;
    for (const Instant end = now + time; now < end;) {
      const bool before = takes_syns(0);
      run_for(tick_interval);
      changes += takes_syns(0) != before ? 1 : 0;
    }
    return changes;
  }

  size_t stalling = 0;
};

TEST_F(Stalling, AHostThatIsShortOfCpuLeavesNewConnectionsToSteadyOnesAndDoesNotFlap) {
  stalling = 2;
  run_for(5s);
  EXPECT_EQ(changes_in(30s), 0);
  EXPECT_FALSE(takes_syns(0));
  EXPECT_EQ(nodes[0].machine->health().unsteady(), 2);
  stalling = 0;
  EXPECT_EQ(changes_in(5s), 1);
}

TEST_F(Stalling, WhenMostAreShortOfCpuAllKeepTheirSharesUntilOneCrashes) {
  stalling = 6;
  run_for(6s);
  EXPECT_EQ(changes_in(30s), 0);
  EXPECT_TRUE(takes_syns(0));
  gates[0].up = false;
  run_for(3s);
  EXPECT_FALSE(takes_syns(0));
}

TEST(SourcePorts, FlowsTakeManyPortsUntilOneOfThoseKeepsLosingPackets) {
  BalancerRig rig(1, 4);
  rig.let_gates_count();
  PathTable& paths = rig.nodes[0].view.tables().paths;
  uint64_t flows = 0;
  std::set<uint32_t> ports;
  // One link in 50 is dead, and no path's first port takes it.
  const auto lost_in = [&](Duration time, bool has_dead_link) {
    int lost = 0;
    ports.clear();
    for (const Instant end = rig.now + time; rig.now < end; rig.run_for(10ms)) {
      for (int packet = 0; packet < 10; ++packet) {
        const FlowHash hash{remix(++flows)};
        const uint32_t path = paths.path_for({}, hash);
        const uint32_t port = *ports.insert(paths.port_for({}, hash, path)).first;
        Datagram sent{BalancerRig::gate_at(0), Bytes(label_size + 100)};
        paths.depart({}, path, 100, sent.bytes.data());
        const bool is_lost = has_dead_link && port >= first_path_port + path_count && remix(port) % 50 == 0;
        is_lost ? void(++lost) : rig.count(BalancerRig::balancer_at(0), sent);
      }
    }
    return lost;
  };
  lost_in(10s, false);
  EXPECT_GT(ports.size(), 3'000);
  EXPECT_LT(lost_in(2s, true), 15);
  EXPECT_EQ(lost_in(50s, true), 0);
  EXPECT_EQ(ports.size(), path_count);
  lost_in(20s, false);
  EXPECT_GT(ports.size(), 3'000);
}

}  // namespace
}  // namespace hover::testing
