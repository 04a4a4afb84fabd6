#include "daemon/controller/controller.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "daemon/controller/api.hpp"
#include "daemon/controller/controller_keys.hpp"
#include "daemon/controller/upgrade/etcd_member.hpp"
#include "fleet/ports.hpp"
#include "fleet/text.hpp"
#include "os/base64.hpp"
#include "os/capabilities.hpp"
#include "os/files.hpp"

namespace hover {
namespace {

void require_listed(const NodeOptions& options) {
  const std::vector<Ipv4>& controllers = options.fleet.controllers;
  if (std::ranges::count(controllers, options.address) > 0) return;
  throw Error("--address: {} is not one of network.controllers ({})", options.address, fmt::join(controllers, ", "));
}

// It opens only a member's report. The flow key is the one secret that no rotation changes.
std::string peer_token(const NodeKeys& keys) { return to_base64(digest(encode(keys.flow))); }

// It gives away neither the key nor the token.
std::string fleet_name(const NodeKeys& keys) { return to_base64(digest(encode("fleet " + peer_token(keys)))); }

// Each part is taken by itself, so that a bad one does not keep a revoked token in force.
void reload(const NodeOptions& options, const KeyFolder& folder, ControllerKeys& running, ControllerLoop& loop,
            Api& api) {
  const auto take = [](std::string_view part, const auto& load) {
    try {
      load();
      spdlog::info("reloaded the keys ({})", part);
    } catch (const Error& error) {
      spdlog::error("kept the old keys ({}): {}", part, error.what());
    }
  };
  take("certificate", [&] {
    keep_tls(folder, options.state_dir, options.address);
    api.reload_tls();
  });
  take("tokens", [&] { api.set_tokens(read_tokens(folder.tokens())); });
  take("control and signing", [&] {
    running = fit_keys(options.load_keys(), folder, &running);
    loop.set_keys(running.node, running.signing);
  });
}

}  // namespace

void run_controller(const NodeOptions& options, const KeyFolder& keys, bool bootstrap) {
  const Signals signals;
  require_listed(options);
  ControllerKeys running = fit_keys(options.load_keys(), keys, nullptr);
  const auto [node_keys, signing] = running;
  std::vector<Token> tokens = read_tokens(keys.tokens());
  const Fd claim = claim_folder(options.state_dir);
  const TlsFiles tls = keep_tls(keys, options.state_dir, options.address);
  // Only the socket's buffers need the capability. No thread has started yet, so neither the API nor etcd gets it.
  UdpSocket socket(options.address, control_port);
  drop_capability(CAP_NET_ADMIN);

  ControllerLoop loop({options.address, options.fleet, node_keys, signing, bootstrap, random_seed()}, socket,
                      options.state_dir);
  EtcdMember member({options.address, options.fleet.controllers, options.state_dir, tls, peer_token(node_keys),
                     bootstrap, [&](StoreHost::Job job) { loop.post(std::move(job)); }});
  Api api({options.address, options.fleet, tls, std::move(tokens), peer_token(node_keys), fleet_name(node_keys)}, loop,
          member);
  spdlog::info("serving the API on https://{}:{}", options.address, api_port);

  while (loop.run(signals, member) == Signals::Request::reload) reload(options, keys, running, loop, api);
}

}  // namespace hover
