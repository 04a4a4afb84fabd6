#pragma once

#include "os/tun.hpp"
#include "packet/address.hpp"

namespace hover {

// From 6.10 on. Earlier kernels work the number out, and then lose it by mistake.
[[nodiscard]] bool linux_numbers_follow_time_wait();

// Leaves Linux in TIME_WAIT for a connection that never was, at these numbers. The kernel sends one ACK, and the server
// sees nothing. Throws if the kernel refuses.
void make_time_wait(const Service& service, const Flow& flow, uint32_t sent_next, uint32_t received_next,
                    const TunQueue& tun);

}  // namespace hover
