#pragma once

#include <future>
#include <mutex>

#include "bpf/gate/layout.hpp"
#include "os/bpf_slots.hpp"

namespace hover {

// One loaded copy of the gate's programs, for all the endpoints whose tables have one size. The maps that go with
// sockets or flows are the host's own. Any thread may use it.
class EndpointPrograms {
 public:
  EndpointPrograms(GateLayout layout, const BpfObject& hosts);

  [[nodiscard]] GateLayout layout() const { return layout_; }
  [[nodiscard]] const BpfObject& object() const { return object_; }
  // While the descriptor is open, TCP tells the programs how each socket of a namespace with a slot closes.
  [[nodiscard]] Fd hear_closings() const;

 private:
  friend class Slot;

  GateLayout layout_;
  std::map<std::string, MapShape> shapes_;  // Of the maps that each slot has.
  BpfObject object_;
  std::mutex mutex_;
  std::vector<bool> is_taken_;
};

// The maps of the calling thread's namespace. They stay in the programs' arrays when this goes, until vacate().
class Slot {
 public:
  using Maps = std::map<std::string, Fd>;

  // Those that one of the `earlier` programs has for this namespace, and that a next process takes over.
  [[nodiscard]] static Maps find_maps(std::span<const uint32_t> earlier);
  // Nothing if they have no tables.
  [[nodiscard]] static std::optional<GateLayout> layout_of(const Maps& maps);

  Slot(std::shared_ptr<EndpointPrograms> programs, Maps inherited);
  Slot(const Slot&) = delete;

  [[nodiscard]] const EndpointPrograms& programs() const { return *programs_; }
  [[nodiscard]] bool is_inherited() const { return is_inherited_; }
  [[nodiscard]] int map_fd(const char* name) const;

  void vacate();

 private:
  void for_each_array(auto change) const;

  std::shared_ptr<EndpointPrograms> programs_;
  Maps maps_;
  bool is_inherited_;
  uint64_t namespace_;
  uint32_t number_ = 0;
};

}  // namespace hover
