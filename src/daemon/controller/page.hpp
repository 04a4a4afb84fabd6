#pragma once

#include <optional>
#include <string_view>

#include "os/http/http.hpp"

namespace hover {

// The status page's file at this path, if there is one. The files hold nothing about the fleet, so they need no token:
// the page asks for one and reads the API with it.
[[nodiscard]] std::optional<HttpResponse> page_response(std::string_view path);

}  // namespace hover
