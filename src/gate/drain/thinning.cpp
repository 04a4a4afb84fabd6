#include "gate/drain/thinning.hpp"

#include <cmath>

namespace hover {
namespace {

// Time that a stall has cost is not made up in a burst.
constexpr Duration longest_step = 150ms;

}  // namespace

Thinning::Thinning(const GateView& gate, Claims& claims, Host& host, uint64_t seed)
    : claims_(claims), queue_(gate, claims, host), owed_(static_cast<double>(remix(seed) % 1000) / 1000) {}

void Thinning::follow(const std::optional<Pace>& pace) {
  if (std::exchange(pace_, pace) && !pace) queue_.stop();
}

void Thinning::tick(Duration elapsed, const absl::flat_hash_set<uint64_t>& spared) {
  queue_.note_closed();
  if (!pace_) return;
  double due = 0;
  owed_ = std::modf(owed_ + pace_->per_s * (std::min(elapsed, longest_step) / 1.0s), &due);
  queue_.close(std::min(static_cast<size_t>(due), surplus()), pace_->until,
               [&](const Flow& flow) { return claims_.is_open(flow) && !spared.contains(door_key(flow)); });
}

void Thinning::finish_socket_dump(const SocketDump& socket_dump) {
  if (pace_) queue_.fill(socket_dump);
}

size_t Thinning::left() const {
  return claims_.connections() - std::min<size_t>(queue_.pending(), claims_.connections());
}

}  // namespace hover
