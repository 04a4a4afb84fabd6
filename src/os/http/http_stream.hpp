#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp needs it first.

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "os/http/http.hpp"
#include "os/http/http_meter.hpp"
#include "os/wait.hpp"

// What the HTTP server and client share. Nothing else includes this.
namespace hover::http_detail {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using Tcp = asio::ip::tcp;
using TlsStream = beast::ssl_stream<beast::tcp_stream&>;

inline constexpr std::string_view bearer = "Bearer ";
// For how many milliseconds the client will still wait, as it writes the request.
inline constexpr std::string_view patience_header = "Hover-Patience-Ms";

inline std::shared_ptr<asio::ssl::context> load_tls(const TlsFiles& files) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  boost::system::error_code error;
  const auto check = [&](const std::filesystem::path& path, std::string_view what) {
    if (error) throw Error("cannot load {}: it must be a readable {} in PEM form", path.string(), what);
  };
  if (!files.authority.empty()) {
    context->load_verify_file(files.authority, error);
    check(files.authority, "CA certificate");
  }
  if (!files.certificate.empty()) {
    context->use_certificate_chain_file(files.certificate, error);
    check(files.certificate, "certificate");
    context->use_private_key_file(files.key, asio::ssl::context::pem, error);
    check(files.key, "private key of that certificate");
  }
  return context;
}

}  // namespace hover::http_detail
