#include <spdlog/spdlog.h>

#include "daemon/controller/api/api.hpp"
#include "daemon/controller/api/api_requests.hpp"

namespace hover {
namespace {

HttpResponse describe(const RebalanceProgress& progress) {
  constexpr std::array states = {"waiting", "running", "even", "futile"};
  return {.body = fmt::format(R"({{"state":"{}","closed":{},"excess":{},"fullest":{:.3f}}})"
                              "\n",
                              states.at(static_cast<size_t>(progress.state)), progress.closed, progress.excess,
                              progress.fullest)};
}

}  // namespace

void Api::rebalance(HttpRequest& request, const Respond& respond) {
  const std::optional<Token> token = holder(request);
  if (!token || !token->write) return respond(error_response(401, "token: it has just been withdrawn"));
  loop_.post([this, respond, asked = parse_rebalance(request.body), who = token->name, expires = request.expires](
                 Controller& controller, Instant time) {
    if (time >= expires) return respond(error_response(503, "the request came too late; send it again"));
    const auto result = controller.rebalance(asked, time);
    if (const auto* refused = std::get_if<Effect>(&result))
      return respond(error_response(refused->ruling == Ruling::conflict ? 409 : 503, refused->reason));
    const auto& progress = std::get<RebalanceProgress>(result);
    if (progress.state == RebalanceProgress::State::running && std::exchange(last_rebalance_, asked.id) != asked.id)
      spdlog::info("{} rebalances at {} connections a second", who, asked.rate);
    respond(describe(progress));
  });
}

}  // namespace hover
