// Finds out whether another node is of 0.5.0, and hides the difference from the rest of this one.
//
// 0.5.0's sessions and offers are always odd, and it takes any number for another node's. That leaves two bits in an
// envelope that it relays and accepts:
// - An even offer says that the sender reads tagged messages.
// - An even session says that this datagram's message is tagged. A node has both forms of its session. To 0.5.0 the
//   even one is a stranger's, so it can never take a tagged message for one of its own.
#pragma once

#include "fleet/upgrade/old_messages.hpp"

namespace hover::upgrade {

[[nodiscard]] constexpr bool is_old(uint64_t session_or_offer) { return (session_or_offer & 1) != 0; }
[[nodiscard]] constexpr uint64_t old_form(uint64_t session) { return session | 1; }
[[nodiscard]] constexpr uint64_t tagged_form(uint64_t session) { return session & ~uint64_t{1}; }

// One for each link.
class Dialect {
 public:
  // The node's session has proved itself, or has yet to. An unproven datagram may be a replay, and overrules nothing.
  void meet(uint64_t offer);
  void hear_stranger(uint64_t offer);

  // What to send in place of `message`, or nothing if it goes as it is. A node that has never been heard gets 0.5.0's
  // form, which draws a Hello from both releases.
  [[nodiscard]] std::optional<std::vector<OldMessage>> translate(const Message& message) const;

  // A node that has gone back to 0.5.0 drops tagged messages in silence, but a knock with no pass draws its Hello.
  // Call this for each tagged message. It returns whether to send such a knock too.
  [[nodiscard]] bool must_knock_after(const Message& message, bool is_relayed);

  // Call this for each accepted message. It moves 0.5.0's checkups into its answers, and returns false if the message
  // has thereby served its purpose.
  [[nodiscard]] bool complete(uint8_t type, uint64_t session, Message& message);

 private:
  enum class Release : uint8_t { unknown, old, current };

  Release release_ = Release::unknown;
  uint8_t answers_without_checkup_ = 0;
  uint32_t unanswered_ = 0;  // Polls and statuses since the node was last heard.
  std::optional<Checkup> checkup_;
};

}  // namespace hover::upgrade
