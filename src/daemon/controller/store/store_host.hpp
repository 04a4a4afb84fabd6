#pragma once

#include "control/controller.hpp"
#include "os/http/http.hpp"

namespace hover {

// Does the input and output of a Controller's store, on threads of its own.
class StoreHost {
 public:
  static constexpr const char* peer_path = "/v1/member";

  using Job = std::function<void(Controller&, Instant)>;

  struct Options {
    Ipv4 address;
    std::vector<Ipv4> controllers;
    std::filesystem::path state_dir;
    TlsFiles tls;
    std::string peer_token;  // For the other controllers' `peer_path`.
    bool bootstrap = false;
    std::function<void(Job)> post;  // Runs a job on the controller's thread.
  };

  virtual ~StoreHost() = default;

  // Starts whatever work the controller has for it. It runs on the controller's thread, and does not block.
  virtual void serve(Controller& controller, Instant time) = 0;

  // The rest may be called from any thread.
  // Answers another controller's request for `peer_path`.
  virtual void answer(const HttpRequest& request, const HttpServer::Respond& respond) = 0;
  // The controller whose member of etcd leads, or none while this one's has no quorum.
  [[nodiscard]] virtual Ipv4 leader() const = 0;
  // In format 1, the whole record that is on the disk, which may be ahead of the ledger.
  [[nodiscard]] virtual Bytes record_on_disk() const { return {}; }
};

}  // namespace hover
