#pragma once

#include <optional>

#include "daemon/gate/host/gate_programs.hpp"
#include "fleet/base/time.hpp"
#include "gate/udp/host.hpp"

namespace hover {

// The maps of bpf/gate/udp/table.hpp. Make it while the process still has CAP_SYS_ADMIN, which inherited rows take.
class UdpMaps : public UdpHost {
 public:
  // Call it before the object is loaded.
  static void prepare(BpfObject& object);

  // `connections` sizes the rows, if it comes to make them.
  UdpMaps(const GatePrograms& programs, const BpfObject& loaded, uint32_t connections);

  [[nodiscard]] UdpRows rows() override;
  void make_rows() override;
  [[nodiscard]] bool listens(const Address& service, uint16_t port) override;

  static constexpr const char* state_map = "hover_udp_1";
  static constexpr const char* rows_map = "hover_rows_1";

 private:
  [[nodiscard]] UdpState& state() const { return *reinterpret_cast<UdpState*>(state_.bytes().data()); }

  const GatePrograms& programs_;
  int slot_;
  uint32_t connections_;
  Mapping state_;
  std::optional<Mapping> rows_;
  Instant retry_at_ = Instant::min();
};

}  // namespace hover
