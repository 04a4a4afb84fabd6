#include "daemon/gate/containers/endpoint_programs.hpp"

#include <linux/bpf.h>

#include "daemon/gate/host/gate_programs.hpp"
#include "embedded/endpoint_closings_bpf.hpp"
#include "embedded/endpoints_bpf.hpp"
#include "os/net/links.hpp"

namespace hover {
namespace {

constexpr const char* slots_map = "hover_slots_1";
constexpr const char* current_slot_map = "slot_map";

// The names of the maps that each slot has.
const std::vector<std::string>& slotted_names() {
  static const std::vector<std::string> names = [] {
    std::vector<std::string> found;
    for (const auto& [name, shape] : BpfObject(embedded::endpoints_bpf()).shapes()) {
      if (shape.type == BPF_MAP_TYPE_ARRAY_OF_MAPS) found.push_back(name);
    }
    return found;
  }();
  return names;
}

std::map<std::string, MapShape> slotted_shapes(GateLayout layout) {
  std::map<std::string, MapShape> shapes = GatePrograms::shapes_for(layout);
  std::erase_if(shapes, [](const auto& one) { return std::ranges::count(slotted_names(), one.first) == 0; });
  return shapes;
}

BpfObject load(GateLayout layout, const std::map<std::string, MapShape>& slotted, const BpfObject& hosts) {
  std::map<std::string, Fd> models;
  for (const auto& [name, shape] : slotted) models[name] = make_map(name, shape);
  return load_object(embedded::endpoints_bpf(), [&](BpfObject& object) {
    for (const auto& [name, shape] : object.shapes()) {
      if (models.contains(name)) {
        object.set_model(name.c_str(), models.at(name));
      } else if (name != slots_map && name != current_slot_map) {
        object.reuse(name.c_str(), hosts.map_fd(name.c_str()));
      }
    }
    GatePrograms::set_layout(object, layout);
  });
}

}  // namespace

EndpointPrograms::EndpointPrograms(GateLayout layout, const BpfObject& hosts)
    : layout_(layout), shapes_(slotted_shapes(layout)), object_(load(layout, shapes_, hosts)) {
  is_taken_.resize(shape_of(object_.map_fd(slots_map)).entries);
  is_taken_[0] = true;
  // So the next process finds each array by whichever program is attached, though that program may not use it.
  for (const auto& [name, shape] : shapes_)
    leave_with_program(object_.program_fd(GatePrograms::in), object_.map_fd(name.c_str()));
}

Fd EndpointPrograms::hear_closings() const {
  const auto prepare = [&](BpfObject& closings) {
    for (const auto& [name, shape] : closings.shapes()) {
      if (name != current_slot_map) closings.reuse(name.c_str(), object_.map_fd(name.c_str()));
    }
  };
  return load_object(embedded::endpoint_closings_bpf(), prepare).trace_with("hover_gate_shut");
}

// A map whose name has no version belongs to one process.
Slot::Maps Slot::find_maps(std::span<const uint32_t> earlier) {
  Maps maps;
  for (const uint32_t program : earlier) {
    const std::optional<LoadedMap> slots = map_of_program(program, slots_map);
    const std::optional<uint32_t> slot = slots ? find_key(slots->fd.get(), namespace_id()) : std::nullopt;
    if (!slot) continue;
    for (const std::string& name : slotted_names()) {
      const auto array =
          name.starts_with("hover_") && !maps.contains(name) ? map_of_program(program, name) : std::nullopt;
      if (Fd map = array ? map_in_slot(array->fd.get(), *slot) : Fd()) maps[name] = std::move(map);
    }
  }
  return maps;
}

std::optional<GateLayout> Slot::layout_of(const Maps& maps) {
  const auto tables = maps.find(GatePrograms::tables_map);
  if (tables == maps.end()) return std::nullopt;
  return GateLayout::of_size(shape_of(tables->second.get()).value_size);
}

// Each change waits for the kernel's readers, so they are made side by side.
void Slot::for_each_array(auto change) const {
  std::vector<std::future<void>> changes;
  for (const auto& [name, map] : maps_)
    changes.push_back(std::async(std::launch::async, change, programs_->object_.map_fd(name.c_str()), std::cref(map)));
  for (auto& done : changes) done.get();
}

Slot::Slot(std::shared_ptr<EndpointPrograms> programs, Maps inherited)
    : programs_(std::move(programs)),
      maps_(std::move(inherited)),
      is_inherited_(!maps_.empty()),
      namespace_(namespace_id()) {
  for (const auto& [name, shape] : programs_->shapes_) {
    Fd& map = maps_[name];
    if (!map || shape_of(map.get()) != shape) map = make_map(name, shape);
  }
  const int slots = programs_->object_.map_fd(slots_map);
  {
    const std::scoped_lock lock(programs_->mutex_);
    std::vector<bool>& is_taken = programs_->is_taken_;
    number_ = find_key(slots, namespace_).value_or(std::ranges::find(is_taken, false) - is_taken.begin());
    if (number_ == is_taken.size()) throw Error("a node has room for {} endpoints; move some to another", number_ - 1);
    put_key(slots, namespace_, number_);
    is_taken[number_] = true;
  }
  for_each_array([this](int array, const Fd& map) { put_in_slot(array, number_, map); });
}

int Slot::map_fd(const char* name) const {
  const auto found = maps_.find(name);
  return found != maps_.end() ? found->second.get() : programs_->object_.map_fd(name);
}

void Slot::vacate() {
  erase_key(programs_->object_.map_fd(slots_map), namespace_);
  for_each_array([this](int array, const Fd& /*map*/) { clear_slot(array, number_); });
  const std::scoped_lock lock(programs_->mutex_);
  programs_->is_taken_[number_] = false;
}

}  // namespace hover
