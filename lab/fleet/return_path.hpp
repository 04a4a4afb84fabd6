#pragma once

#include <span>
#include <string>

#include "lab/fleet/plan.hpp"

namespace hover::lab {

// The fabric's nftables rules for what gates send to routers. A gate may pick any router, but a client is behind one,
// so they readdress each packet to that one. Answers to a flood's fake clients end here.
[[nodiscard]] std::string return_path_rules(const Plan& plan);

// The same for one tunnelled packet that has passed them by. False if it ends here.
[[nodiscard]] bool readdress_reply(std::span<std::uint8_t> packet, const Plan& plan);

}  // namespace hover::lab
