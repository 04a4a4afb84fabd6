#pragma once

#include "balancer/placement/steering.hpp"
#include "bpf/balancer/layout.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"

namespace hover {

// The XDP program, loaded but not yet attached, and the tables that it reads.
class XdpEngine {
 public:
  static constexpr const char* program_name = "hover_balance";

  explicit XdpEngine(const TableLayout& layout, bool virtual_link = false);

  [[nodiscard]] Mapping map_tables() const;
  [[nodiscard]] Mapping map_claims() const;
  [[nodiscard]] Mapping map_pulse() const;
  [[nodiscard]] int program_fd() const;
  [[nodiscard]] XdpCounts counts() const;
  // Replaces the words of its SourceRanges. It takes some milliseconds, and throws Error.
  void set_ranges(std::span<const uint64_t> words) const;

 private:
  BpfObject object_;
  TableLayout layout_;
};

// The program stands aside, and passes every frame up, until this is called and from 5 s after the last call.
// That is longer if the routers would not have given it up by then.
void renew_lease(Tables& tables, Duration routers_detection = {});

}  // namespace hover
