#include "fleet/base/service_port.hpp"

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "fleet/base/error.hpp"

namespace hover {

const char* to_string(Protocol protocol) {
  constexpr std::array names = {"tcp", "udp", "quic"};
  return names.at(static_cast<size_t>(protocol));
}

std::string to_string(ServicePort port) {
  return port.is_tcp() ? std::to_string(port.number) : fmt::format("{}/{}", port.number, to_string(port.protocol));
}

ServicePort parse_service_port(std::string_view text) {
  const size_t slash = text.find('/');
  const std::string digits = boost::trim_copy(std::string(text.substr(0, slash)));
  uint16_t number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error != std::errc{} || end != digits.data() + digits.size() || number == 0)
    throw Error("must be a whole number from 1 to 65535, with its protocol unless that is TCP, as in 443/quic");
  if (slash == std::string_view::npos) return number;
  const std::string name = boost::trim_copy(std::string(text.substr(slash + 1)));
  for (const Protocol protocol : {Protocol::tcp, Protocol::udp, Protocol::quic}) {
    if (boost::iequals(name, to_string(protocol))) return {number, protocol};
  }
  throw Error("the protocol of port {} must be tcp, udp or quic", number);
}

}  // namespace hover
