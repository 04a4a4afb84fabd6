#include "os/http/http_stream.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/url/url.hpp>

namespace hover {

using namespace http_detail;

namespace {

constexpr size_t max_response_bytes = size_t{128} << 20;

using WireRequest = http::request<http::string_body>;

WireRequest compose(const HttpRequest& request, std::string_view host) {
  boost::urls::url target;
  target.set_path(request.path);
  for (const auto& [key, value] : request.query) target.params().append({key, value});
  WireRequest message(http::string_to_verb(request.method), target.buffer(), 11);
  if (!request.target.empty()) message.target(request.target);
  message.set(http::field::host, host);
  if (!request.token.empty()) {
    if (request.token.find_first_of("\r\n") != std::string::npos) throw Error("the token must be a single line");
    message.set(http::field::authorization, std::string(bearer) + request.token);
  }
  if (!request.body.empty()) message.set(http::field::content_type, "application/json");
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

}  // namespace

class HttpClient::Connection {
 public:
  Connection(std::string host, uint16_t port, const std::optional<TlsFiles>& tls)
      : host_(std::move(host)), port_(std::to_string(port)), tls_(tls ? load_tls(*tls) : nullptr) {}

  void call_from(std::string source) { source_ = std::move(source); }

  HttpResponse send(const HttpRequest& request, Duration timeout) {
    WireRequest message = compose(request, authority());
    const Instant deadline = Instant::clock::now() + timeout;
    for (;;) {
      const bool reused = plain_.has_value();
      try {
        return run(exchange(message, deadline, request));
      } catch (const boost::system::system_error& error) {
        close();
        if (error.code() == beast::error::timeout) throw HttpFailure("{} did not answer in time", authority());
        if (!reused) throw HttpFailure("{}: {}", authority(), error.code().message());
      } catch (const std::exception& error) {
        close();
        throw HttpFailure("{}: {}", authority(), error.what());
      }
    }
  }

 private:
  [[nodiscard]] std::string authority() const {
    return (host_.find(':') == std::string::npos ? host_ : "[" + host_ + "]") + ":" + port_;
  }

  HttpResponse run(asio::awaitable<HttpResponse> task) {
    HttpResponse result;
    std::exception_ptr failure;
    asio::co_spawn(io_, std::move(task), [&](const std::exception_ptr& thrown, HttpResponse response) {
      failure = thrown;
      result = std::move(response);
    });
    io_.restart();
    io_.run();
    if (failure) std::rethrow_exception(failure);
    return result;
  }

  asio::awaitable<HttpResponse> exchange(WireRequest& message, Instant deadline, const HttpRequest& request) {
    // The two times are on different clocks, so only what is left of each can be compared.
    if (!plain_) co_await connect(std::min(deadline - Instant::clock::now(), request.expires - now()));
    if (request.is_wanted && !request.is_wanted()) throw Error("the request was called off");
    if (request.expires != Instant::max()) {
      message.set(patience_header, std::to_string(std::max(request.expires - now(), Duration{}) / 1ms));
    }
    plain_->expires_at(deadline);
    if (secure_) co_return co_await exchange_on(*secure_, message, request);
    co_return co_await exchange_on(*plain_, message, request);
  }

  asio::awaitable<void> connect(Duration patience) {
    const auto endpoints = Tcp::resolver(io_).resolve(host_, port_);
    plain_.emplace(io_).expires_after(patience);
    if (source_.empty()) {
      co_await plain_->async_connect(endpoints, use_awaitable);
    } else {
      plain_->socket() = Tcp::socket(io_, {asio::ip::make_address(source_), 0});
      co_await plain_->async_connect(endpoints.begin()->endpoint(), use_awaitable);
    }
    plain_->socket().set_option(Tcp::no_delay(true));
    if (!tls_) co_return;
    secure_.emplace(*plain_, *tls_).set_verify_mode(asio::ssl::verify_peer);
    secure_->set_verify_callback(asio::ssl::host_name_verification(host_));
    co_await secure_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  template <typename Stream>
  asio::awaitable<HttpResponse> exchange_on(Stream& stream, const WireRequest& message, const HttpRequest& request) {
    co_await http::async_write(stream, message, use_awaitable);
    MeteredBuffer buffer(size_t{48} << 10);
    buffer.allow_head();
    // Interim answers may come first (RFC 9110, 15.2). They share the final one's allowance.
    std::optional<http::response_parser<http::string_body>> parser;
    while (!parser || http::to_status_class(parser->get().result_int()) == http::status_class::informational) {
      parser.emplace().body_limit(max_response_bytes);
      co_await http::async_read_header(stream, buffer, *parser, use_awaitable);
    }
    buffer.allow_body(max_response_bytes);
    if (request.on_answer) {
      request.on_answer();
      plain_->expires_after(HttpServer::patience);
    }
    if (request.wants_body) co_await http::async_read(stream, buffer, *parser, use_awaitable);
    auto& answer = parser->get();
    if (!parser->is_done() || !answer.keep_alive()) close();
    HttpResponse response;
    response.status = answer.result_int();
    response.content_type = answer[http::field::content_type];
    response.body = std::move(answer.body());
    co_return response;
  }

  void close() {
    secure_.reset();
    plain_.reset();
  }

  std::string host_;
  std::string port_;
  std::string source_;
  std::shared_ptr<asio::ssl::context> tls_;
  asio::io_context io_{1};
  std::optional<beast::tcp_stream> plain_;
  std::optional<TlsStream> secure_;
};

HttpClient::HttpClient(std::string host, uint16_t port, const std::optional<TlsFiles>& tls)
    : connection_(std::make_unique<Connection>(std::move(host), port, tls)) {}
HttpClient::~HttpClient() = default;
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient& HttpClient::operator=(HttpClient&&) noexcept = default;

void HttpClient::call_from(std::string source) { connection_->call_from(std::move(source)); }

HttpResponse HttpClient::send(const HttpRequest& request, Duration timeout) {
  return connection_->send(request, timeout);
}

}  // namespace hover
