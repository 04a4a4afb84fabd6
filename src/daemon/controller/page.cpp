#include "daemon/controller/page.hpp"

#include "embedded/page_html.hpp"
#include "embedded/page_plots.hpp"
#include "embedded/page_script.hpp"
#include "embedded/page_style.hpp"

namespace hover {
namespace {

HttpResponse page_file(std::string_view type, std::string_view body) {
  return {.content_type = fmt::format("text/{}; charset=utf-8", type),
          .body = std::string(body),
          .headers = {{"Content-Security-Policy",
                       "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'"}}};
}

}  // namespace

std::optional<HttpResponse> page_response(std::string_view path) {
  if (path == "/") return page_file("html", embedded::page_html());
  if (path == "/status.css") return page_file("css", embedded::page_style());
  if (path == "/status.js") return page_file("javascript", embedded::page_script());
  if (path == "/plots.js") return page_file("javascript", embedded::page_plots());
  return std::nullopt;
}

}  // namespace hover
