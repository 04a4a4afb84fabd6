#include "daemon/controller/api/api.hpp"

#include <fmt/ranges.h>
#include <sodium.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "control/changes/block_edit.hpp"
#include "daemon/controller/api/api_blocks.hpp"
#include "daemon/controller/api/api_json.hpp"
#include "daemon/controller/api/api_requests.hpp"
#include "daemon/controller/api/api_services.hpp"
#include "daemon/controller/page.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/endpoint_names.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr size_t max_body_bytes = size_t{8} << 20;
constexpr size_t default_log_limit = 100;

HttpResponse answer(const json::object& object) { return {.body = json::serialize(object) + "\n"}; }

HttpResponse no_set() {
  return error_response(503,
                        "this controller has no backend set yet; wait for a quorum of controllers, or restore one");
}

HttpResponse refusal(const Effect& effect) {
  constexpr std::array statuses = {200U, 404U, 409U, 503U, 412U, 403U};
  return error_response(statuses.at(static_cast<size_t>(effect.ruling)), effect.reason);
}

bool same_secret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

Api::Api(Options options, ControllerLoop& loop, ReplicaHost& member)
    : options_(std::move(options)),
      loop_(loop),
      member_(member),
      tokens_(std::make_shared<std::vector<Token>>(std::move(options_.tokens))),
      server_({.address = to_string(options_.address),
               .port = api_port,
               .tls = options_.tls,
               .max_body_bytes = max_body_bytes,
               .larger_bodies = {{"/v1/restore", max_backup_mib << 20}},
               .threads = 3,
               .screen = [this](const HttpRequest& request) { return screen(request); },
               .is_urgent = [this](const HttpRequest& request) { return is_urgent(request); }},
              [this](HttpRequest request, const HttpServer::Respond& send) { handle(std::move(request), send); }) {}

void Api::set_tokens(std::vector<Token> tokens) { tokens_ = std::make_shared<std::vector<Token>>(std::move(tokens)); }

const Api::Route* Api::find_route(std::string_view path) {
  static const std::vector<Route> routes = {
      {"POST", "/v1/changes", {}, &Api::change},
      {"POST", "/v1/restore", {}, &Api::restore},
      {"POST", "/v1/upgrade", {}, &Api::upgrade},
      {"GET", "/v1/backends", {"address"}, &Api::backends},
      {"GET", "/v1/status", {"backends"}, &Api::status},
      {"GET", "/v1/settings", {}, &Api::settings},
      {"GET", "/v1/log", {"limit"}, &Api::log},
      {"GET", "/v1/explain", {"client", "port", "service"}, &Api::explain},
      {"GET", "/v1/backup", {}, &Api::backup},
      {"POST", "/v1/rebalance", {}, &Api::rebalance},
      {"GET", "/v1/blocks", {"prefix", "limit"}, &Api::prefixes},
      {"GET", "/v1/exemptions", {"prefix", "limit"}, &Api::prefixes},
      {"GET", "/v1/top", {"limit"}, &Api::top},
      {"POST", "/v1/capture", {}, &Api::capture},
      {"GET", "/v1/services", {}, &Api::services},
  };
  const auto route = std::ranges::find(routes, path, &Route::path);
  return route == routes.end() ? nullptr : &*route;
}

std::optional<Token> Api::holder(const HttpRequest& request) const {
  const auto tokens = tokens_.load();
  const Token* token = authenticate(*tokens, request.token);
  return token != nullptr ? std::optional(*token) : std::nullopt;
}

// Settles all that needs no body, so a stranger never gets to send one.
std::optional<HttpResponse> Api::screen(const HttpRequest& request) const {
  if (request.method == "GET") {
    if (auto page = page_response(request.path)) return page;
    if (request.path == ReplicaHost::peer_path && same_secret(request.token, options_.peer_token)) return std::nullopt;
  }
  const std::optional<Token> token = holder(request);
  if (!token) {
    HttpResponse refused = error_response(401, "token: missing or unknown; send \"Authorization: Bearer TOKEN\"");
    refused.headers["WWW-Authenticate"] = "Bearer";
    return refused;
  }
  const Route* route = find_route(request.path);
  if (route == nullptr) return error_response(404, "no such path; docs/api.md lists them");
  if (route->method != request.method) {
    HttpResponse refused = error_response(405, fmt::format("{} takes {}", route->path, route->method));
    refused.headers["Allow"] = route->method;
    return refused;
  }
  if (request.method != "GET" && !token->write) {
    return error_response(403, fmt::format("token: {} may only read; use a write token", token->name));
  }
  if (!token->service.empty() && request.method != "GET" && request.path != "/v1/changes") {
    return error_response(403, fmt::format("token: {} is limited to the service {}", token->name, token->service));
  }
  return std::nullopt;
}

