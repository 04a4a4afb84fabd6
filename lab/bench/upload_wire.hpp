// What the upload benchmark tells its wire's program.
#pragma once

#include "packet/bytes.hpp"

namespace hover::lab {

struct UploadWire {
  uint32_t clients_side;
  uint32_t backends_side;
  uint32_t balancer;  // Zero for the direct path.
  uint32_t backend;
};

}  // namespace hover::lab
