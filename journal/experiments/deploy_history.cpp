// Simulates a rolling deploy, and counts the connections that a balancer with no state could not place by each method.
// The results are in journal/lookup-by-claims.md.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "fleet/set/maglev.hpp"
#include "packet/claim.hpp"

namespace hover {
namespace {

constexpr uint32_t backends = 1'800;
constexpr uint32_t connection_count = 9'000'000;
constexpr uint32_t slots = 262'139;

// Time moves in steps of 10 s. The deploy drains 5% a minute and goes round the pool twice.
constexpr uint32_t steps_per_minute = 6;
constexpr uint32_t mean_life = 60 * steps_per_minute;
constexpr uint32_t deadline = 10 * steps_per_minute;
constexpr uint32_t drains_per_step = backends / 20 / steps_per_minute;
constexpr uint32_t deploy_end = 40 * steps_per_minute;
constexpr uint32_t last_step = 60 * steps_per_minute;

using Table = std::vector<BackendId>;

// For each backend, the step at which its drain ends. It is active from then on.
using DrainEnds = std::array<uint32_t, backends>;

// The slot's owner, then its eight most recent other owners.
class Owners {
 public:
  Owners() { ids_.fill(backend_id(backends)); }

  void hand_to(BackendId owner) {
    auto* const old = std::find(ids_.begin(), ids_.end() - 1, owner);
    std::rotate(ids_.begin(), old, old + 1);
    ids_.front() = owner;
  }

  [[nodiscard]] size_t depth_of(BackendId id) const { return std::ranges::find(ids_, id) - ids_.begin(); }

 private:
  std::array<BackendId, 9> ids_{};
};

struct Connection {
  FlowHash hash;
  uint32_t ends = 0;
  BackendId backend = {};

  [[nodiscard]] uint32_t slot() const { return scale(hash.high(), slots); }
};

// Maglev: a function of the active backends alone. The size is fixed, which is the kindest case for a history.
struct MaglevPolicy {
  static constexpr const char* name = "Maglev table";

  static void update(Table& table, const std::vector<BackendId>& active) {
    std::vector<MaglevTurn> turns;
    for (const BackendId id : active) {
      const FlowHash hash{remix(index_of(id))};
      turns.push_back({id, hash.high() % slots, hash.low() % (slots - 1) + 1});
    }
    table = fill_maglev(turns, slots);
  }
};

// One central writer that moves as few slots as even shares allow, taking those that have been still for longest.
class FewestMovesPolicy {
 public:
  static constexpr const char* name = "Table edited with the fewest moves";

  FewestMovesPolicy() { std::iota(newest_first_.begin(), newest_first_.end(), 0); }

  void update(Table& table, const std::vector<BackendId>& active) {
    // The last place is for slots that have no owner yet.
    std::array<uint32_t, backends + 1> room{};
    for (const BackendId id : active) room[index_of(id)] = (slots + active.size() - 1) / active.size();

    std::vector<uint32_t> moved;
    std::vector<uint32_t> kept;
    for (const uint32_t slot : newest_first_) {
      uint32_t& left = room[index_of(table[slot])];
      (left > 0 ? kept : moved).push_back(slot);
      if (left > 0) --left;
    }
    for (const uint32_t slot : moved) {
      auto* const emptiest = std::ranges::max_element(room);
      --*emptiest;
      table[slot] = backend_id(emptiest - room.begin());
    }
    std::ranges::copy(kept, std::ranges::copy(moved, newest_first_.begin()).out);
  }

