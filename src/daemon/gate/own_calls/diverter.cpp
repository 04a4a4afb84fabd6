#include "daemon/gate/own_calls/diverter.hpp"

#include "daemon/gate/host/gate_programs.hpp"
#include "daemon/host_names.hpp"
#include "embedded/divert_bpf.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

constexpr const char* program = "hover_divert";

BpfObject load_program(int locals_fd, uint32_t device) {
  return load_object(embedded::divert_bpf(), [&](BpfObject& object) {
    object.reuse(GatePrograms::locals_map, locals_fd);
    object.set_constants({reinterpret_cast<const uint8_t*>(&device), sizeof device});
  });
}

}  // namespace

void Diverter::tend(std::span<const Link> fleet_devices) {
  const std::vector<Link> links = list_links();
  const Link* balancers = find_link(links, service_device);
  if (balancers == nullptr) return;
  if (!object_ || balancers->index != balancers_device_) {
    object_ = load_program(locals_fd_, balancers->index);
    balancers_device_ = balancers->index;
  }
  for (const Link& link : links) {
    // A bridge is taken to lead to the host's containers, whose calls go straight to its server.
    const bool may_face_routers = link.master == 0 && link.kind != "bridge" && !link.name.starts_with("hover");
    if (!link.is_ethernet || (!may_face_routers && find_link(fleet_devices, link.index) == nullptr)) continue;
    const FilterPlace place{link.index, Side::ingress, divert_filter_priority};
    if (attached_filter(place) != object_->program_id(program)) attach_filter(place, object_->program_fd(program));
  }
}

}  // namespace hover
