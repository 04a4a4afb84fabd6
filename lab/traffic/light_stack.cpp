#include "lab/traffic/light_stack.hpp"

#include "lab/check/marks.hpp"
#include "packet/checksum.hpp"

namespace hover::lab {
namespace {

constexpr int datagrams_per_poll = 256;

bool has_right_checksum(ByteView bytes, const Packet& packet) {
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(pseudo, &bytes[packet.transport_at], size)) == 0;
}

}  // namespace

LightStack::LightStack(const RoleSetup& role, int worker, const ServicePlan& services, Listener listener)
    : role_(role),
      services_(services),
      listener_(std::move(listener)),
      link_(address_of({NodeKind::router, role.index}), worker),
      random_(role.index, worker) {}

void LightStack::dial(FlowId flow, Handset handset, size_t owner) {
  Connection connection{LightTcp(handset, static_cast<uint32_t>(random_.next()), now(), output_),
                        static_cast<uint32_t>(owner)};
  follow_up(flow, connections_.emplace(flow, std::move(connection)).first->second);
}

void LightStack::send(FlowId flow, std::string_view bytes) {
  const auto found = connections_.find(flow);
  if (found == connections_.end()) return;
  found->second.tcp.send(bytes, now(), output_);
  follow_up(flow, found->second);
}

void LightStack::close(FlowId flow, Ending ending) {
  const auto found = connections_.find(flow);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  connection.owner.reset();
  if (ending == Ending::hung_up) {
    connection.tcp.hang_up(now(), output_);
    follow_up(flow, connection);
    return;
  }
  if (ending != Ending::vanished) connection.tcp.abort(now(), output_);
  follow_up(flow, connection, {.ending = ending});
}

int64_t LightStack::poll() {
  for (int turn = 0; turn < datagrams_per_poll; ++turn) {
    const auto& packets = link_.receive();
    if (packets.empty()) break;
    for (const ByteView packet : packets) take(packet);
  }
  for (const Micros present = now(); !alarms_.empty() && alarms_.top().first <= present;) {
    const auto [time, flow] = alarms_.top();
    alarms_.pop();
    const auto found = connections_.find(flow);
    if (found == connections_.end() || found->second.alarm != time) continue;
    found->second.alarm = end_of_time;
    follow_up(flow, found->second, found->second.tcp.tick(present, output_));
  }
  link_.flush();
  return std::exchange(sent_, 0);
}

void LightStack::take(ByteView bytes) {
  Packet packet;
  if (parse(bytes.data(), bytes.data() + bytes.size(), packet) != Drop::none) return;
  const auto flow = id_of(packet.outbound_flow());
  if (!flow || packet.kind != PacketKind::segment || !has_right_checksum(bytes, packet)) return;
  if (packet.source != service_address(is_ipv6(*flow), services_.of_flow(*flow)) || packet.source_port != vip_port)
    return;
  if (const auto found = connections_.find(*flow); found != connections_.end()) {
    const std::string_view payload(reinterpret_cast<const char*>(bytes.data()) + packet.payload_at,
                                   packet.payload_size());
    follow_up(*flow, found->second, found->second.tcp.receive(packet, payload, now(), output_));
  } else if (packet.has(tcp::ack) && !packet.has(tcp::rst)) {
    output_.push_back({.seq = packet.ack, .flags = tcp::rst});
    emit(*flow);
  }
}

// The listener comes last, since it may add connections and so move this one.
void LightStack::follow_up(FlowId flow, Connection& connection, const LightTcp::News& news) {
  emit(flow);
  const std::optional<uint32_t> owner = connection.owner;
  if (news.ending) {
    connections_.erase(flow);
  } else if (connection.tcp.due() < connection.alarm) {
    connection.alarm = connection.tcp.due();
    alarms_.emplace(connection.alarm, flow);
  }
  if (owner && (news.connected || news.ending || !news.bytes.empty())) listener_(*owner, news);
}

void LightStack::emit(FlowId flow) {
  for (Segment& segment : output_) {
    segment.source = client_address(flow);
    segment.source_port = port_of(flow);
    segment.destination = service_address(is_ipv6(flow), services_.of_flow(flow));
    segment.destination_port = vip_port;
    link_.add(LightLink::router_end, build_segment(segment));
  }
  sent_ += std::ssize(output_);
  output_.clear();
}

}  // namespace hover::lab
