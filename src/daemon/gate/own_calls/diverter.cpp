#include "daemon/gate/own_calls/diverter.hpp"

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "daemon/host_names.hpp"
#include "embedded/divert_bpf.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

constexpr const char* program = "hover_divert";

BpfObject load_program(uint32_t device) {
  return load_object(embedded::divert_bpf(), [&](BpfObject& object) {
    object.set_constants({reinterpret_cast<const uint8_t*>(&device), sizeof device});
  });
}

}  // namespace

void list_local_addresses(const BpfObject& object, std::span<const Address> addresses) {
  const int map = object.map_fd("locals_map");
  std::vector<uint64_t> unwanted = list_keys(map);
  for (const Address& address : addresses) {
    if (std::erase(unwanted, local_key(address)) == 0) put_key(map, local_key(address), 1);
  }
  for (const uint64_t key : unwanted) erase_key(map, key);
}

void Diverter::tend(std::span<const Link> fleet_devices, std::span<const Address> addresses) {
  const std::vector<Link> links = list_links();
  const Link* balancers = find_link(links, service_device);
  if (balancers == nullptr) return;
  if (!object_ || balancers->index != balancers_device_) {
    object_ = load_program(balancers->index);
    balancers_device_ = balancers->index;
  }
  list_local_addresses(*object_, addresses);
  for (const Link& link : links) {
    // A bridge is taken to lead to the host's containers, whose calls are routed to the balancer.
    const bool may_face_routers = link.master == 0 && link.kind != "bridge" && !link.name.starts_with("hover");
    if (!link.is_ethernet || (!may_face_routers && find_link(fleet_devices, link.index) == nullptr)) continue;
    const FilterPlace place{link.index, Side::ingress, divert_filter_priority};
    if (attached_filter(place) != object_->program_id(program)) attach_filter(place, object_->program_fd(program));
  }
}

}  // namespace hover
