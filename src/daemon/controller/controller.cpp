#include "daemon/controller/controller.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "daemon/controller/api/api.hpp"
#include "daemon/controller/controller_keys.hpp"
#include "daemon/controller/format_1/state_folder.hpp"
#include "daemon/controller/store/replica_host.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/capabilities.hpp"
#include "os/files.hpp"
#include "os/http/base64.hpp"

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

// It signs the controllers' copies, which must stay readable however many rotations a controller sleeps through.
ControlKey store_key(const NodeKeys& keys) {
  ControlKey key;
  std::ranges::copy(digest(encode("store " + to_base64(encode(keys.flow)))), key.bytes.begin());
  return key;
}

// Each part is taken by itself, so that a bad one does not keep a revoked token in force.
void reload(const NodeOptions& options, const KeyFolder& folder, ControllerKeys& running, std::vector<Token>& tokens,
            ControllerLoop& loop, Api& api) {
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
  take("tokens", [&] {
    tokens = read_tokens(folder.tokens());
    api.set_tokens(tokens);
  });
  take("control and signing", [&] {
    running = fit_keys(options.load_keys(), folder, &running);
    loop.set_keys(running.node, running.signing);
  });
}

}  // namespace

void run_controller(const NodeOptions& options, const KeyFolder& keys, bool bootstrap) {
  const Signals signals;
  require_listed(options);
  std::optional<Witness> witness;
  if (!options.witness.empty()) witness.emplace(options.witness);
  ControllerKeys running = fit_keys(options.load_keys(), keys, nullptr);
  const NodeKeys node_keys = running.node;
  std::vector<Token> tokens = read_tokens(keys.tokens());
  const Fd claim = claim_folder(options.state_dir);
  const TlsFiles tls = keep_tls(keys, options.state_dir, options.address);
  // Only the socket's buffers need the capability. No thread has started yet, so neither the API nor etcd gets it.
  UdpSocket socket(options.address, control_port);
  drop_capability(CAP_NET_ADMIN);

  const ControlKey copy_key = store_key(running.node);
  StoreFolder folder(options.state_dir, controller_runtime_dir());
  import_state_folder(options.state_dir, folder, options.fleet.controllers.size(), copy_key);
  ControllerLoop loop(
      {options.address, options.fleet, running.node, running.signing, random_seed()},
      {{options.address, options.fleet.controllers, bootstrap, random_seed(), copy_key}, folder.load(copy_key)}, socket,
      options.state_dir);
  if (witness) loop.set_witness(std::move(*witness));
  ReplicaHost host({.address = options.address,
                    .controllers = options.fleet.controllers,
                    .state_dir = options.state_dir,
                    .tls = tls,
                    .peer_token = peer_token(node_keys),
                    .post = [&](ReplicaHost::Job job) { loop.post(std::move(job)); }},
                   folder);
  Api api({options.address, options.fleet, tls, tokens, peer_token(node_keys), fleet_name(node_keys)}, loop, host);
  spdlog::info("serving the API on https://{}:{}", options.address, api_port);
  while (loop.run(signals, host) != Signals::Request::stop) reload(options, keys, running, tokens, loop, api);
}

}  // namespace hover
