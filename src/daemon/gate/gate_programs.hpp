#pragma once

#include <shared_mutex>
#include <span>

#include "bpf/gate/layout.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"

namespace hover {

// The gate's BPF programs, loaded but attached nowhere, and their maps.
class GatePrograms {
 public:
  static constexpr const char* in = "hover_gate_in";
  static constexpr const char* out = "hover_gate_out";
  static constexpr const char* net = "hover_gate_net";
  static constexpr const char* own = "hover_gate_own";
  static constexpr const char* merged = "hover_gate_merged";
  static constexpr const char* living_map = "hover_living_1";

  // It takes over the tables of the first of `earlier` that has any, whatever their size. Those are ids of programs.
  GatePrograms(uint32_t connections, std::span<const uint32_t> earlier);

  [[nodiscard]] GateView view() const {
    return {reinterpret_cast<GateTables*>(tables_.bytes().data()), layout_,
            reinterpret_cast<WaitingRoom*>(room_.bytes().data())};
  }
  [[nodiscard]] GateLocal& local() const { return *reinterpret_cast<GateLocal*>(local_.bytes().data()); }
  [[nodiscard]] const BpfObject& object() const { return object_; }

  // The devices by which phones' packets come in, since a server may bind its sockets to one. Any thread may call it.
  void look_through(std::vector<unsigned> devices);
  [[nodiscard]] SocketQuestion look(const Address& service, const Flow& flow) const;
  [[nodiscard]] std::vector<Notice> take_notices();
  [[nodiscard]] GateCounts counts() const;

 private:
  GateLayout layout_;
  BpfObject object_;
  Mapping tables_;
  Mapping room_;
  Mapping local_;
  int look_;
  mutable std::shared_mutex devices_mutex_;
  std::vector<unsigned> devices_;
  std::vector<Notice> notices_;
  RingReader ring_;
};

}  // namespace hover
