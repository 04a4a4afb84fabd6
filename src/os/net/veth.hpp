#pragma once

#include <cstdint>
#include <string>

namespace hover {

// Makes a veth pair with no addresses, in which TCP segments that are sent into `entrance` leave `exit` merged (GRO).
// It mends one that is there already. Throws Error if the kernel refuses, or another kind of device has either name.
void make_merging_veth_pair(const std::string& entrance, const std::string& exit, uint32_t queues);

// Does nothing if there is no such veth.
void remove_veth_pair(const std::string& end) noexcept;

}  // namespace hover
