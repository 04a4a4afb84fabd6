// The backends' power states, for the controllers' witness. It knows only of the backends on its own machine.
#pragma once

#include <fstream>

#include "lab/fleet/layout.hpp"

namespace hover::lab {

inline void install_witness(const Folder& folder) {
  std::filesystem::create_directories(folder.power());
  const std::filesystem::path power = folder.power().lexically_relative(folder.root);
  std::ofstream(folder.witness()) << "#!/bin/sh\nexec cat \"${0%/*}/" << power.string() << "/$1\"\n";
  permissions(folder.witness(), std::filesystem::perms::owner_all);
}

inline void note_power(const Folder& folder, uint32_t address, bool is_on) {
  std::ofstream(folder.power() / ipv4_text(address)) << (is_on ? "on\n" : "off\n");
}

}  // namespace hover::lab