 private:
  std::vector<uint32_t> newest_first_ = std::vector<uint32_t>(slots);
};

// How many gates a lookup asks, over all connections.
struct Fanout {
  double mean = 0;
  size_t most = 0;
  double one_gate_percent = 0;
};

// A lookup asks each gate that holds a connection with the same `key`.
Fanout fanout(const std::vector<Connection>& connections, auto key) {
  std::vector<std::pair<uint32_t, BackendId>> claims;
  claims.reserve(connections.size());
  for (const Connection& connection : connections) claims.emplace_back(key(connection), connection.backend);
  std::ranges::sort(claims);

  Fanout result;
  for (auto first = claims.begin(); first != claims.end();) {
    const auto last = std::find_if(first, claims.end(), [&](const auto& claim) { return claim.first != first->first; });
    const double share = static_cast<double>(last - first) / connection_count;
    const size_t gates = std::unique(first, last) - first;
    result.mean += share * gates;
    result.most = std::max(result.most, gates);
    if (gates == 1) result.one_gate_percent += 100 * share;
    first = last;
  }
  return result;
}

// The pool, its table with each slot's history, and the connections. One that ends is replaced at once.
template <typename Policy>
class Deploy {
 public:
  void run() {
    fmt::print("{}\nminute  opens/s  lost: table  +1 owner  +8 owners | gates asked: by bucket  by claim\n",
               Policy::name);
    for (uint32_t now = 0; now <= last_step; ++now) {
      drain_next(now);
      update_table(now);
      const uint32_t opened = replace_ended(now);
      if (now > 0 && now % (5 * steps_per_minute) == 0) report(now, opened);
    }
  }

 private:
  void drain_next(uint32_t now) {
    if (now == 0 || now > deploy_end) return;
    for (uint32_t i = 0; i < drains_per_step; ++i) drain_ends_[drained_++ % backends] = now + deadline;
  }

  void update_table(uint32_t now) {
    std::vector<BackendId> active;
    for (uint32_t i = 0; i < backends; ++i) {
      if (drain_ends_[i] <= now) active.push_back(backend_id(i));
    }
    policy_.update(table_, active);
    for (uint32_t slot = 0; slot < slots; ++slot) owners_[slot].hand_to(table_[slot]);
  }

  uint32_t replace_ended(uint32_t now) {
    std::geometric_distribution<uint32_t> life(1.0 / mean_life);
    uint32_t opened = 0;
    for (Connection& connection : connections_) {
      if (connection.ends > now && drain_ends_[index_of(connection.backend)] != now) continue;
      connection = {.hash = {random_()}, .ends = now + 1 + life(random_)};
      connection.backend = table_[connection.slot()];
      ++opened;
    }
    return opened;
  }

  [[nodiscard]] double percent_deeper_than(size_t depth) const {
    const auto lost = std::ranges::count_if(connections_, [&](const Connection& connection) {
      return owners_[connection.slot()].depth_of(connection.backend) > depth;
    });
    return 100.0 * lost / connection_count;
  }

  void report(uint32_t now, uint32_t opened) const {
    const auto claim_of = [](const Connection& connection) { return Claim::exact(connection.hash.high()); };
    const Fanout by_bucket = fanout(connections_, [&](const Connection& each) { return claim_of(each).bucket(); });
    const Fanout by_claim = fanout(connections_, [&](const Connection& each) { return claim_of(each).bits; });
    fmt::print("{:6} {:8} {:11.2f}% {:8.2f}% {:9.4f}% | {:13.1f} (max {})  {:.4f} (max {}, one for {:.2f}%)\n",
               now / steps_per_minute, opened * steps_per_minute / 60, percent_deeper_than(0), percent_deeper_than(1),
               percent_deeper_than(8), by_bucket.mean, by_bucket.most, by_claim.mean, by_claim.most,
               by_claim.one_gate_percent);
  }

  Policy policy_;
  std::mt19937_64 random_{1};
  DrainEnds drain_ends_{};
  uint32_t drained_ = 0;
  Table table_ = Table(slots, backend_id(backends));
  std::vector<Owners> owners_ = std::vector<Owners>(slots);
  std::vector<Connection> connections_ = std::vector<Connection>(connection_count);
};

}  // namespace
}  // namespace hover

int main() {
  hover::Deploy<hover::MaglevPolicy>().run();
  hover::Deploy<hover::FewestMovesPolicy>().run();
}
