// Turns messages into the bytes between an envelope and its MAC, and back.
#pragma once

#include "fleet/messages/messages.hpp"

namespace hover {

[[nodiscard]] uint8_t type_of(const Message& message);

void append_body(Bytes& out, const Message& message);

// How many bytes of `body`, which is what remains of `message`'s, go in the next datagram. That is all of them unless
// the message is divisible, and then as many whole fields as fit in `room`.
[[nodiscard]] size_t next_share(const Message& message, ByteView body, size_t room);

// Nothing if the type is unknown or the body is malformed. Unknown fields are skipped.
[[nodiscard]] std::optional<Message> read_body(uint8_t type, ByteView body);

}  // namespace hover
