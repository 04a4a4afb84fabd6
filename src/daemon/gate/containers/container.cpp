#include "daemon/gate/containers/container.hpp"

#include "daemon/gate/host/preflight.hpp"

namespace hover {
namespace {

constexpr Duration start_check_interval = 5ms;

NodeOptions options_for(const NodeOptions& node, const Endpoint& endpoint) {
  return {.fleet = node.fleet,
          .address = node.address,
          .state_dir = node.state_dir / "endpoints" / endpoint.name,
          .interface = door_device,
          .in_container = true};
}

}  // namespace

Container::Container(const Node& node, SharedEndpoint endpoint, Netns netns)
    : node_(node),
      endpoint_(std::move(endpoint)),
      alias_(endpoint_->member()),
      netns_(std::move(netns)),
      options_(options_for(node.options, *endpoint_)) {
  const Netns::Visit visit(netns_, node_.netns);
  const std::vector<Link> links = list_links();
  if (const Link* own = find_link(links, gate_device);
      own != nullptr && find_link(links, door_device) == nullptr && own->tun_queues != 0)
    throw Error("another gate is running in its namespace, and holds {}; stop that one first", gate_device);
  Slot::Maps inherited = Slot::find_maps(attached_gate_programs());
  std::shared_ptr<EndpointPrograms> shared = node_.programs_for(Slot::layout_of(inherited));
  mend_door();
  slot_.emplace(std::move(shared), std::move(inherited));
  programs_.emplace(*slot_);
  set_target_ports();
  backend_.emplace(LinuxBackend::Context{options_, *programs_, slot_->is_inherited(), node_.bell, to_string(*endpoint_),
                                         [this] { mend_door(); }});
}

void Container::close() {
  const Netns::Visit visit(netns_, node_.netns);
  setting_up_ = {};
  backend_.reset();
  clear_namespace();
  slot_->vacate();
}

void Container::mend_door() {
  const int filter = node_.programs.object().program_fd(GatePrograms::door);
  const uint32_t mtu = std::min<uint32_t>(node_.host.host_setup().device_mtu(), UINT16_MAX);
  door_ = open_side_door(alias_, netns_, node_.netns, mtu, filter).pack();
}

std::optional<SideDoor> Container::door() const {
  return is_set_up_ || is_inherited() ? std::optional(SideDoor::unpack(door_)) : std::nullopt;
}

void Container::set_target_ports() const {
  std::span<const TargetPort> ports = endpoint_->target_ports;
  for (Shared<uint32_t>& pair : programs_->local().target_ports.pairs) {
    pair.set(ports.empty() ? 0 : uint32_t{ports.front().port} << 16 | ports.front().target);
    ports = ports.subspan(ports.empty() ? 0 : 1);
  }
}

void Container::start() {
  const Netns::Visit visit(netns_, node_.netns);
  backend_->start(node_.host.gate(), alias_, node_.machine);
  backend_->hurry_socket_dump();
  backend_->call_server_at(endpoint_->ready_check, endpoint_->on_drain);
  setting_up_ = backend_->set_up();
}

void Container::follow(SharedEndpoint endpoint) {
  const SharedEndpoint before = std::exchange(endpoint_, std::move(endpoint));
  if (before->target_ports != endpoint_->target_ports) set_target_ports();
  if (before->ready_check == endpoint_->ready_check && before->on_drain == endpoint_->on_drain) return;
  const Netns::Visit visit(netns_, node_.netns);
  backend_->survive([&] { backend_->call_server_at(endpoint_->ready_check, endpoint_->on_drain); });
}

// A new endpoint stays silent until it can be examined. One that has connections must answer for them meanwhile.
void Container::handle(const Received& message, Instant now) {
  if (!is_set_up_ && !is_inherited()) return;
  const Netns::Visit visit(netns_, node_.netns);
  backend_->survive([&] { backend_->gate().handle(message, now); });
  backend_->follow_drain(now);
  is_due_ = is_due_ || !std::holds_alternative<Poll>(message.message);
}

Instant Container::turn(Instant now, Instant soon) {
  if (is_set_up_ && !is_due_ && !backend_->has_socket_dump() && soon < backend_->tick_at()) return backend_->tick_at();
  const Netns::Visit visit(netns_, node_.netns);
  is_due_ = false;
  if (!is_set_up_) {
    if (is_inherited()) backend_->stand_by(now);
    if (setting_up_.wait_for(0s) != std::future_status::ready) return now + start_check_interval;
    backend_->serve(setting_up_.get());
    is_set_up_ = true;
  }
  if (soon >= backend_->tick_at()) backend_->tick_early();
  backend_->turn(now, node_.host.is_storing());
  backend_->follow_drain(now);
  return backend_->tick_at();
}

}  // namespace hover
