#pragma once

#include "balancer/steering.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"
#include "packet/drop.hpp"

namespace hover {

// The XDP program, loaded but not yet attached, and the tables that it reads.
//
// A program stays attached when its process ends, and goes on forwarding by the tables that it has. The next process
// fills tables of its own and takes over once it has caught up, so a restart or an upgrade leaves no gap, and two
// versions never share a layout. A program that nobody takes over stands aside when its lease ends.
class XdpEngine {
 public:
  explicit XdpEngine(const TableLayout& layout);

  [[nodiscard]] Mapping map_tables() const;
  [[nodiscard]] int program_fd() const;
  [[nodiscard]] PacketCounts counts() const;

 private:
  BpfObject object_;
  size_t tables_size_;
};

// Must be called before the first packet, and then at least once a minute.
void renew_lease(Tables& tables);

}  // namespace hover
