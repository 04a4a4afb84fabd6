#pragma once

#include <cstdint>
#include <string>

namespace hover {

// What keeps a balancer's host from carrying all of the service's packets.
struct HostFault {
  enum class Extent : uint8_t {
    none,
    some_doors,  // Some packets are lost, but some port is whole in some family.
    every_door,  // Some are lost in each.
    total,
  };

  Extent extent = Extent::none;
  std::string text;

  friend bool operator==(const HostFault&, const HostFault&) = default;
};

}  // namespace hover
