#include "daemon/gate/host/buffer_floor.hpp"

#include "embedded/buffer_floor_bpf.hpp"
#include "os/bpf_iterator.hpp"

namespace hover {
namespace {

constexpr int rest_per_work = 9;  // So it takes a tenth of a core at most.
constexpr Duration rest_after_fault = 10s;

}  // namespace

void BufferFloor::tick() {
  if (work_.valid() && work_.wait_for(0s) == std::future_status::ready) rests_until_ = work_.get();
  if (work_.valid() || now() < rests_until_ || !programs_.local().has_shrunk_buffers.replace(1, 0)) return;
  work_ = std::async(std::launch::async, [this] {
    const Instant began = now();
    if (!alarm_.attempt([&] { enforce(); })) return now() + rest_after_fault;
    return now() + rest_per_work * (now() - began);
  });
}

void BufferFloor::enforce() {
  constexpr const char* splices = "hover_splices_1";
  if (!object_) {
    object_ = load_object(embedded::buffer_floor_bpf(),
                          [&](BpfObject& object) { object.reuse(splices, programs_.object().map_fd(splices)); });
  }
  run_iterator(object_->program_fd("hover_gate_floor"));
}

}  // namespace hover
