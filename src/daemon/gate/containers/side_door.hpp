// An endpoint's side door: a veth of the gate's own, from the node into the endpoint's namespace. Only the gate's
// programs use it, so the container's own network may be anything, or nothing (journal/endpoints/side-doors.md).
#pragma once

#include "bpf/gate/containers/doors.hpp"
#include "os/net/netns.hpp"

namespace hover {

inline constexpr const char* door_device = "hover-door";  // The end in the namespace.

// The node's end.
[[nodiscard]] std::string door_device_of(Ipv4 alias);

// Call these two within `inside`. They throw Error if the kernel refuses.
//
// Sets up whatever the door lacks, and puts `filter` on the node's end. It leaves alone the endpoint's door into
// another namespace, which may have connections, and throws.
SideDoor open_side_door(Ipv4 alias, const Netns& inside, const Netns& node, uint32_t mtu, int filter);
// Removes the door, and all else that a gate has put into the namespace.
void clear_namespace();

}  // namespace hover
