// One member of etcd, through its JSON gateway and mutual TLS. The gateway writes bytes as base64 and 64-bit numbers as
// strings, and leaves out whatever is false, zero or empty.
#pragma once

#include <boost/json/object.hpp>

#include "fleet/base/codec.hpp"
#include "os/http/http.hpp"

namespace hover {

inline constexpr uint16_t etcd_client_port = 2379;
inline constexpr uint16_t etcd_peer_port = 2380;

[[nodiscard]] std::string etcd_url(Ipv4 address, uint16_t port);

// A blocking client, for one thread.
class EtcdGateway {
 public:
  // A call made just after the leader dies hangs for six seconds, although a new one is elected in under one.
  static constexpr Duration usual_timeout = 500ms;

  EtcdGateway(Ipv4 address, const TlsFiles& tls);

  // Throws HttpFailure if the call fails, is refused or takes too long.
  boost::json::object post(const std::string& method, const boost::json::object& body, Duration timeout);

  // Once an election has had its time, a call that keeps failing may just be large or slow, so it is given longer.
  [[nodiscard]] static Duration timeout_for(size_t bytes, size_t failures);

 private:
  HttpClient http_;
};

namespace etcd_json {

[[nodiscard]] std::string key(std::string_view name);
[[nodiscard]] boost::json::object operation(std::string_view kind, boost::json::object request);
[[nodiscard]] boost::json::object put(const std::string& key, ByteView value);
[[nodiscard]] const boost::json::array& list_in(const boost::json::value& object, std::string_view name);
[[nodiscard]] uint64_t number_in(const boost::json::value& object, std::string_view name);
[[nodiscard]] Bytes bytes_in(const boost::json::value& object, std::string_view name);

}  // namespace etcd_json
}  // namespace hover
