#pragma once

#include "os/tun.hpp"

namespace hover {

// Has the host's BIRD announce the service. Its routes (packaging/bird.conf) lead over a private link to this object,
// and stand only while it answers BFD there. The link goes with the process, so BIRD sees a crash at once.
class Beacon {
 public:
  Beacon();

  // Call it on every tick, from the thread whose health it should show.
  void answer(bool ready) const;

 private:
  TunQueue link_;
};

}  // namespace hover