// Every command begins with a read, so viewers must not be able to hold up a writer's, or a peer's.
bool Api::is_urgent(const HttpRequest& request) const {
  const std::optional<Token> token = holder(request);
  return token ? token->write : same_secret(request.token, options_.peer_token);
}

void Api::handle(HttpRequest request, const HttpServer::Respond& send) {
  const Route* route = find_route(request.path);
  if (route == nullptr) return member_.answer(request, send);
  const Respond respond{send, is_urgent(request)};
  try {
    for (const auto& [name, value] : request.query) {
      if (std::ranges::count(route->parameters, name) > 0) continue;
      throw Error("query: {} takes only these parameters: [{}]", route->path, fmt::join(route->parameters, ", "));
    }
    (this->*route->serve)(request, respond);
  } catch (const Error& error) {
    respond(error_response(400, error.what()));
  }
}

void Api::change(HttpRequest& request, const Respond& respond) {
  commit(parse_change(request.body, options_.fleet), request, respond);
}

void Api::restore(HttpRequest& request, const Respond& respond) {
  commit(parse_restore(request.body, loop_.service(), options_.fleet_name), request, respond);
}

void Api::upgrade(HttpRequest& request, const Respond& respond) {
  commit(parse_upgrade(request.body), request, respond);
}

void Api::backends(HttpRequest& request, const Respond& respond) {
  const auto wanted =
      request.query.contains("address") ? parse_addresses(request.query["address"]) : std::vector<Ipv4>{};
  read(respond, [wanted](const Controller& controller, bool stale, Instant time) -> Render {
    return [wanted, stale, view = controller.view(time)]() mutable {
      if (!view.set) return no_set();
      std::erase_if(view.backends, [&](const BackendView& one) {
        return !wanted.empty() && !std::ranges::binary_search(wanted, one.backend.address, std::less{});
      });
      json::object object = set_json(view, stale);
      object["backends"] = backends_json(std::move(view.backends));
      return answer(object);
    };
  });
}

void Api::status(HttpRequest& request, const Respond& respond) {
  const std::string& listed = request.query.emplace("backends", "true").first->second;
  if (listed != "true" && listed != "false") throw Error("backends: must be true or false");
  read(respond, [this, list = listed == "true"](const Controller& controller, bool stale, Instant time) -> Render {
    return [this, list, stale, trouble = controller.store().trouble(time), view = controller.view(time)]() mutable {
      const std::string why = trouble.empty() ? "" : fmt::format("this controller {}", trouble);
      if (!view.set) return why.empty() ? no_set() : error_response(503, "no backend set yet: " + why);
      json::object object = status_json(view, stale, options_.address, member_.leader());
      object["format"] = 2;
      object["upgrade_finished"] = view.set->is_upgrade_finished();
      object["changes_wait"] = why.empty() ? json::value() : json::value(why);
      add_services_json(object, view);
      if (list) object["backends"] = backends_json(std::move(view.backends));
      return answer(object);
    };
  });
}

void Api::services(HttpRequest& /*request*/, const Respond& respond) {
  read(respond, [](const Controller& controller, bool stale, Instant time) -> Render {
    return [stale, view = controller.view(time)] {
      if (!view.set) return no_set();
      json::object object = set_json(view, stale);
      add_services_json(object, view);
      return answer(object);
    };
  });
}

void Api::settings(HttpRequest& /*request*/, const Respond& respond) {
  read(respond, [](const Controller& controller, bool stale, Instant) -> Render {
    if (!controller.set()) return no_set;
    return [stale, view = FleetView{controller.set()}] { return answer(set_json(view, stale)); };
  });
}

void Api::log(HttpRequest& request, const Respond& respond) {
  const size_t limit = request.query.contains("limit")
                           ? parse_number("limit", request.query["limit"], RequestLog::max_size)
                           : default_log_limit;
  read(respond, [limit](const Controller& controller, bool stale, Instant) -> Render {
    if (controller.store().version().epoch == 0) return no_set;
    return [stale, entries = controller.store().log().last_changes(limit)] {
      json::object object = log_json(entries);
      object["stale"] = stale;
      return answer(object);
    };
  });
}

// The loss of the quorum is when a backup is most wanted.
void Api::backup(HttpRequest& /*request*/, const Respond& respond) {
  read(respond, [this](const Controller& controller, bool stale, Instant) -> Render {
    return [this, stale, back_up = controller.store().back_up(!stale)] {
      const Bytes whole = back_up();
      if (whole.empty()) return no_set();
      return HttpResponse{.body = format_backup(whole, loop_.service(), options_.fleet_name, stale) + "\n"};
    };
  });
}

