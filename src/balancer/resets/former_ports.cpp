#include "balancer/resets/former_ports.hpp"

#include "packet/tcp/stamp.hpp"

namespace hover {
namespace {

constexpr uint32_t ports = 1 << 16;
constexpr uint32_t ports_per_tick = ports / 4;
constexpr size_t most_suspects = 64;

uint64_t name_of(FlowHash hash, const Orphan& segment) { return remix(hash.bits + segment.ack); }

}  // namespace

void FormerPorts::suspect(const Orphan& segment) {
  if (segment.timestamp_echo == 0) return;
  const bool comes_again = note_seen({name_of(hash_flow(tables_.key, segment.flow), segment)});
  const auto is_same = [&](const Orphan& other) { return other.flow == segment.flow; };
  if (comes_again && suspects_.size() < most_suspects && std::ranges::none_of(suspects_, is_same))
    suspects_.push_back(segment);
}

// Returns whether the name was there already. With one name to a bucket, two clients that repeat in step would push
// each other out for ever.
bool FormerPorts::note_seen(FlowHash name) {
  Bucket& bucket = seen_[name.low() % seen_.size()];
  if (std::ranges::find(bucket, name.high()) != bucket.end()) return true;
  std::ranges::rotate(bucket, bucket.end() - 1);
  bucket.front() = name.high();
  return false;
}

void FormerPorts::tick() {
  if (suspects_.empty()) return;
  for (const uint32_t end = next_port_ + ports_per_tick; next_port_ < end; ++next_port_)
    try_port(suspects_.front(), next_port_);
  if (next_port_ < ports) return;
  next_port_ = 0;
  suspects_.pop_front();
}

void FormerPorts::try_port(const Orphan& segment, uint16_t port) {
  Flow former = segment.flow;
  former.client_port = port;
  const FlowHash hash = hash_flow(tables_.key, former);
  if (!Stamp::is_one(segment.timestamp_echo, hash) || former == segment.flow) return;
  const BackendId named = Stamp::read(segment.timestamp_echo, hash).backend;
  claims_.for_each_claimant(hash, [&](BackendId gate, bool exact) {
    if (!exact || gate != named) return;
    const Lookup question{name_of(hash, segment), former, Proof::seq_and_ack, segment.seq, segment.ack};
    if (asked_.size() == most_suspects) asked_.pop_front();
    asked_.push_back({question.serial, gate, segment});
    poller_.send(gate, Query{.lookups = {question}});
  });
}

void FormerPorts::take(BackendId gate, const LookupAnswer& answer) {
  const auto found =
      std::ranges::find_if(asked_, [&](const Asked& one) { return one.serial == answer.serial && one.gate == gate; });
  if (found == asked_.end()) return;
  found->segment.tracked = true;
  if (answer.fits()) poller_.tell(gate, found->segment);
  asked_.erase(found);
}

}  // namespace hover
