#pragma once

#include "fleet/channel/channel.hpp"

namespace hover::lab {

// 0.6.1 speaks untagged to a node that it has never heard, and the lab's routers never answer. Such a datagram has an
// odd session, and a greeting in it begins with the sender's role and whether it is ready.
[[nodiscard]] inline std::optional<Greeting> untagged_greeting(ByteView datagram) {
  Reader reader(datagram);
  Envelope envelope;
  Greeting greeting;
  reader.read(envelope);
  reader.read(greeting.role);
  reader.read(greeting.ready);
  const bool is_one = reader.ok() && envelope.type == Status::type && envelope.session % 2 == 1;
  return is_one ? std::optional(greeting) : std::nullopt;
}

}  // namespace hover::lab
