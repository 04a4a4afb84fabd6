#include <gtest/gtest.h>

#include <arpa/inet.h>

#include <atomic>
#include <thread>

#include "os/fd.hpp"
#include "os/http/http.hpp"

namespace hover {
namespace {

void echo(const HttpRequest& request, const HttpServer::Respond& respond) {
  std::string text = request.method + " " + request.path + " " + request.token + " " + request.body;
  for (const auto& [key, value] : request.query) text += fmt::format(" {}={}", key, value);
  respond({.body = text});
}

// Connections that each send `text` and then nothing.
std::vector<Fd> stall(const HttpServer& server, size_t count, std::string_view text = {}) {
  const sockaddr_in address{AF_INET, htons(server.port()), {htonl(INADDR_LOOPBACK)}};
  std::vector<Fd> sockets;
  while (sockets.size() < count) {
    const int fd = sockets.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
    checked(connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
    send(fd, text.data(), text.size(), MSG_NOSIGNAL);
  }
  return sockets;
}

TEST(Http, IdleStrangersKeepNobodyOutAndPushNoClientOut) {
  std::atomic<int> requests = 0;
  HttpServer::Respond slow;
  const HttpServer server({.address = "127.0.0.1", .max_connections = 100}, [&](auto request, auto respond) {
    if (request.path == "/slow") slow = respond;
    ++requests;
    requests.notify_one();
    if (request.path != "/slow") respond({});
  });
  std::jthread client(
      [&] { EXPECT_EQ(HttpClient("127.0.0.1", server.port()).send({.path = "/slow"}, 20s).status, 200); });
  requests.wait(0);
  const std::vector<Fd> idle = stall(server, 120);
  EXPECT_NO_THROW(HttpClient("127.0.0.1", server.port()).send({.path = "/"}, 10s));
  slow({});
}

TEST(Http, ClientThatStallsItsBodiesHoldsUpOnlyItself) {
  const HttpServer server({.address = "127.0.0.1",
                           .max_body_bytes = 1 << 20,
                           .max_connections = 100,
                           .screen = [](const HttpRequest&) { return std::nullopt; }},
                          echo);
  const std::vector<Fd> stalled =
      stall(server, 120, "POST / HTTP/1.1\r\nAuthorization: Bearer hog\r\nContent-Length: 1000000\r\n\r\n");
  const HttpRequest large{.method = "POST", .path = "/", .token = "other", .body = std::string(1 << 20, 'x')};
  EXPECT_EQ(HttpClient("127.0.0.1", server.port()).send(large, 10s).status, 200);
}

TEST(Http, OneClientsLargeBodiesAreHeldOneAtATime) {
  std::atomic<int> held = 0;
  const HttpServer server({.address = "127.0.0.1", .max_body_bytes = 1 << 20, .threads = 4}, [&](auto, auto respond) {
    EXPECT_EQ(++held, 1);
    std::this_thread::sleep_for(20ms);
    --held;
    respond({});
  });
  const HttpRequest large{.method = "POST", .path = "/", .body = std::string(1 << 20, 'x')};
  std::vector<std::jthread> clients(10);
  for (std::jthread& client : clients) {
    client = std::jthread([&] { EXPECT_EQ(HttpClient("127.0.0.1", server.port()).send(large, 20s).status, 200); });
  }
}

TEST(Http, RequestArrivesAsItWasSent) {
  const HttpServer server({.address = "127.0.0.1", .max_body_bytes = 16}, echo);
  HttpClient client("127.0.0.1", server.port());
  const HttpRequest request{"POST", "/a b", {{"client", "[::1]:80&x=%"}}, "secret", "body"};
  EXPECT_EQ(client.send(request, 10s).body, "POST /a b secret body client=[::1]:80&x=%");
}

TEST(Http, OversizedBodyIsRefusedAndTheClientHearsWhy) {
  const HttpServer server({.address = "127.0.0.1", .max_body_bytes = 16}, echo);
  HttpClient client("127.0.0.1", server.port());
  EXPECT_EQ(client.send({.method = "POST", .path = "/", .body = std::string(1 << 20, 'x')}, 10s).status, 413);
  EXPECT_EQ(client.send({.path = "/"}, 10s).status, 200);
}

std::string status_for(const HttpServer& server, std::string_view request) {
  const std::vector<Fd> client = stall(server, 1, request);
  std::string line(12, ' ');
  recv(client[0].get(), line.data(), line.size(), MSG_WAITALL);
  return line.substr(9);
}

TEST(Http, EveryByteOfARequestCountsAgainstALimit) {
  const HttpServer server({.address = "127.0.0.1", .max_body_bytes = 100'000}, echo);
  const auto chunked = [](std::string_view chunk, size_t count, std::string_view end = "0\r\n\r\n") {
    std::string request = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    for (size_t i = 0; i < count; ++i) request += chunk;
    return request += end;
  };
  EXPECT_EQ(status_for(server, chunked("64\r\n" + std::string(100, 'a') + "\r\n", 1000)), "200");
  EXPECT_EQ(status_for(server, chunked("1;note=" + std::string(1000, 'a') + "\r\nx\r\n", 200)), "413");
  EXPECT_EQ(status_for(server, chunked("", 0, "0\r\nNote: " + std::string(70'000, 'a') + "\r\n\r\n")), "400");
  EXPECT_EQ(status_for(server, "GET / HTTP/1.1\r\nNote: " + std::string(8'000, 'a') + "\r\n\r\n"), "200");
  EXPECT_EQ(status_for(server, "GET / HTTP/1.1\r\nNote: " + std::string(9'000, 'a') + "\r\n\r\n"), "431");
  EXPECT_EQ(status_for(server, "GET / HTTP/1.1\r\nContent-Length: 1\r\n\r\n"), "400");
  EXPECT_EQ(status_for(server, "GET / HTTP/1.1\r\nContent-Length: 0\r\n\r\n"), "200");
}

TEST(Http, ScreenedRequestNeverReachesTheHandler) {
  const auto screen = [](const HttpRequest&) { return HttpResponse{.status = 401}; };
  const HttpServer server({.address = "127.0.0.1", .screen = screen}, [](auto, auto) { ADD_FAILURE(); });
  EXPECT_EQ(HttpClient("127.0.0.1", server.port()).send({.path = "/"}, 10s).status, 401);
}

TEST(Http, ResponseMayComeFromAnotherThread) {
  std::jthread worker;
  const HttpServer server({.address = "127.0.0.1"}, [&](const HttpRequest&, const HttpServer::Respond& respond) {
    worker = std::jthread([respond] { respond({.body = "later"}); });
  });
  EXPECT_EQ(HttpClient("127.0.0.1", server.port()).send({.path = "/"}, 10s).body, "later");
}

TEST(Http, SilentServerCostsOnlyTheTimeout) {
  const HttpServer server({.address = "127.0.0.1"}, [](auto, auto) {});
  EXPECT_THROW(HttpClient("127.0.0.1", server.port()).send({.path = "/"}, 50ms), HttpFailure);
}

TEST(Http, ClientOutlivesARestartOfTheServer) {
  std::optional<HttpServer> server(std::in_place, HttpServer::Options{.address = "127.0.0.1"}, echo);
  const uint16_t port = server->port();
  HttpClient client("127.0.0.1", port);
  EXPECT_EQ(client.send({.path = "/"}, 10s).status, 200);
  server.emplace(HttpServer::Options{.address = "127.0.0.1", .port = port}, echo);
  EXPECT_EQ(client.send({.path = "/"}, 10s).status, 200);
}

TEST(Http, SecondServerOnAPortIsRefused) {
  const HttpServer first({.address = "127.0.0.1"}, echo);
  EXPECT_THROW(HttpServer({.address = "127.0.0.1", .port = first.port()}, echo), Error);
}

}  // namespace
}  // namespace hover
