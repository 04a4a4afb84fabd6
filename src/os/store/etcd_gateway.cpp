#include "os/store/etcd_gateway.hpp"

#include <boost/json.hpp>

#include "fleet/base/text.hpp"
#include "os/http/base64.hpp"

namespace hover {

namespace json = boost::json;

std::string etcd_url(Ipv4 address, uint16_t port) { return fmt::format("https://{}:{}", address, port); }

EtcdGateway::EtcdGateway(Ipv4 address, const TlsFiles& tls) : http_(to_string(address), etcd_client_port, tls) {}

json::object EtcdGateway::post(const std::string& method, const json::object& body, Duration timeout) {
  const HttpResponse response =
      http_.send({.method = "POST", .path = "/v3/" + method, .body = json::serialize(body)}, timeout);
  json::error_code error;
  json::value answer = json::parse(response.body, error);
  if (!answer.is_object()) throw HttpFailure("etcd {}: status {}, and no JSON", method, response.status);
  if (response.status != 200) throw HttpFailure("etcd {}: {}", method, json::serialize(answer.as_object()["message"]));
  return std::move(answer.as_object());
}

Duration EtcdGateway::timeout_for(size_t bytes, size_t failures) {
  return usual_timeout * static_cast<int>(1 + std::min<size_t>(failures / 3, 3) + (bytes >> 20));
}

namespace etcd_json {

std::string key(std::string_view name) { return to_base64(Bytes(name.begin(), name.end())); }

json::object operation(std::string_view kind, json::object request) { return {{kind, std::move(request)}}; }

json::object put(const std::string& key, ByteView value) {
  return operation("request_put", {{"key", key}, {"value", to_base64(value)}});
}

const json::array& list_in(const json::value& object, std::string_view name) {
  static const json::array none;
  const json::value* list = object.as_object().if_contains(name);
  return list != nullptr ? list->as_array() : none;
}

uint64_t number_in(const json::value& object, std::string_view name) {
  const json::value* number = object.as_object().if_contains(name);
  return number != nullptr ? std::stoull(std::string(number->as_string())) : 0;
}

Bytes bytes_in(const json::value& object, std::string_view name) {
  const json::value* text = object.as_object().if_contains(name);
  return text != nullptr ? from_base64(text->as_string()).value_or(Bytes{}) : Bytes{};
}

}  // namespace etcd_json
}  // namespace hover
