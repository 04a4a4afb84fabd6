// The decoder of control messages takes any bytes, and what it reads survives being written again.
#include "fuzz/rig.hpp"

namespace hover::fuzz {
namespace {

void read_tagged(uint8_t type, ByteView bytes) {
  const std::optional<Message> message = read_body(type, bytes);
  if (!message) return;
  const std::optional<Message> again = read_body(type, body_of(*message));
  require(again && body_of(*again) == body_of(*message));
}

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  FuzzedDataProvider input(data, size);
  const Message sample = fuzz::any_message(input);
  const Bytes body = fuzz::body_of(sample);
  const std::optional<Message> read = read_body(type_of(sample), body);
  fuzz::require(read && fuzz::body_of(*read) == body);

  const auto type_change = input.ConsumeBool() ? input.ConsumeIntegral<uint8_t>() : 0;
  fuzz::read_tagged(type_of(sample) ^ type_change, fuzz::edited(body, input));
  return 0;
}
