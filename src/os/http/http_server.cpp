#include "os/http/http_stream.hpp"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/strand.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/url/parse.hpp>
#include <charconv>
#include <mutex>
#include <thread>

#include "os/http/http_shares.hpp"

namespace hover {

using namespace http_detail;

namespace {

constexpr size_t small_body_bytes = size_t{64} << 10;
constexpr Duration place_retry = 20ms;
constexpr Duration linger = 1s;
constexpr Duration accept_retry = 50ms;

using Parser = http::request_parser<http::string_body>;

struct Connection {
  beast::tcp_stream plain;
  std::string address;
  uint64_t guest = 0;
  // The client writes its next request after this, since it waits for TLS's handshake or for the last response.
  // It is by now(), as a request's expiry is. Beast's timers go by a clock that stops while the host is suspended.
  Instant spoken_at = now();
};

// One request, from its first byte until its response has been sent.
struct Exchange {
  Places::Place place;
  Parser parser;
  HttpRequest request;
};

// Null if the time runs out, or the connection is evicted.
asio::awaitable<Places::Place> wait_for(Places& places, const std::string& client, Connection& connection,
                                        Instant deadline) {
  asio::steady_timer pause(connection.plain.get_executor());
  while (connection.plain.socket().is_open() && Instant::clock::now() < deadline) {
    if (Places::Place place = places.try_take(client)) co_return place;
    pause.expires_after(place_retry);
    co_await pause.async_wait(use_awaitable);
  }
  co_return nullptr;
}

std::optional<HttpRequest> read_head(const http::request<http::string_body>& message) {
  // Browsers and curl send an IPv6 address's brackets as they are, though RFC 3986 has no place for them in a query.
  std::string target = message.target();
  boost::replace_all(target, "[", "%5B");
  boost::replace_all(target, "]", "%5D");
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return std::nullopt;
  HttpRequest request{.method = message.method_string(), .path = url->path()};
  for (const auto& parameter : url->params()) request.query[parameter.key] = parameter.value;
  const std::string_view authorization = message[http::field::authorization];
  if (beast::iequals(authorization.substr(0, bearer.size()), bearer)) {
    request.token = authorization.substr(bearer.size());
  }
  return request;
}

Instant last_received_at(Tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return now() - info.tcpi_last_data_recv * 1ms;
}

// None if the header is not a number.
std::optional<Instant> expiry_of(const http::request<http::string_body>& message, Instant spoken_at) {
  const std::string_view text = message[patience_header];
  if (text.empty()) return Instant::max();
  uint32_t milliseconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), milliseconds);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return spoken_at + milliseconds * 1ms;
}

template <typename Stream>
asio::awaitable<void> write_response(Stream& stream, HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.set(http::field::content_type, response.content_type);
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.body() = std::move(response.body);
  message.keep_alive(keep_alive);
  message.prepare_payload();
  beast::get_lowest_layer(stream).expires_after(HttpServer::patience);
  co_await http::async_write(stream, message, use_awaitable);
}

// Closing with a body unread would reset the connection, and the client could lose the answer. So read on for a moment.
template <typename Stream>
asio::awaitable<void> refuse(Stream& stream, HttpResponse response) {
  co_await write_response(stream, std::move(response), false);
  beast::get_lowest_layer(stream).expires_after(linger);
  std::vector<char> discard(size_t{64} << 10);
  for (boost::system::error_code error; !error;) {
    co_await stream.async_read_some(asio::buffer(discard), asio::redirect_error(use_awaitable, error));
  }
}

// Where a handler leaves its response. The connection owns it, so a response that comes too late finds nothing.
struct Mailbox {
  asio::steady_timer bell;
  std::optional<HttpResponse> response;
};

}  // namespace

HttpResponse error_response(unsigned status, std::string_view message) {
  return {.status = status, .body = boost::json::serialize(boost::json::object{{"error", message}}) + "\n"};
}

class HttpServer::Listener {
 public:
  Listener(Options options, Handler handler) : options_(std::move(options)), handler_(std::move(handler)) {
    reload_tls();
    try {
      acceptor_ = Tcp::acceptor(io_, Tcp::endpoint(asio::ip::make_address(options_.address), options_.port));
    } catch (const boost::system::system_error& error) {
      throw Error("cannot listen on {}:{}: {}", options_.address, options_.port, error.code().message());
    }
    port_ = acceptor_.local_endpoint().port();
    asio::co_spawn(io_, accept(), asio::detached);
    for (unsigned i = 0; i < options_.threads; ++i) threads_.emplace_back([this] { run(); });
  }
  ~Listener() { io_.stop(); }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  [[nodiscard]] uint16_t port() const { return port_; }

