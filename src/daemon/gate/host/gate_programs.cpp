#include "daemon/gate/host/gate_programs.hpp"

#include <bit>
#include <mutex>

#include <linux/bpf.h>
#include "daemon/gate/containers/endpoint_programs.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/udp/udp_maps.hpp"
#include "embedded/closings_bpf.hpp"
#include "embedded/gate_bpf.hpp"
#include "gate/placement/held_addresses.hpp"
#include "os/net/links.hpp"

namespace hover {
namespace {

constexpr const char* look_program = "hover_gate_look";
constexpr const char* tables_map = GatePrograms::tables_map;
constexpr const char* room_map = "hover_waiting_1";
constexpr const char* services_map = "hover_serves_1";
constexpr const char* overflow_map = "hover_pushed_1";
constexpr const char* ways_map = "hover_ways_1";
constexpr const char* notices_map = "hover_notices_1";
constexpr const char* keepsake_map = "hover_former_1";
constexpr const char* notes_map = "hover_notes_1";
constexpr const char* splices_map = "hover_splices_1";
constexpr std::array socket_maps = {"hover_shifts_1", splices_map,   "hover_ends_1",
                                    "hover_sizes_1",  "answers_map", GatePrograms::living_map};

std::optional<LoadedMap> find_map(std::span<const uint32_t> programs, const char* name) {
  for (const uint32_t program : programs) {
    if (auto map = map_of_program(program, name)) return map;
  }
  return std::nullopt;
}

Fd find_or_make_notes(std::span<const uint32_t> earlier) {
  std::optional<LoadedMap> map = find_map(earlier, notes_map);
  return map ? std::move(map->fd) : make_mapped_value(sizeof(GateNotes), notes_map);
}

void prepare_first(BpfObject& object, GateLayout& layout, std::span<const uint32_t> earlier) {
  if (const auto tables = find_map(earlier, tables_map)) {
    object.reuse(tables_map, *tables);
    layout = GateLayout::of_size(tables->value_size);
  } else {
    object.set_value_size(tables_map, layout.size());
  }
  object.set_value_size(room_map, RetryQueue::size_for(layout.rows));
  if (const auto room = find_map(earlier, room_map)) object.reuse(room_map, *room);
  object.set_value_size(services_map, sizeof(ServiceTable));
  if (const auto services = find_map(earlier, services_map)) object.reuse(services_map, *services);
  object.set_value_size(overflow_map, Overflow::size_for(layout.rows));
  if (const auto overflow = find_map(earlier, overflow_map)) object.reuse(overflow_map, *overflow);
  object.set_value_size(ways_map, sizeof(ReplyWays));
  if (const auto ways = find_map(earlier, ways_map)) object.reuse(ways_map, *ways);
  if (const auto notices = find_map(earlier, notices_map)) {
    object.reuse(notices_map, *notices);
  } else {
    object.set_ring_size(notices_map, std::max<size_t>(512 << 10, std::bit_ceil(size_t{layout.rows} * 64)));
  }
  object.set_capacity(GatePrograms::living_map, size_t{layout.rows} * 32);  // Twice the connections that are expected.
  for (const char* name : socket_maps) {
    if (const auto map = find_map(earlier, name)) object.reuse(name, *map);
  }
  object.set_value_size(GatePrograms::doors_map, sizeof(SideDoors));
  if (const auto doors = find_map(earlier, GatePrograms::doors_map)) object.reuse(GatePrograms::doors_map, *doors);
  UdpMaps::prepare(object);
  for (const char* name : {UdpMaps::state_map, UdpMaps::rows_map}) {
    if (const auto map = find_map(earlier, name)) object.reuse(name, *map);
  }
  object.set_value_size("local_map", sizeof(GateLocal));
  object.set_value_size("tap_map", sizeof(Tap));
  object.set_value_size("desk_map", desk_size);
  object.set_value_size("counts_map", sizeof(GateCounts));
  if (!earlier.empty()) object.keep_only(look_program);
  GatePrograms::set_layout(object, layout);
}

std::shared_future<BpfObject> load_the_rest(const BpfObject& first, const GateLayout& layout) {
  return std::async(std::launch::async, [&first, layout] {
    return load_object(embedded::gate_bpf(), [&](BpfObject& object) {
      object.share_maps_of(first);
      object.leave_out(look_program);
      GatePrograms::set_layout(object, layout);
    });
  });
}

}  // namespace

GatePrograms::GatePrograms(uint32_t connections, std::span<const uint32_t> earlier)
    : GatePrograms(nullptr, GateLayout::for_connections(connections), earlier) {
  udp_ = std::make_unique<UdpMaps>(*this, *first_, connections);
}

GatePrograms::GatePrograms(const Slot& slot) : GatePrograms(&slot, slot.programs().layout(), {}) {}

GatePrograms::GatePrograms(const Slot* slot, GateLayout layout, std::span<const uint32_t> earlier)
    : slot_(slot),
      layout_(layout),
      first_(slot != nullptr
                 ? std::nullopt
                 : std::optional(load_object(embedded::gate_bpf(),
                                             [&](BpfObject& object) { prepare_first(object, layout_, earlier); }))),
      rest_(earlier.empty() ? std::shared_future<BpfObject>() : load_the_rest(*first_, layout_)),
      tables_(map_fd(tables_map), layout_.size()),
      room_(map_fd(room_map), RetryQueue::size_for(layout_.rows)),
      services_(map_fd(services_map), sizeof(ServiceTable)),
      overflow_(map_fd(overflow_map), Overflow::size_for(layout_.rows)),
      ways_(map_fd(ways_map), sizeof(ReplyWays)),
      local_(map_fd("local_map"), sizeof(GateLocal)),
      tap_(map_fd("tap_map"), sizeof(Tap)),
      notes_map_(slot != nullptr ? Fd() : find_or_make_notes(earlier)),
      notes_(slot != nullptr ? map_fd(notes_map) : notes_map_.get(), sizeof(GateNotes)),
      look_((first_ ? *first_ : object()).program_fd(look_program)),
      ring_(map_fd(notices_map),
            [this](ByteView record) { std::memcpy(&notices_.emplace_back(), record.data(), sizeof(Notice)); }) {
  if (const auto map = find_map(earlier, keepsake_map)) keepsake_ = bytes_left_in(*map);
  if (slot != nullptr ? !slot->is_inherited() : earlier.empty()) notes().is_newcomer = true;
}

std::map<std::string, MapShape> GatePrograms::shapes_for(GateLayout layout) {
  BpfObject unloaded(embedded::gate_bpf());
  prepare_first(unloaded, layout, {});
  std::map<std::string, MapShape> shapes = unloaded.shapes();
  shapes[notes_map] = {BPF_MAP_TYPE_ARRAY, sizeof(uint32_t), sizeof(GateNotes), 1, BPF_F_MMAPABLE};
  return shapes;
}

void GatePrograms::set_layout(BpfObject& object, const GateLayout& layout) {
  const GateConstants constants{layout.rows, kernel_opens_from_acks() ? 1U : 0U};
  object.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
}

int GatePrograms::map_fd(const char* map) const { return first_ ? first_->map_fd(map) : slot_->map_fd(map); }

const BpfObject& GatePrograms::object() const {
  if (!first_) return slot_->programs().object();
  return rest_.valid() ? rest_.get() : *first_;
}

void GatePrograms::leave_notes() const { leave_with_program(object().program_fd(in), notes_map_.get()); }

void GatePrograms::leave_keepsake(ByteView bytes) const {
  leave_with_program(object().program_fd(in), keepsake_map, bytes);
}

bool GatePrograms::is_loading() const {
  return rest_.valid() && rest_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

void GatePrograms::look_through(std::vector<unsigned> devices) {
  const std::scoped_lock lock(devices_mutex_);
  devices_ = std::move(devices);
}

// A socket goes before a listener, and a listener before nothing.
SocketQuestion GatePrograms::look(const SocketQuestion& asked) const {
  const std::shared_lock lock(devices_mutex_);
  std::optional<SocketQuestion> best;
  const auto ask = [&](unsigned device) {
    SocketQuestion question = asked;
    if (!run_program(look_, {reinterpret_cast<uint8_t*>(&question), sizeof question}, device)) return;
    if (!best || question.socket.state != SocketState::none || best->socket.listener == Listener::none) best = question;
  };
  for (const unsigned device : devices_) {
    if (!best || best->socket.state == SocketState::none) ask(device);
  }
  if (!best) ask(0);
  return best.value();
}

// The system call costs far more than a question does, so they go together in a frame, which must fit a page.
void GatePrograms::look_at_all(std::span<SocketQuestion> questions) const {
  constexpr size_t most_in_frame = 3000 / sizeof(SocketQuestion);
  const auto ask_together = [&](std::span<SocketQuestion> some) {
    const std::shared_lock lock(devices_mutex_);
    return devices_.size() == 1 && run_program(look_, {reinterpret_cast<uint8_t*>(some.data()), some.size_bytes()},
                                               devices_.front(), static_cast<int>(some.size()));
  };
  for (size_t first = 0; first < questions.size(); first += most_in_frame) {
    const auto some = questions.subspan(first, std::min(most_in_frame, questions.size() - first));
    if (ask_together(some)) continue;
    for (SocketQuestion& question : some) question = look(question.service, question.flow);
  }
}

Fd GatePrograms::hear_closings() const {
  tend();
  const auto prepare = [&](BpfObject& closings) {
    for (const char* map : {tables_map, notices_map, services_map, living_map, splices_map, "hover_shifts_1",
                            "resets_map", "unplaced_map"})
      closings.reuse(map, map_fd(map));
    const uint64_t own_namespace = namespace_id();
    closings.set_constants({reinterpret_cast<const uint8_t*>(&own_namespace), sizeof own_namespace});
  };
  return load_object(embedded::closings_bpf(), prepare).trace_with("hover_gate_shut");
}

std::vector<Notice> GatePrograms::take_notices() {
  ring_.read();
  for (Notice& notice : notices_) {
    if (!address_for(view(), notice.flow)) notice.flow.called = 0;  // The programs of 0.5.0 leave any bytes there.
  }
  return std::exchange(notices_, {});
}

GateCounts GatePrograms::counts() const { return sum_per_cpu<GateCounts>(map_fd("counts_map")); }

}  // namespace hover
