#pragma once

#include "os/http/http.hpp"
#include "packet/address.hpp"

namespace hover {

// Where a server says whether it is ready: http://ADDRESS[:PORT][/PATH], or tcp://ADDRESS:PORT.
struct ReadyTarget {
  bool is_http = false;
  Address address;
  uint16_t port = 0;
  HttpRequest request;

  // Throws Error if the text is anything else, naming the option that gave it.
  [[nodiscard]] static ReadyTarget parse(const std::string& url, std::string_view option = "--ready-check");
  // Likewise, but only for http.
  [[nodiscard]] static ReadyTarget parse_hook(const std::string& url, std::string_view option = "--on-drain");

  // One of the host's addresses is called from itself. If it is a service's, the call could otherwise go to the fleet.
  [[nodiscard]] Address source() const;
  [[nodiscard]] HttpClient client() const;
};

}  // namespace hover
