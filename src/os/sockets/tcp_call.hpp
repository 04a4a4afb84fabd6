#pragma once

#include "fleet/base/time.hpp"
#include "packet/address.hpp"

namespace hover {

// Opens a TCP connection and closes it. Returns 0 if it opened within `timeout`, or else the error's number.
[[nodiscard]] int call_and_hang_up(const Address& address, uint16_t port, Duration timeout, const Address& from = {});

}  // namespace hover
