#pragma once

#include "daemon/controller/api/tokens.hpp"
#include "daemon/controller/controller_loop.hpp"
#include "daemon/controller/store/replica_host.hpp"

namespace hover {

// Serves docs/api.md, from construction to destruction. The controller's thread only copies what an answer needs:
// requests are read on the server's threads, and answers are written on others.
class Api {
 public:
  struct Options {
    Ipv4 address;
    FleetConfig fleet;
    TlsFiles tls;
    std::vector<Token> tokens;
    std::string peer_token;
    std::string fleet_name;  // Backups carry it.
  };

  Api(Options options, ControllerLoop& loop, ReplicaHost& member);

  // Reads the certificate again, or throws and changes nothing.
  void reload_tls() { server_.reload_tls(); }
  void set_tokens(std::vector<Token> tokens);

 private:
  struct Respond {
    HttpServer::Respond send;
    bool is_urgent = false;
    Instant awaited_until = now() + HttpServer::patience;

    void operator()(HttpResponse response) const { send(std::move(response)); }
  };
  using Render = std::function<HttpResponse()>;
  // Runs on the controller's thread. `stale` says that no quorum has confirmed what it holds.
  using Copy = std::function<Render(const Controller&, bool stale, Instant)>;

  struct Route {
    std::string_view method;
    std::string_view path;
    std::vector<std::string_view> parameters;
    void (Api::*serve)(HttpRequest&, const Respond&);
  };

  [[nodiscard]] static const Route* find_route(std::string_view path);
  [[nodiscard]] std::optional<Token> holder(const HttpRequest& request) const;
  [[nodiscard]] std::optional<HttpResponse> screen(const HttpRequest& request) const;
  [[nodiscard]] bool is_urgent(const HttpRequest& request) const;
  void handle(HttpRequest request, const HttpServer::Respond& send);

  void change(HttpRequest& request, const Respond& respond);
  void restore(HttpRequest& request, const Respond& respond);
  void upgrade(HttpRequest& request, const Respond& respond);
  void rebalance(HttpRequest& request, const Respond& respond);
  void backends(HttpRequest& request, const Respond& respond);
  void status(HttpRequest& request, const Respond& respond);
  void services(HttpRequest& request, const Respond& respond);
  void settings(HttpRequest& request, const Respond& respond);
  void log(HttpRequest& request, const Respond& respond);
  void explain(HttpRequest& request, const Respond& respond);
  void backup(HttpRequest& request, const Respond& respond);
  void prefixes(HttpRequest& request, const Respond& respond);
  void top(HttpRequest& request, const Respond& respond);
  void capture(HttpRequest& request, const Respond& respond);

  void trace(std::map<std::string, std::string> query, const SharedServices& services, bool stale,
             const Respond& respond);
  void commit(Change change, const HttpRequest& request, const Respond& respond);
  void read(const Respond& respond, Copy copy);
  void render(const Respond& respond, SharedSet set, Render render);  // `set` names the endpoints.

  Options options_;
  ControllerLoop& loop_;
  ReplicaHost& member_;
  std::atomic<std::shared_ptr<const std::vector<Token>>> tokens_;
  std::string last_rebalance_;  // Only the controller's thread uses it.
  HttpServer server_;
  boost::asio::thread_pool writers_{2};
  boost::asio::thread_pool urgent_writers_{2};  // So that no viewer's long answer is ahead of a writer's.
};

}  // namespace hover
