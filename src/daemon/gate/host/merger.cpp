#include "daemon/gate/host/merger.hpp"

#include <net/if.h>

#include <thread>

#include "daemon/gate/host/preflight.hpp"
#include "fleet/base/error.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "os/net/veth.hpp"

namespace hover {
namespace {

constexpr uint64_t lease_ms = 1000;
constexpr uint16_t filter_priority =
    gate_filter_priority + 1;  // Host setup clears its own from devices that it does not know.

FilterPlace filter_place() { return {device_index(Merger::exit), Side::ingress, filter_priority}; }

}  // namespace

// A pair that a crash left behind is taken over, so that it goes in the end.
Merger::Merger(const GatePrograms& programs) : programs_(programs) {
  programs.local().has_uploads.set(if_nametoindex(entrance) != 0 ? 1 : 0);
}

Merger::~Merger() {
  programs_.local().merges_until_ms.set(0);
  if (changes_) remove_veth_pair(entrance);
}

void Merger::mend(uint64_t now_ms) {
  GateLocal& local = programs_.local();
  if (local.has_uploads.get() == 0) return;
  if (!changes_) changes_.emplace();
  // The kernel gives no notice of a tcx program.
  const bool looks = now_ms >= look_at_ms_;
  if (looks) look_at_ms_ = now_ms + lease_ms;
  if (changes_->changed() || !whole_ || (looks && !programs_before_filters(filter_place()).empty())) {
    whole_ = false;
    set_up();
    whole_ = true;
  }
  local.merges_until_ms.set(now_ms + lease_ms);
}

void Merger::set_up() const {
  GateLocal& local = programs_.local();
  local.merger_queues = std::max(std::thread::hardware_concurrency(), 1U);
  make_merging_veth_pair(entrance, exit, local.merger_queues);
  const FilterPlace place = filter_place();
  if (attached_filter(place) != programs_.object().program_id(GatePrograms::merged)) {
    attach_filter(place, programs_.object().program_fd(GatePrograms::merged));
  }
  if (has_filter_before(place) || !programs_before_filters(place).empty()) {
    local.merges_until_ms.set(0);
    throw Error("uploads are not merged, since a filter on {} comes before the gate's", exit);
  }
  local.merger_device = device_index(entrance);
}

}  // namespace hover
