#include "lab/run/session.hpp"

#include <sys/socket.h>

#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "lab/fleet/tasks.hpp"
#include "lab/run/director.hpp"
#include "lab/run/lab_socket.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

namespace json = boost::json;

// Answers `do`, `exec` and `down`.
class Session {
 public:
  explicit Session(Lab& lab) : lab_(lab), director_(lab), lineup_(lab.scenario.fleet) {}

  void answer(Stream& client);

 private:
  void perform(const std::vector<std::string>& words);
  json::object describe_node(const std::string& name);
  Environment operator_environment();

  Lab& lab_;
  Director director_;
  std::mutex mutex_;
  Lineup lineup_;
  std::uint64_t draws_ = 0;
};

void Session::answer(Stream& client) {
  const auto line = client.read_line(10s);
  if (!line) return;
  json::object reply;
  try {
    const json::object request = json::parse(*line).as_object();
    if (request.contains("down")) Sandbox::end(0);
    if (const auto* words = request.if_contains("do")) perform(json::value_to<std::vector<std::string>>(*words));
    if (const auto* node = request.if_contains("exec")) reply = describe_node(json::value_to<std::string>(*node));
  } catch (const std::exception& error) {
    reply = {{"error", error.what()}};
  }
  const std::string text = json::serialize(reply) + '\n';
  ::send(client.descriptor(), text.data(), text.size(), 0);  // The client may have gone.
}

void Session::perform(const std::vector<std::string>& words) {
  std::unique_lock lock(mutex_);
  const Event event = parse_event(words, lineup_, ++draws_);
  lineup_.apply(event);
  lock.unlock();
  lab_.look_for_crashes();
  director_.perform(event);
}

json::object Session::describe_node(const std::string& name) {
  Environment environment = service_environment(name);
  std::string space;
  if (name == "phone" || name == "phone-no-timestamps") {
    space = lab_.client_spaces.at({0, name == "phone"}).path();
  } else if (name == "operator") {
    space = lab_.operator_space().path();
    environment.merge(operator_environment());
  } else if (const auto node = node_named(name); node && std::ranges::count(lab_.local(node->kind), *node) > 0) {
    space = lab_.hosts.namespace_path(host_of(*node));
    environment["HOVER_ADDRESS"] = ipv4_text(lab_.hosts.address(*node));
  } else {
    throw Error("there is no node \"{:.64}\"; name phone, phone-no-timestamps, operator, or backend:0 to backend:{}",
                name, lineup_.backends - 1);
  }
  return {{"namespace", space}, {"environment", json::value_from(environment)}};
}

// Read afresh, since the operator may have rotated the token.
Environment Session::operator_environment() {
  const ApiAccess access = find_api(lab_.folder.fleet_config());
  std::vector<std::string> controllers;
  controllers.reserve(access.controllers.size());
  for (const ApiEndpoint& controller : access.controllers) controllers.push_back(controller.host);
  return {{"HOVER_API", fmt::format("{}", fmt::join(controllers, ","))},
          {"HOVER_TOKEN", access.token},
          {"HOVER_CA", access.authority},
          {"HOVER_CONFIG", lab_.folder.fleet_config()}};
}

// The lab's processes learn the fleet from a scenario, so `up` writes one in which nothing happens.
std::string quiet_scenario(const FleetPlan& fleet, const TrafficPlan& path) {
  return fmt::format(
      "duration_s = 0\n[fleet]\nbalancers = {}\nbackends = {}\nspare_balancers = {}\nspare_backends = {}\n"
      "weights = [{}]\ndrain_deadline_s = {}\nhello_ms = {}\nendpoints = {}\n[traffic]\nconnections = 0\npackets_per_s "
      "= 0\nloss = {}\n"
      "rtt_ms = [{}, {}]\n",
      fleet.balancers, fleet.backends, fleet.spare_balancers, fleet.spare_backends, fmt::join(fleet.weights, ", "),
      fleet.drain_deadline_s, fleet.hello_ms, fleet.endpoints, path.loss, path.rtt_ms.high, path.rtt_ms.high);
}

}  // namespace

int bring_up(const FleetPlan& fleet, const TrafficPlan& path, const LabOptions& options) {
  const Programs programs = plan_lab(options, {.fleet = fleet}, false);
  const Folder& folder = programs.folder;
  return Sandbox::run(folder, Sandbox::Files::kept, [&](Sandbox& sandbox) -> int {
    std::ofstream(folder.scenario()) << quiet_scenario(fleet, path);
    Lab& lab = make_lasting<Lab>(programs, load_scenario(folder.scenario()));
    lab.start(sandbox, options);
    auto& session = make_lasting<Session>(lab);
    lab.begin();
    const Fd listener = listen_in(folder);
    fmt::print("{} balancers and {} backends serve {} and {}, port {}\n", fleet.balancers, fleet.backends,
               ipv4_text(vip4), vip6, vip_port);
    sandbox.detach();
    while (true) {
      // A lab whose folder has been deleted could never be taken down.
      if (!std::filesystem::exists(folder.socket())) return 0;
      lab.look_for_crashes();
      if (wait_readable({listener.get()}, 1s) == 0) continue;
      const auto client = std::make_shared<Stream>(Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)));
      in_background([client, &session] { session.answer(*client); });
    }
  });
}

}  // namespace hover::lab
