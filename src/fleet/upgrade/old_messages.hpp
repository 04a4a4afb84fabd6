// Translates between today's messages and the 34 of 0.5.0, whose fields are known only by their order.
#pragma once

#include "fleet/messages/messages.hpp"

namespace hover::upgrade {

// 0.5.0 sends a checkup as a message of its own, just before the answer to a poll.
inline constexpr uint8_t old_checkup_type = 16;

struct OldMessage {
  uint8_t type = 0;
  Bytes body;

  friend bool operator==(const OldMessage&, const OldMessage&) = default;
};

// One for each part that 0.5.0 knows. Parts and fields that were added later are left out.
[[nodiscard]] std::vector<OldMessage> write_old(const Message& message);

// Nothing if it is malformed. A checkup becomes a PollAnswer that has only a serial and that checkup.
[[nodiscard]] std::optional<Message> read_old(uint8_t type, ByteView body);

}  // namespace hover::upgrade
