#include "daemon/balancer/door_trials.hpp"

#include <bit>
#include <ranges>

#include "fleet/build_packet.hpp"
#include "fleet/text.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr int rounds_until_barred = 4;

}  // namespace

void DoorTrials::follow(const Services& services) {
  Doors doors;
  uint64_t digest = 0;
  for (const ServiceEntry& service : services | std::views::drop(1)) {
    for (const ServiceListener& listener : service.listeners) {
      for (const Address& address : {service.ipv4, service.ipv6}) {
        if (!address || !listener.is_open) continue;
        doors.emplace_back(address, listener.port);
        digest = remix(remix(remix(digest + address.head) + address.tail) + listener.port);
      }
    }
  }
  if (std::exchange(doors_, std::move(doors)) == doors_) return;
  first_ = rounds_ = 0;
  next_ = {{.doors = digest}};
  result_.reset();
}

void DoorTrials::note_arrival(uint32_t seq) {
  arrived_.at((seq - first_seq) / doors_per_turn % arrived_.size()) |= uint64_t{1} << seq % doors_per_turn;
}

std::vector<Bytes> DoorTrials::play_round(bool may_have_lost) {
  static_assert(first_seq % doors_per_turn == 0);
  if (rounds_ != 0) {
    missing_ &= ~(arrived_[0] & arrived_[1] & arrived_[2]);
    if (may_have_lost) --rounds_;
    if (missing_ == 0 || rounds_ == rounds_until_barred) end_turn();
  }
  const size_t count = std::min(doors_per_turn, doors_.size() - first_);
  if (count == 0) return {};
  if (rounds_++ == 0) {
    missing_ = UINT64_MAX >> (doors_per_turn - count);
    for (auto& kind : arrived_) kind = 0;
  }
  std::vector<Bytes> probes;
  for (uint32_t place = 0; place < count; ++place) {
    const auto& [address, port] = doors_[first_ + place];
    for (uint32_t kind = 0; kind < forward_probes.size() && (missing_ >> place & 1) != 0; ++kind) {
      probes.push_back(build_segment({.source = address,
                                      .destination = address,
                                      .source_port = forward_probes.at(kind).port,
                                      .destination_port = port,
                                      .seq = static_cast<uint32_t>(first_seq + kind * doors_per_turn + place),
                                      .flags = forward_probes.at(kind).flags}));
    }
  }
  return probes;
}

void DoorTrials::end_turn() {
  if (missing_ != 0 && next_.example.empty()) {
    const auto& [address, port] = doors_[first_ + std::countr_zero(missing_)];
    next_.example = fmt::format("port {} of {}", port, address);
  }
  next_.barred.count += std::popcount(missing_);
  rounds_ = 0;
  first_ += doors_per_turn;
  if (first_ < doors_.size()) return;
  first_ = 0;
  result_ = std::exchange(next_, {{.doors = next_.barred.doors}});
}

}  // namespace hover
