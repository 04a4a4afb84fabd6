#pragma once

#include <optional>

#include "os/net/tun.hpp"
#include "packet/address.hpp"

namespace hover {

// Has the host's BIRD announce the service. Its routes (packaging/bird.conf) lead over a private link to this object,
// and stand only while it answers BFD there. The link goes with the process, so BIRD sees a crash at once.
class Beacon {
 public:
  static constexpr Ipv4 birds_end = {0xa9fe3c50};  // 169.254.60.80

  Beacon();

  // Takes BIRD's hellos, and says whether the balancer is `ready`, or nothing. See bfd::answer().
  void answer(std::optional<bool> ready, uint32_t least_patience_us) const;

  // Sets the link up again if it has been removed or changed. Throws Error.
  void mend() const;

  [[nodiscard]] int fd() const { return link_.fd(); }

 private:
  TunQueue link_;
};

}  // namespace hover
