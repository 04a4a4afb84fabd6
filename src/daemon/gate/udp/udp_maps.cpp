#include "daemon/gate/udp/udp_maps.hpp"

#include <spdlog/spdlog.h>

#include "fleet/base/error.hpp"
#include "os/wait.hpp"

namespace hover {

void UdpMaps::prepare(BpfObject& object) {
  static const Fd model = make_mapped_array(sizeof(UdpRow), 1);
  object.set_value_size(state_map, sizeof(UdpState));
  object.set_model(rows_map, model);
}

UdpMaps::UdpMaps(const GatePrograms& programs, const BpfObject& loaded, uint32_t connections)
    : programs_(programs),
      slot_(loaded.map_fd(rows_map)),
      connections_(connections),
      state_(loaded.map_fd(state_map), sizeof(UdpState)) {
  if (const Fd map = map_in_slot(slot_)) rows_.emplace(map.get(), state().rows * sizeof(UdpRow));
}

UdpRows UdpMaps::rows() { return {&state(), rows_ ? reinterpret_cast<UdpRow*>(rows_->bytes().data()) : nullptr}; }

void UdpMaps::make_rows() {
  if (now() < retry_at_) return;
  try {
    state().rows = UdpRow::count_for(connections_);
    const Fd map = make_mapped_array(sizeof(UdpRow), state().rows);
    Mapping mapped(map.get(), state().rows * sizeof(UdpRow));
    fill_slot(slot_, map);
    rows_.emplace(std::move(mapped));
  } catch (const Error& error) {
    spdlog::warn("{}; so UDP ports are not served. Free some memory, or lower backend_connections", error.what());
    retry_at_ = now() + 30s;
  }
}

bool UdpMaps::listens(const Address& service, uint16_t port) {
  // No client has port 0, so this flow can only find a socket that is not connected.
  const Flow flow{service, 0, port, called_name_in_udp(service)};
  return rows_ && programs_.look({.service = service, .flow = flow, .is_udp = true}).socket.listener != Listener::none;
}

}  // namespace hover
