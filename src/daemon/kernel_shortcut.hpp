#pragma once

#include "daemon/node.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"
#include "packet/shortcut.hpp"

namespace hover {

// The gate's BPF programs, loaded but not yet attached, and the loans that they read.
//
// They stay attached when their process ends, and go on passing the connections that were lent to them. The next
// process replaces them, with loans of its own, so two versions never share a layout.
class KernelShortcut {
 public:
  // Throws Error unless replies to phones leave by `options.interface`.
  KernelShortcut(const NodeOptions& options, const std::string& tun);

  [[nodiscard]] Mapping map_loans() const;
  void attach() const;
  [[nodiscard]] ShortcutCounts counts() const;

  // Removes an earlier process's programs from every device.
  static void detach();

 private:
  unsigned interface_;
  unsigned tun_;
  size_t loans_size_;
  BpfObject object_;
};

}  // namespace hover