  void reload_tls() {
    if (options_.tls) tls_ = load_tls(*options_.tls);
  }

 private:
  // What Beast throws from one of its own handlers comes out here, and costs only that connection.
  void run() {
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::exception& error) {
        spdlog::warn("dropped a connection to port {}: {}", port_, error.what());
      }
    }
  }

  asio::awaitable<void> accept() {
    asio::steady_timer pause(io_);
    for (;;) {
      const asio::any_io_executor strand = asio::make_strand(io_);
      Tcp::socket socket(strand);
      boost::system::error_code error;
      co_await acceptor_.async_accept(socket, asio::redirect_error(use_awaitable, error));
      if (error) {
        if (error == asio::error::no_descriptors) guests_.make_room();
        pause.expires_after(accept_retry);
        co_await pause.async_wait(use_awaitable);
      } else if (const Tcp::endpoint peer = socket.remote_endpoint(error); !error) {
        start(std::make_shared<Connection>(beast::tcp_stream(std::move(socket)), peer.address().to_string()), strand);
      }
    }
  }

  void start(const std::shared_ptr<Connection>& connection, const asio::any_io_executor& strand) {
    connection->guest = guests_.admit(connection->address, [weak = std::weak_ptr(connection)] {
      const auto alive = weak.lock();
      if (alive) asio::post(alive->plain.get_executor(), [alive] { alive->plain.close(); });
    });
    asio::co_spawn(strand, converse(connection),
                   [this, guest = connection->guest](const std::exception_ptr&) { guests_.leave(guest); });
  }

  asio::awaitable<void> converse(std::shared_ptr<Connection> connection) {
    beast::tcp_stream& plain = connection->plain;
    plain.socket().set_option(Tcp::no_delay(true));
    const auto tls = tls_.load();
    if (!tls) co_return co_await serve(plain, *connection);
    TlsStream secure(plain, *tls);
    plain.expires_after(patience);
    co_await secure.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    co_await serve(secure, *connection);
  }

  template <typename Stream>
  asio::awaitable<void> serve(Stream& stream, Connection& connection) {
    MeteredBuffer buffer(size_t{16} << 10);
    for (bool keep_alive = true; keep_alive;) {
      Exchange exchange;
      exchange.parser.body_limit(UINT64_MAX);  // The limit depends on the path, so receive() sets it.
      std::optional<HttpResponse> refused = co_await receive(stream, buffer, connection, exchange);
      if (refused) co_return co_await refuse(stream, std::move(*refused));
      keep_alive = exchange.parser.keep_alive();
      HttpResponse response = co_await answer(std::move(exchange.request));
      // A place bounds memory, so a client that is slow to read a small answer need not hold one.
      if (response.body.size() <= small_body_bytes) exchange.place.reset();
      connection.spoken_at = now();
      co_await write_response(stream, std::move(response), keep_alive);
    }
  }

  // Fills `exchange`, or returns the refusal. Throws if the client has gone.
  template <typename Stream>
  asio::awaitable<std::optional<HttpResponse>> receive(Stream& stream, MeteredBuffer& buffer, Connection& connection,
                                                       Exchange& exchange) {
    Parser& parser = exchange.parser;
    const Instant deadline = Instant::clock::now() + patience;
    connection.plain.expires_at(deadline);
    boost::system::error_code error;
    buffer.allow_head();
    co_await http::async_read_header(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
    if (error == http::error::buffer_overflow) error = http::error::header_limit;
    if (error) co_return explain(error);
    auto head = read_head(parser.get());
    if (!head) co_return error_response(400, "the request's target is not a valid path");
    // A client that pipelines its requests does not wait for the last response.
    head->sent_after = std::min(connection.spoken_at, last_received_at(connection.plain.socket()));
    const auto larger = options_.larger_bodies.find(head->path);
    const size_t limit = larger != options_.larger_bodies.end() ? larger->second : options_.max_body_bytes;
    const auto too_large = [&] { return error_response(413, fmt::format("the body must be {} bytes at most", limit)); };
    if (parser.content_length().value_or(0) > limit) co_return too_large();
    parser.body_limit(limit);
    if (auto refused = options_.screen ? options_.screen(*head) : std::nullopt) co_return refused;
    const std::optional<Instant> expires = expiry_of(parser.get(), connection.spoken_at);
    if (!expires) co_return error_response(400, fmt::format("{}: must be a number of milliseconds", patience_header));
    head->expires = *expires;

    const std::string client = options_.screen ? connection.address + " " + head->token : connection.address;
    guests_.recognise(connection.guest, client);
    if (head->method == "GET" && !parser.is_done()) co_return error_response(400, "a GET takes no body");
    if (Places* places = places_for(*head, parser)) {
      exchange.place = co_await wait_for(*places, client, connection, deadline);
      if (!exchange.place) co_return error_response(503, "too many requests at once; send fewer");
    }

    if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      http::response<http::empty_body> go_on(http::status::continue_, parser.get().version());
      co_await http::async_write(stream, go_on, use_awaitable);
    }
    buffer.allow_body(limit);
    co_await http::async_read(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
    if (error == http::error::buffer_overflow && buffer.is_used_up()) error = http::error::body_limit;
    if (error == http::error::body_limit) co_return too_large();
    if (error) co_return explain(error);
    if (Instant::clock::now() > deadline)
      co_return error_response(408, "the request took too long to arrive; send it again");
    if (now() > head->expires) {
      co_return error_response(408, fmt::format("{} has run out. It counts from the last response on this connection, "
                                                "or from its start; send the request on a new one",
                                                patience_header));
    }
    exchange.request = std::move(*head);
    exchange.request.body = std::move(parser.get().body());
    co_return std::nullopt;
  }

  // Null for a request that needs none.
  Places* places_for(const HttpRequest& head, const Parser& parser) {
    if (head.method == "GET") return options_.is_urgent && options_.is_urgent(head) ? &urgent_reads_ : &reads_;
    return parser.chunked() || parser.content_length().value_or(0) > small_body_bytes ? &large_bodies_ : nullptr;
  }

  [[nodiscard]] static HttpResponse explain(boost::system::error_code error) {
    if (error == http::error::header_limit) return error_response(431, "the headers must be 8 KiB at most");
    if (error == http::error::buffer_overflow) return error_response(400, "a chunk's header or trailer is too long");
    const bool malformed = error.category() == make_error_code(http::error::bad_target).category();
    if (malformed && error != http::error::end_of_stream)
      return error_response(400, "not HTTP/1.1: " + error.message());
    throw boost::system::system_error(error);
  }

  asio::awaitable<HttpResponse> answer(HttpRequest request) {
    const auto strand = co_await asio::this_coro::executor;
    const auto mailbox = std::make_shared<Mailbox>(asio::steady_timer(strand, patience));
    try {
      handler_(std::move(request), [weak = std::weak_ptr(mailbox)](HttpResponse response) {
        const auto box = weak.lock();
        if (!box) return;
        asio::post(box->bell.get_executor(), [box, late = std::move(response)]() mutable {
          box->response = std::move(late);
          box->bell.cancel();
        });
      });
    } catch (const std::exception& error) {
      co_return error_response(500, error.what());
    }
    boost::system::error_code rung;
    co_await mailbox->bell.async_wait(asio::redirect_error(use_awaitable, rung));
    if (!mailbox->response) co_return error_response(503, "the server did not answer in time");
    co_return std::move(*mailbox->response);
  }

  Options options_;
  Handler handler_;
  std::atomic<std::shared_ptr<asio::ssl::context>> tls_;
  Guests guests_{options_.max_connections};
  // Parsing a body can take 20 times its size, and a thread. A response can be megabytes too.
  Places large_bodies_{1, 2};
  Places reads_{4, 32};
  Places urgent_reads_{4, 32};
  uint16_t port_ = 0;
  asio::io_context io_;
  Tcp::acceptor acceptor_{io_};
  std::vector<std::jthread> threads_;
};

HttpServer::HttpServer(Options options, Handler handler)
    : listener_(std::make_unique<Listener>(std::move(options), std::move(handler))) {}
HttpServer::~HttpServer() = default;
uint16_t HttpServer::port() const { return listener_->port(); }
void HttpServer::reload_tls() { listener_->reload_tls(); }

}  // namespace hover
