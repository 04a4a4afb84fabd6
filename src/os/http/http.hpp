#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "fleet/base/error.hpp"
#include "fleet/base/time.hpp"

// HTTP/1.1, plain or over TLS. Only the two files that implement this header include Beast, which is slow to compile.
namespace hover {

struct HttpRequest {
  std::string method = "GET";
  std::string path;                          // Without the query.
  std::map<std::string, std::string> query;  // Not percent-encoded: the wrapper does that.
  std::string token;                         // Of "Authorization: Bearer".
  std::string body;
  // When the client gives up, on the clock of the side that holds this. The server's is never later than the client's.
  Instant expires = Instant::max();
  // The earliest that the client can have sent it. A request that the network held up looks like one that came after a
  // rest, so this is the connection's start or its last response.
  Instant sent_after;
  std::string target;      // A client sends this, if there is one, as it is and in place of the path and the query.
  bool wants_body = true;  // Otherwise a client returns as soon as it has the status.
  std::function<bool()> is_wanted;  // If it is set, a client asks it once it has connected, and may then send nothing.
  // If it is set, a client calls it once the answer has begun, and then waits for as long as a server would send.
  std::function<void()> on_answer;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::map<std::string, std::string> headers;  // Further headers to send. The client leaves this empty.
};

// The body is {"error": message}.
[[nodiscard]] HttpResponse error_response(unsigned status, std::string_view message);

// PEM files. A server needs the certificate and key. A client needs the authority, and shows a certificate if given
// one.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// Listens from construction to destruction, on threads of its own. The number of connections, the size of a request and
// the time that a client may take are all bounded. A client, which is a token at an address, gets only a share of the
// connections, of the large bodies being read and of the GETs being answered; the rest of its requests wait.
class HttpServer {
 public:
  // Call once, from any thread, at any time.
  using Respond = std::function<void(HttpResponse)>;
  // Runs on one of the server's threads. An exception becomes a 500.
  using Handler = std::function<void(HttpRequest, Respond)>;

  struct Options {
    std::string address;
    uint16_t port = 0;  // 0 takes any free port.
    std::optional<TlsFiles> tls;
    size_t max_body_bytes = 0;
    std::map<std::string, size_t> larger_bodies;  // The paths that have a limit of their own.
    unsigned threads = 1;
    size_t max_connections = 512;
    // Sees each request before its body is read, and refuses it by returning a response.
    // Without it no token is checked, so a client is only an address.
    std::function<std::optional<HttpResponse>(const HttpRequest&)> screen;
    // Picks, among the GETs that have passed the screen, those that no other kind of client may hold up.
    std::function<bool(const HttpRequest&)> is_urgent;
  };

  // A request that took longer than this to arrive never reaches the handler, even if the delay was this process's.
  static constexpr Duration patience = 30s;

  HttpServer(Options options, Handler handler);
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  [[nodiscard]] uint16_t port() const;
  // Reads the TLS files again, for connections to come. Throws, and keeps the old ones, if they are bad.
  void reload_tls();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

// No response came, so the server may or may not have acted.
class HttpFailure : public Error {
 public:
  using Error::Error;
};

// A blocking client of one server, for one thread. It connects when needed and keeps the connection. A request that
// finds the kept connection closed is sent once more, so it must be safe to repeat.
class HttpClient {
 public:
  // `host` is an IP address or a name, and the server's certificate must match it.
  HttpClient(std::string host, uint16_t port, const std::optional<TlsFiles>& tls = std::nullopt);
  ~HttpClient();
  HttpClient(HttpClient&& other) noexcept;
  HttpClient& operator=(HttpClient&& other) noexcept;

  // Makes its connections from this address of the host's. `host` must then be an address too.
  void call_from(std::string source);

  // Returns a response of any status. Throws HttpFailure if none has come within `timeout`.
  HttpResponse send(const HttpRequest& request, Duration timeout);

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace hover
