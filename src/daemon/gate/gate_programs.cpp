#include "daemon/gate/gate_programs.hpp"

#include <bit>
#include <mutex>

#include "embedded/gate_bpf.hpp"

namespace hover {
namespace {

constexpr const char* tables_map = "hover_tables_2";
constexpr const char* room_map = "hover_waiting_1";
constexpr const char* notices_map = "hover_notices_1";
constexpr std::array socket_maps = {"hover_shifts_1", "hover_splices_1", "hover_ends_1",
                                    "hover_sizes_1",  "answers_map",     GatePrograms::living_map};

std::optional<LoadedMap> find_map(std::span<const uint32_t> programs, const char* name) {
  for (const uint32_t program : programs) {
    if (auto map = map_of_program(program, name)) return map;
  }
  return std::nullopt;
}

BpfObject load_programs(GateLayout& layout, std::span<const uint32_t> earlier) {
  BpfObject object(embedded::gate_bpf());
  if (const auto tables = find_map(earlier, tables_map)) {
    object.reuse(tables_map, *tables);
    layout = GateLayout::of_size(tables->value_size);
  } else {
    object.set_value_size(tables_map, layout.size());
  }
  object.set_value_size(room_map, WaitingRoom::size_for(layout.rows));
  if (const auto room = find_map(earlier, room_map)) object.reuse(room_map, *room);
  if (const auto notices = find_map(earlier, notices_map)) {
    object.reuse(notices_map, *notices);
  } else {
    object.set_ring_size(notices_map, std::max<size_t>(512 << 10, std::bit_ceil(size_t{layout.rows} * 64)));
  }
  object.set_capacity(GatePrograms::living_map, size_t{layout.rows} * 32);  // Twice the connections that are expected.
  for (const char* name : socket_maps) {
    if (const auto map = find_map(earlier, name)) object.reuse(name, *map);
  }
  object.set_value_size("local_map", sizeof(GateLocal));
  object.set_value_size("desk_map", desk_size);
  object.set_value_size("counts_map", sizeof(GateCounts));
  const GateConstants constants{layout.rows};
  object.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
  object.load();
  return object;
}

}  // namespace

GatePrograms::GatePrograms(uint32_t connections, std::span<const uint32_t> earlier)
    : layout_(GateLayout::for_connections(connections)),
      object_(load_programs(layout_, earlier)),
      tables_(object_.map_fd(tables_map), layout_.size()),
      room_(object_.map_fd(room_map), WaitingRoom::size_for(layout_.rows)),
      local_(object_.map_fd("local_map"), sizeof(GateLocal)),
      look_(object_.program_fd("hover_gate_look")),
      ring_(object_.map_fd(notices_map),
            [this](ByteView record) { std::memcpy(&notices_.emplace_back(), record.data(), sizeof(Notice)); }) {}

void GatePrograms::look_through(std::vector<unsigned> devices) {
  const std::scoped_lock lock(devices_mutex_);
  devices_ = std::move(devices);
}

// A socket goes before a listener, and a listener before nothing.
SocketQuestion GatePrograms::look(const Address& service, const Flow& flow) const {
  const std::shared_lock lock(devices_mutex_);
  std::optional<SocketQuestion> best;
  const auto ask = [&](unsigned device) {
    SocketQuestion question{.service = service, .flow = flow};
    if (!run_program(look_, {reinterpret_cast<uint8_t*>(&question), sizeof question}, device)) return;
    if (!best || question.socket.state != SocketState::none || best->socket.listener == Listener::none) best = question;
  };
  for (const unsigned device : devices_) {
    if (!best || best->socket.state == SocketState::none) ask(device);
  }
  if (!best) ask(0);
  return best.value();
}

std::vector<Notice> GatePrograms::take_notices() {
  ring_.read();
  return std::exchange(notices_, {});
}

GateCounts GatePrograms::counts() const { return sum_per_cpu<GateCounts>(object_.map_fd("counts_map")); }

}  // namespace hover
