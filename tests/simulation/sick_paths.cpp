#include "simulation/sick_paths.hpp"

namespace hover::sim {
namespace {

constexpr Duration sick_time = 20s;
constexpr Duration longest_wait = 10s;
constexpr Duration step = 100ms;

class FlawedFabric {
 public:
  FlawedFabric(World& world, Fleet& fleet)
      : world_(world),
        fleet_(fleet),
        balancers_(world.plan.fleet.balancers),
        gates_(world.plan.backends.begin(), world.plan.backends.end() - 1) {}

  void run() {
    for (uint64_t flaws = world_.dice.between(1, 4); flaws != 0; --flaws) {
      add_flaw();
      watch_for(world_.dice.spell(3s));
    }
    watch_for(sick_time);
    world_.network.mend_flaws();
    fleet_.survey();
    for (const auto& [tag, wait] : longest_) {
      ++world_.tally[wait > 4s   ? "calls on sick paths that waited over 4 s"
                     : wait > 1s ? "calls on sick paths that waited 1 to 4 s"
                                 : "calls on sick paths that never waited 1 s"];
    }
  }

 private:
  using Links = std::vector<std::pair<Ipv4, Ipv4>>;

  // Only the first balancer loses packets at random, since nothing helps a backend to which all do.
  void add_flaw() {
    Dice& dice = world_.dice;
    const uint64_t kind = dice.below(4);
    const double share = dice.one_of({0.0625, 0.125});
    const double loss = dice.one_of({0.3, 0.6});
    const bool is_scattered = kind == 0;
    for (const auto& [from, to] : is_scattered ? links_from(balancers_.front()) : any_links()) {
      Flaw& flaw = world_.network.flaw(from, to);
      if (is_scattered) flaw.loss = loss;
      if (kind == 1) flaw.dead_paths |= some_paths(share);
      if (kind == 2) flaw.narrow_paths |= some_paths(share);
      if (kind == 3) flaw.narrow_paths = some_paths(1);
      world_.time.trace("the link from {} to {} has loss {}, dead paths {:x} and narrow paths {:x}", from, to,
                        flaw.loss, flaw.dead_paths, flaw.narrow_paths);
    }
    fleet_.survey();
  }

  [[nodiscard]] uint32_t some_paths(double share) {
    uint32_t paths = 0;
    for (uint32_t path = 0; path <= messages_path; ++path) paths |= world_.dice.chance(share) ? 1U << path : 0;
    return paths;
  }

  // To one gate, to all gates, or to its peers as well.
  [[nodiscard]] Links links_from(Ipv4 balancer) {
    const uint64_t extent = world_.dice.below(3);
    if (extent == 0) return {{balancer, world_.dice.pick(gates_)}};
    Links links;
    for (const Ipv4 gate : gates_) links.emplace_back(balancer, gate);
    for (const Ipv4 peer : balancers_) {
      if (extent == 2 && peer != balancer) links.emplace_back(balancer, peer);
    }
    return links;
  }

  [[nodiscard]] Links any_links() {
    if (world_.dice.chance(0.7)) return links_from(world_.dice.pick(balancers_));
    const Ipv4 gate = world_.dice.pick(gates_);
    Links links;
    for (const Ipv4 balancer : balancers_) links.emplace_back(balancer, gate);
    return links;
  }

  void watch_for(Duration time) {
    for (Duration passed{}; passed < time; passed += step) {
      world_.time.run_for(step);
      for (const Client& client : fleet_.router.clients()) {
        longest_[client.tag()] = std::max(longest_[client.tag()], client.waited());
        if (client.waited() > longest_wait) throw Violation(1, "call {} has waited over 10 s", client.tag());
      }
    }
  }

  World& world_;
  Fleet& fleet_;
  const std::vector<Ipv4>& balancers_;
  const std::vector<Ipv4> gates_;
  std::map<Tag, Duration> longest_;
};

}  // namespace

void run_sick_paths(World& world, Fleet& fleet) { FlawedFabric(world, fleet).run(); }

}  // namespace hover::sim
