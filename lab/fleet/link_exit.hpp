// What the tunnel between machines shares with its BPF program.
#pragma once

#include "bpf/frame.hpp"

namespace hover::lab {

inline constexpr uint32_t link_exit_room = 2048;

// Whether an IPv4 packet of more than outer_size bytes carries a client's packet, or a reply to one.
HOVER_INLINE bool is_client_traffic(const uint8_t* ip) { return is_tunnelled(ip, Ipv4{load32(ip + 16)}); }

}  // namespace hover::lab
