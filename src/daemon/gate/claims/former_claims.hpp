#pragma once

#include "daemon/gate/host/gate_programs.hpp"
#include "fleet/base/time.hpp"

namespace hover {

// A second copy of the claims that earlier boots left in the gate's folder. No socket dump could bring those back, and
// their clients are reset only by them. The programs hold the copy, so it outlasts the loss of the process and the
// folder.
class FormerClaims {
 public:
  // Returns `stored`, which is the folder's file, together with any copy that the last process left.
  [[nodiscard]] Bytes restore(GatePrograms& programs, Bytes stored, bool is_first_process, Instant now);
  // Call it once the programs are loaded, and before they replace the last process's.
  void leave_with(const GatePrograms& programs);

 private:
  Bytes copy_;  // When it lapses, and then the file as the first process found it. Empty if there is none.
};

}  // namespace hover
