#include "fleet/base/prefix.hpp"

#include <charconv>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"

namespace hover {

Prefix Prefix::of(const Address& address) {
  const uint64_t tail = __builtin_bswap64(address.tail);
  return address.is_ipv4() ? Prefix{false, 32, tail << 32} : Prefix{true, 128, __builtin_bswap64(address.head), tail};
}

Prefix Prefix::cut_to(uint8_t bits) const {
  const Prefix shape{is_ipv6, bits};
  return {is_ipv6, bits, high & ~shape.free_high(), low & ~shape.free_low()};
}

bool is_link_local(const Address& address) {
  const uint16_t first = load16(address.data());
  return address.is_ipv4() ? first == 0xa9fe : first >> 6 == 0xfe80 >> 6;
}

Prefix parse_prefix(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<Address> address = parse_address(text.substr(0, slash));
  if (!address)
    throw Error("\"{:.64}\" is not an address or a prefix; write it like 203.0.113.0/24 or 2001:db8::/32", text);
  const Prefix whole = Prefix::of(*address);
  if (slash == std::string_view::npos) return whole;

  // A server that listens on both families logs an IPv4 client as ::ffff:203.0.113.9.
  const unsigned least = !whole.is_ipv6 && text.find(':') < slash ? 96 : 0;
  unsigned length = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (error != std::errc{} || end != text.end() || length < least || length > least + whole.length)
    throw Error("\"{:.64}\" must end in a length from {} to {}", text, least, least + whole.length);
  const Prefix prefix = whole.cut_to(length - least);
  if (prefix.high != whole.high || prefix.low != whole.low) {
    throw Error("\"{:.64}\" has bits set after its length; write {} for the network, or {} for the one address", text,
                to_string(prefix), *address);
  }
  return prefix;
}

std::string to_string(const Prefix& prefix) {
  const Address first = prefix.is_ipv6 ? Address{__builtin_bswap64(prefix.high), __builtin_bswap64(prefix.low)}
                                       : Address::of({static_cast<uint32_t>(prefix.high >> 32)});
  return fmt::format("{}/{}", first, prefix.length);
}

}  // namespace hover
