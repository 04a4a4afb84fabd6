// The shortcut (packet/shortcut.hpp) over a packet in a buffer. Any thread may call these, with no lock.
#pragma once

#include <optional>
#include <span>

#include "packet/shortcut.hpp"

namespace hover {

// Whether a datagram from the data port has passed, so that the kernel may be handed what follows its label.
[[nodiscard]] bool take_shortcut_in(const LoanTable& loans, Ipv4 source, std::span<uint8_t> datagram);

// If a packet from the kernel has passed, bits that are the same for all packets of its flow.
[[nodiscard]] std::optional<uint32_t> take_shortcut_out(const LoanTable& loans, std::span<uint8_t> bytes);

}  // namespace hover
