#include "daemon/ready_target.hpp"

#include <boost/url/parse.hpp>

#include "fleet/base/text.hpp"
#include "os/fd.hpp"
#include "os/net/host_facts.hpp"

namespace hover {

ReadyTarget ReadyTarget::parse(const std::string& url, std::string_view option) {
  const auto parsed = boost::urls::parse_uri(url);
  const bool is_http = parsed && parsed->scheme() == "http";
  // No fragment is ever sent, and Boost 1.81 reads past the end of an empty query that one follows.
  // It also takes whatever follows an IPv6 address, such as a port with no colon, for a path.
  if (!parsed || (!is_http && parsed->scheme() != "tcp") || parsed->has_userinfo() || parsed->has_fragment() ||
      !(parsed->encoded_path().empty() || parsed->encoded_path().starts_with('/'))) {
    throw Error("{}: \"{:.80}\" is not a URL such as http://127.0.0.1:8080/ready or tcp://127.0.0.1:9000", option, url);
  }
  const std::string host = parsed->host_address();
  const auto address = parse_address(host == "localhost" ? "127.0.0.1" : host);
  if (!address)
    throw Error("{}: \"{:.80}\" is not an IP address; a name would make health depend on DNS", option, host);
  const uint16_t port = parsed->has_port() || !is_http ? parsed->port_number() : 80;
  if (port == 0) throw Error("{}: {:.80} needs a port from 1 to 65535", option, url);

  const std::string root = parsed->encoded_path().empty() ? "/" : "";
  return {is_http, *address, port, {.target = root + std::string(parsed->encoded_target())}};
}

ReadyTarget ReadyTarget::parse_hook(const std::string& url, std::string_view option) {
  if (!url.starts_with("http://"))
    throw Error("{}: \"{:.80}\" is not a URL such as http://127.0.0.1:8080/drain", option, url);
  return parse(url, option);
}

Address ReadyTarget::source() const {
  return route_to_address(address, address).value_or(RouteFacts{}).local ? address : Address{};
}

HttpClient ReadyTarget::client() const {
  HttpClient client(to_string(address), port);
  if (const Address from = source()) client.call_from(to_string(from));
  return client;
}

}  // namespace hover