void Api::explain(HttpRequest& request, const Respond& respond) {
  request.query.emplace("service", default_name);
  loop_.ask([](Controller& controller, Ticket ticket, Instant time) { controller.read(ticket, time); },
            [this, respond, query = request.query](const Controller& controller, Controller::Answer done, Instant) {
              const bool stale = std::get<Outcome>(done.result).effect.ruling != Ruling::done;
              const SharedServices services = in_force(controller.set().get(), options_.fleet).services;
              try {
                trace(query, services, stale, respond);
              } catch (const Error& error) {
                // Without a quorum, it may not know of a service or port that exists.
                respond(error_response(stale ? 503 : 400, error.what()));
              }
            });
}

void Api::trace(std::map<std::string, std::string> query, const SharedServices& services, bool stale,
                const Respond& respond) {
  const std::string service = query["service"];
  const std::vector<Flow> flows = parse_flows(query["client"], query["port"], *services, service);
  const auto describe = [service, stale, others = services->size() - 1, client = flows.front().client](
                            std::span<const FlowReport> reports, const SharedSet& set, uint64_t unix_s, bool knows_time,
                            const std::vector<Ipv4>& unreached) {
    boost::json::object object = explain_json(reports, set, unreached);
    object["service"] = service;
    object["other_services"] = others;
    object["blocks"] = blocks_of(client, set, unix_s);
    object["stale"] = stale || (!knows_time && !object["blocks"].as_array().empty());
    return answer(object);
  };
  const auto inquire = flows.front().client_port == 0 ? &Controller::explain_client : &Controller::explain;
  loop_.ask([=](Controller& controller, Ticket ticket, Instant time) { (controller.*inquire)(ticket, flows, time); },
            [this, respond, describe](const Controller& controller, Controller::Answer found, Instant time) {
              if (const auto* failed = std::get_if<Outcome>(&found.result)) return respond(refusal(failed->effect));
              render(respond, controller.set(),
                     [describe, reports = std::get<std::vector<FlowReport>>(std::move(found.result)),
                      set = controller.set(), unix_s = controller.unix_ms(time) / 1000,
                      knows_time = controller.knows_time(time), unreached = controller.unreached_gates(time)] {
                       return describe(reports, set, unix_s, knows_time, unreached);
                     });
            });
}

void Api::commit(Change change, const HttpRequest& request, const Respond& respond) {
  const std::optional<Token> token = holder(request);
  if (!token || !token->write) return respond(error_response(401, "token: it has just been withdrawn"));
  change.who = token->name;
  change.only_service = token->service;
  change.expires = request.expires;
  change.sent_after = request.sent_after;
  std::vector<Endpoint> named;  // The set lacks those of a dry run or a refusal.
  for (const Target& target : change.targets) {
    if (target.endpoint) named.push_back(*target.endpoint);
  }
  const auto describe = [op = change.op, dry_run = change.dry_run](const Outcome& outcome,
                                                                   const std::vector<Ipv4>& silent) {
    if (outcome.effect.ruling != Ruling::done) return refusal(outcome.effect);
    if (op == Op::restore) return answer(restore_json(outcome, silent));
    json::object body = change_json(outcome, dry_run);
    if (dry_run && edits_prefixes(op)) body["added"] = std::exchange(body["count"], 0);
    HttpResponse response = answer(body);
    if (!outcome.balancers_behind.empty()) response.status = 202;
    return response;
  };
  // Its patience runs from now, however long the controller's thread takes to get to it.
  loop_.ask([asked = std::move(change), arrived = now()](Controller& controller, Ticket ticket,
                                                         Instant) { controller.submit(ticket, asked, arrived); },
            [this, respond, describe, named](const Controller& controller, Controller::Answer done, Instant time) {
              render(respond, controller.set(),
                     [describe, named, outcome = std::get<Outcome>(std::move(done.result)),
                      silent = controller.silent_balancers(time)] {
                       HttpResponse response = describe(outcome, silent);
                       response.body = name_endpoints(std::move(response.body), nullptr, named);
                       return response;
                     });
            });
}

void Api::read(const Respond& respond, Copy copy) {
  loop_.ask(
      [](Controller& controller, Ticket ticket, Instant time) { controller.read(ticket, time); },
      [this, respond, copy = std::move(copy)](const Controller& controller, Controller::Answer done, Instant time) {
        render(respond, controller.set(),
               copy(controller, std::get<Outcome>(done.result).effect.ruling != Ruling::done, time));
      });
}

void Api::render(const Respond& respond, SharedSet set, Render render) {
  boost::asio::post(respond.is_urgent ? urgent_writers_ : writers_,
                    [respond, set = std::move(set), render = std::move(render)] {
                      if (now() > respond.awaited_until)
                        return;  // The server has given up, and this would only hold up the next.
                      try {
                        HttpResponse response = render();
                        response.body = name_endpoints(std::move(response.body), set.get());
                        respond(std::move(response));
                      } catch (const std::exception& error) {
                        respond(error_response(500, error.what()));
                      }
                    });
}

}  // namespace hover
