// `hover-lab bench` has no sandbox to end its processes when it is killed.
#pragma once

#include <utility>

#include "lab/fleet/child.hpp"

namespace hover::lab {

// As start_logged(), but the kernel kills the process when the calling thread ends.
inline Child start_dependant(Command command, const std::filesystem::path& log) {
  command.arguments.insert(command.arguments.begin(), {"setpriv", "--pdeathsig=KILL"});
  return start_logged(std::move(command), log);
}

}  // namespace hover::lab
