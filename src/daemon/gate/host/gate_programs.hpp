#pragma once

#include <future>
#include <shared_mutex>
#include <span>

#include "bpf/gate/layout.hpp"
#include "gate/notes.hpp"
#include "gate/udp/host.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"
#include "packet/gate/paths/reply_ways.hpp"
#include "packet/tap.hpp"

namespace hover {

class Slot;

// The gate's BPF programs, loaded but attached nowhere, and their maps.
//
// The verifier takes most of a start. So while an earlier gate's programs are carrying the packets, only the one behind
// look() is loaded at once, and the rest on another thread (journal/dense-gates.md).
class GatePrograms {
 public:
  static constexpr const char* in = "hover_gate_in";
  static constexpr const char* out = "hover_gate_out";
  static constexpr const char* net = "hover_gate_net";
  static constexpr const char* own = "hover_gate_own";
  static constexpr const char* merged = "hover_gate_merged";
  static constexpr const char* raw = "hover_gate_raw";
  static constexpr const char* door = "hover_gate_door";
  static constexpr const char* tables_map = "hover_tables_2";
  static constexpr const char* doors_map = "hover_doors_1";
  static constexpr const char* living_map = "hover_living_1";

  // It takes over the tables of the first of `earlier` that has any, whatever their size. Those are ids of programs.
  GatePrograms(uint32_t connections, std::span<const uint32_t> earlier);
  // An endpoint's, which are loaded already. The slot must outlive this.
  explicit GatePrograms(const Slot& slot);

  // Of every map, by name.
  [[nodiscard]] static std::map<std::string, MapShape> shapes_for(GateLayout layout);
  static void set_layout(BpfObject& object, const GateLayout& layout);

  [[nodiscard]] int map_fd(const char* map) const;
  [[nodiscard]] GateView view() const {
    return {reinterpret_cast<GateTables*>(tables_.bytes().data()), layout_,
            reinterpret_cast<RetryQueue*>(room_.bytes().data()),
            reinterpret_cast<ServiceTable*>(services_.bytes().data()),
            reinterpret_cast<Overflow*>(overflow_.bytes().data())};
  }
  [[nodiscard]] GateLocal& local() const { return *reinterpret_cast<GateLocal*>(local_.bytes().data()); }
  [[nodiscard]] ReplyWays& reply_ways() const { return *reinterpret_cast<ReplyWays*>(ways_.bytes().data()); }
  [[nodiscard]] Tap& tap() const { return *reinterpret_cast<Tap*>(tap_.bytes().data()); }
  [[nodiscard]] GateNotes& notes() const { return *reinterpret_cast<GateNotes*>(notes_.bytes().data()); }
  [[nodiscard]] UdpHost* udp() const { return udp_.get(); }  // An endpoint has none.
  [[nodiscard]] int living_fd() const { return map_fd(living_map); }
  [[nodiscard]] bool is_loading() const;
  // See is_abandoned(). Call it once an earlier release's filters are replaced, since they may undo it.
  void tend() const { view().tables->is_tended.set(1); }
  // Waits for as long as is_loading(), and throws Error if the kernel has refused a program.
  [[nodiscard]] const BpfObject& object() const;

  // The devices by which clients' packets come in, since a server may bind its sockets to one. Any thread may call it.
  void look_through(std::vector<unsigned> devices);
  [[nodiscard]] SocketQuestion look(const SocketQuestion& asked) const;
  [[nodiscard]] SocketQuestion look(const Address& service, const Flow& flow) const {
    return look({.service = service, .flow = flow});
  }
  // Answers each as look() would.
  void look_at_all(std::span<SocketQuestion> questions) const;
  // While the descriptor is open, TCP tells the programs how each socket of this thread's namespace closes.
  [[nodiscard]] Fd hear_closings() const;
  [[nodiscard]] std::vector<Notice> take_notices();
  [[nodiscard]] GateCounts counts() const;

  // The programs hold these bytes for the next process, and never read them. Leave them once at most.
  void leave_keepsake(ByteView bytes) const;
  [[nodiscard]] Bytes take_keepsake() { return std::exchange(keepsake_, {}); }
  // They hold notes() likewise. Call it before they are attached.
  void leave_notes() const;

 private:
  GatePrograms(const Slot* slot, GateLayout layout, std::span<const uint32_t> earlier);

  const Slot* slot_;  // Null for the host's.
  GateLayout layout_;
  std::optional<BpfObject> first_;
  std::shared_future<BpfObject> rest_;
  Mapping tables_;
  Mapping room_;
  Mapping services_;
  Mapping overflow_;
  Mapping ways_;
  Mapping local_;
  Mapping tap_;
  Fd notes_map_;
  Mapping notes_;
  int look_;
  mutable std::shared_mutex devices_mutex_;
  std::vector<unsigned> devices_;
  std::vector<Notice> notices_;
  RingReader ring_;
  Bytes keepsake_;
  std::unique_ptr<UdpHost> udp_;
};

}  // namespace hover
