#pragma once

// The chat protocol. A message is one line. Its answer is the backend's name and address, and then the same line:
//
//     0000002a kfjwpqzu...
//     backend:3 10.128.0.4 0000002a kfjwpqzu...

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "lab/check/records.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// The server's side of one connection.
class Echo {
 public:
  // Appends to `answers` what these bytes earn. `signature` comes from signature_of().
  void hear(std::string_view bytes, std::string_view signature, std::string& answers);

 private:
  bool mid_line_ = false;
};

[[nodiscard]] std::string signature_of(int backend, uint32_t address);

// The client's side of one connection: it numbers messages and checks each byte of their answers. A message follows
// from the key and its number, so none is stored.
class Conversation {
 public:
  static constexpr uint32_t max_unanswered = 4;

  Conversation() = default;
  Conversation(uint64_t key, Between<int> message_bytes) : key_(key), message_bytes_(message_bytes) {}

  // Appends the next message to `out`. It needs unanswered() < max_unanswered.
  void say(Micros due, std::string& out);

  // Calls `answered` with the due time of each message that these bytes answer. Returns the fault, if they hold one.
  template <typename Answered>
  [[nodiscard]] std::optional<Ending> hear(std::string_view bytes, Answered answered) {
    for (size_t end = bytes.find('\n'); end != std::string_view::npos; end = bytes.find('\n')) {
      const Micros due = oldest_due();
      if (const auto fault = finish_line(bytes.substr(0, end + 1))) return fault;
      answered(due);
      bytes.remove_prefix(end + 1);
    }
    if (!bytes.empty() && unanswered() == 0) return Ending::wrong_bytes;
    partial_line_ += bytes;
    return std::nullopt;
  }

  [[nodiscard]] uint32_t unanswered() const { return said_ - heard_; }
  [[nodiscard]] Micros oldest_due() const { return due_[heard_ % max_unanswered]; }
  // The address in the first answer, or 0.
  [[nodiscard]] uint32_t backend() const { return backend_; }

 private:
  void compose(uint32_t number, std::string& out) const;
  [[nodiscard]] std::optional<Ending> finish_line(std::string_view rest);
  [[nodiscard]] std::optional<Ending> check_answer(std::string_view line);

  uint64_t key_ = 0;
  Between<int> message_bytes_;
  uint32_t said_ = 0;
  uint32_t heard_ = 0;
  uint32_t backend_ = 0;
  std::array<Micros, max_unanswered> due_{};
  std::string partial_line_;
};

}  // namespace hover::lab
