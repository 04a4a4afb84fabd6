#include "lab/traffic/conversation.hpp"

#include <fmt/compile.h>

#include <algorithm>
#include <cstring>

#include "fleet/base/text.hpp"
#include "lab/scenario/random.hpp"

namespace hover::lab {
namespace {

constexpr size_t number_bytes = 9;

// The address in "backend:3 10.128.0.4 ", or 0.
uint32_t address_in(std::string_view signature) {
  if (!signature.starts_with("backend:") || !signature.ends_with(' ')) return 0;
  signature.remove_suffix(1);
  return parse_ipv4(signature.substr(signature.find(' ') + 1)).value_or(Ipv4{}).value;
}

}  // namespace

void Echo::hear(std::string_view bytes, std::string_view signature, std::string& answers) {
  while (!bytes.empty()) {
    if (!mid_line_) answers += signature;
    const size_t end = bytes.find('\n');
    mid_line_ = end == std::string_view::npos;
    const size_t length = mid_line_ ? bytes.size() : end + 1;
    answers += bytes.substr(0, length);
    bytes.remove_prefix(length);
  }
}

std::string signature_of(int backend, uint32_t address) {
  return fmt::format("{} {} ", name_of(Node{NodeKind::backend, backend}), ipv4_text(address));
}

void Conversation::say(Micros due, std::string& out) {
  due_[said_ % max_unanswered] = due;
  compose(said_++, out);
}

// A message that is asked to be shorter than its number is just the number.
void Conversation::compose(uint32_t number, std::string& out) const {
  Random random(key_, number);
  const size_t drawn = message_bytes_.low + random.below(message_bytes_.high - message_bytes_.low + 1);
  const size_t end = out.size() + std::max(drawn, number_bytes);
  fmt::format_to(std::back_inserter(out), FMT_COMPILE("{:08x} "), number);
  size_t filled = out.size();
  out.resize(end + sizeof(uint64_t));
  for (; filled < end; filled += sizeof(uint64_t)) {
    const uint64_t letters = (random.next() & 0x0f0f0f0f0f0f0f0f) + 0x6161616161616161;
    std::memcpy(&out[filled], &letters, sizeof letters);
  }
  out.resize(end);
  out.back() = '\n';
}

std::optional<Ending> Conversation::finish_line(std::string_view rest) {
  if (partial_line_.empty()) return check_answer(rest);
  const std::string line = std::move(partial_line_.append(rest));
  partial_line_.clear();
  return check_answer(line);
}

std::optional<Ending> Conversation::check_answer(std::string_view line) {
  if (unanswered() == 0) return Ending::wrong_bytes;
  std::string message;
  compose(heard_++, message);
  const uint32_t backend = line.ends_with(message) ? address_in(line.substr(0, line.size() - message.size())) : 0;
  if (backend == 0) return Ending::wrong_bytes;
  if (backend_ == 0) backend_ = backend;
  if (backend != backend_) return Ending::other_server;
  return std::nullopt;
}

}  // namespace hover::lab
