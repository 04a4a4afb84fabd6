// What a controller knows of the fleet that no node may be able to tell it again after a restart. It keeps this on its
// own disk. Without it a drain or a removal ends late, and a lost port or a balancer that is cut off goes unnoticed.
#pragma once

#include "fleet/messages/messages.hpp"

namespace hover {

struct SavedObservations {
  struct Gate {
    Ipv4 address;
    DrainAge drain;
    std::vector<Door> served;
  };

  // For a gate that loses its disk.
  struct Seal {
    Ipv4 gate;
    Sealing sealing;
  };

  // How long a service's removal has been in its present stage.
  struct Removal {
    std::string service;
    ServiceStage stage = ServiceStage::open;
    DrainAge age;
  };

  std::vector<Gate> gates;
  std::vector<Ipv4> balancers;  // Those that have run.
  std::vector<Seal> seals;
  std::vector<Removal> removals;
};

}  // namespace hover
