#include "cli/api_client.hpp"

#include <boost/algorithm/string.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <regex>
#include <set>
#include <thread>

#include "daemon/config.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/text_file.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

namespace json = boost::json;

// How long a controller has to itself before the next is asked too. A change waits for etcd, and a drain for its gates.
constexpr Duration read_head_start = 100ms;
constexpr Duration write_head_start = 2s;
// How long the others have to give a current answer, after one that has no quorum.
constexpr Duration quorum_head_start = 700ms;
constexpr Duration retry_pause = 200ms;
constexpr int most_retries_when_overtaken = 20;

// The answer to a change whose `as_of` is out of date.
class Overtaken : public Error {
 public:
  using Error::Error;
};

// What came of asking one controller once.
struct Attempt {
  std::size_t controller = 0;
  unsigned status = 0;  // 0 if no answer came.
  json::object body;
  std::string error;

  [[nodiscard]] bool stale() const { return body.contains("stale") && body.at("stale") == true; }
  [[nodiscard]] std::pair<uint64_t, uint64_t> version() const {
    const json::value* named = body.if_contains("version");
    if (named == nullptr || !named->is_object()) return {};
    return {named->at("epoch").to_number<uint64_t>(), named->at("counter").to_number<uint64_t>()};
  }
  [[nodiscard]] bool settled() const { return status != 0 && status != 408 && status < 500 && !stale(); }
};

Attempt attempt(const ApiAccess& access, std::size_t controller, const HttpRequest& request) {
  const ApiEndpoint& endpoint = access.controllers[controller];
  try {
    HttpClient client(endpoint.host, endpoint.port, TlsFiles{.authority = access.authority});
    const HttpResponse response = client.send(request, ApiClient::usual_patience);
    Attempt result{controller, response.status, json::parse(response.body).as_object()};
    if (response.status != 200) result.error = result.body.at("error").as_string();
    return result;
  } catch (const std::exception& failure) {
    return {.controller = controller, .error = failure.what()};
  }
}

// Attempts in flight. Each has a thread that shares the race, so that the caller can leave the slow ones behind.
class Race : public std::enable_shared_from_this<Race> {
 public:
  Race(ApiAccess access, ApiClient::Compose compose, Instant expires)
      : access_(std::move(access)), compose_(std::move(compose)), expires_(expires) {}

  void start(std::size_t controller, Duration delay) {
    std::thread([race = shared_from_this(), controller, delay] {
      std::this_thread::sleep_for(delay);
      HttpRequest request = race->compose_();
      request.token = race->access_.token;
      request.expires = race->expires_;
      int begun = 0;
      request.on_answer = [&] {
        const std::scoped_lock lock(race->mutex_);
        race->arriving_ += begun = now() < race->expires_ ? 1 : 0;
      };
      Attempt result = attempt(race->access_, controller, request);
      const std::scoped_lock lock(race->mutex_);
      race->arriving_ -= begun;
      race->finished_.push_back(std::move(result));
      race->news_.notify_one();
    }).detach();
  }

  std::optional<Attempt> next(Instant until) {
    std::unique_lock lock(mutex_);
    if (!news_.wait_for(lock, until - now(), [&] { return !finished_.empty(); })) return std::nullopt;
    Attempt result = std::move(finished_.front());
    finished_.pop_front();
    return result;
  }

  // A long answer that began in time may end late.
  std::optional<Attempt> next_late() {
    std::unique_lock lock(mutex_);
    news_.wait(lock, [&] { return !finished_.empty() || arriving_ == 0; });
    lock.unlock();
    return next(now());
  }

 private:
  const ApiAccess access_;
  const ApiClient::Compose compose_;
  const Instant expires_;
  std::mutex mutex_;
  std::condition_variable news_;
  std::deque<Attempt> finished_;
  int arriving_ = 0;
};

HttpFailure unanswered(const ApiAccess& access, const HttpRequest& request, const std::vector<std::string>& errors) {
  std::string text;
  for (std::size_t i = 0; i < errors.size(); ++i) {
    const std::string name = fmt::format("{}:{}: ", access.controllers[i].host, access.controllers[i].port);
    text += "\n  " + name + boost::erase_first_copy(errors[i], name);
  }
  return HttpFailure("no controller gave an answer; {}{}",
                     request.method == "GET" ? "nothing has changed. Start them, or run `hover doctor` on each"
                                             : "the change may have been committed, and it is safe to run this again",
                     text);
}

ApiClient::Compose always(HttpRequest request) {
  return [request = std::move(request)] { return request; };
}

std::optional<std::string> environment(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr || *value == '\0') return std::nullopt;
  return boost::trim_copy(std::string(value));
}

std::string stored_token(const KeyFolder& keys) {
  for (const char* name : {"admin", "viewer"}) {
    if (exists(keys.secret_of(name))) return boost::trim_copy(read_text(keys.secret_of(name)));
  }
  throw Error("no token: set HOVER_TOKEN, or put one in {}", keys.secret_of("admin").string());
}

// Throws if it is a refusal.
json::object body_of(Attempt settled) {
  if (settled.status == 412) throw Overtaken("{}", settled.error);
  if (settled.status / 100 != 2) throw Error("{}", settled.error);
  settled.body.erase("error");  // The commands judge a 202 by its lists, since a wait may yet confirm it.
  return std::move(settled.body);
}

void keep_newer(std::optional<Attempt>& kept, const Attempt& other) {
  if (!kept || other.version() >= kept->version()) kept = other;
}

}  // namespace

ApiEndpoint parse_endpoint(const std::string& text) {
  static const std::regex form(R"((?:https://)?([A-Za-z0-9.-]+)(?::([0-9]{1,5}))?/?)");
  std::smatch parts;
  if (text.size() > 300 || !std::regex_match(text, parts, form) || (parts[2].matched && std::stoi(parts[2]) > 65535)) {
    throw Error("HOVER_API: \"{:.64}\" is not a controller; write ADDRESS or https://ADDRESS:PORT", text);
  }
  return {parts[1], parts[2].matched ? static_cast<std::uint16_t>(std::stoi(parts[2])) : api_port};
}

ApiAccess find_api(const std::filesystem::path& config_path) {
  ApiAccess access;
  if (const auto listed = environment("HOVER_API")) {
    std::vector<std::string> parts;
    boost::split(parts, *listed, boost::is_any_of(","));
    for (const std::string& part : parts) access.controllers.push_back(parse_endpoint(boost::trim_copy(part)));
  } else {
    for (const auto address : load_config(config_path).controllers) {
      access.controllers.push_back({to_string(address), api_port});
    }
  }
  const KeyFolder keys(config_path);
  access.authority = environment("HOVER_CA").value_or(keys.authority());
  if (!std::filesystem::exists(access.authority)) {
    throw Error("{} does not exist; set HOVER_CA to the path of the fleet's ca.crt", access.authority.string());
  }
  const auto token = environment("HOVER_TOKEN");
  access.token = token ? *token : stored_token(keys);
  return access;
}

json::object ApiClient::call(const Compose& compose, Duration head_start, Duration stale_patience, Duration patience) {
  Instant deadline = now() + patience;
  const auto race = std::make_shared<Race>(access_, compose, deadline);
  const std::size_t count = access_.controllers.size();
  std::vector<std::string> errors(count, "no answer");
  std::set<std::size_t> tried;
  std::optional<Attempt> fallback;
  for (std::size_t started = 0;;) {
    const bool is_late = now() >= deadline;
    if (started < count && !is_late) race->start((preferred_ + started++) % count, 0s);
    std::optional<Attempt> result =
        is_late ? race->next_late() : race->next(started < count ? now() + head_start : deadline);
    if (!result && is_late) break;
    if (!result) continue;
    if (result->settled()) {
      preferred_ = result->controller;
      return body_of(std::move(*result));
    }
    errors[result->controller] = result->error;
    if (!is_late) race->start(result->controller, retry_pause);
    if (result->stale()) {
      // An old answer is better than none, but the others get a moment to give a current one.
      deadline = std::min(deadline, now() + stale_patience);
      keep_newer(fallback, *result);
    }
    tried.insert(result->controller);
    if (fallback && tried.size() == count) deadline = std::min(deadline, now() + 2 * read_head_start);
  }
  if (!fallback) throw unanswered(access_, compose(), errors);
  preferred_ = fallback->controller;
  return std::move(fallback->body);
}

json::object ApiClient::get(std::string path, std::map<std::string, std::string> query) {
  return call(always({.path = std::move(path), .query = std::move(query)}), read_head_start, quorum_head_start);
}

std::optional<json::object> ApiClient::get_if_current(std::string path, std::map<std::string, std::string> query) {
  try {
    json::object answer = get(std::move(path), std::move(query));
    return answer.at("stale") == true ? std::nullopt : std::optional(std::move(answer));
  } catch (const HttpFailure&) {
    return std::nullopt;
  }
}

json::object ApiClient::get_newest(std::string path) {
  return call(always({.path = std::move(path)}), read_head_start, usual_patience);
}

json::object ApiClient::post(std::string path, std::string body, Duration patience) {
  return call(always({.method = "POST", .path = std::move(path), .body = std::move(body)}), write_head_start, {},
              patience);
}

// The read finds a working controller quickly, so the write usually goes to just one. Its date keeps a request that
// outlives this command from undoing a later one.
json::object ApiClient::change(json::object request, Instant first_sent) {
  request.emplace("request_id", fmt::format("{:016x}{:016x}", random_seed(), random_seed()));
  for (int retries = 0;; ++retries) {
    json::object status = get("/v1/status", {{"backends", "false"}});
    if (!status["date"].is_null()) request["as_of"] = status["date"];
    const auto compose = [request, first_sent] {
      json::object body = request;
      body["waited_ms"] = (now() - first_sent) / 1ms;
      return HttpRequest{.method = "POST", .path = "/v1/changes", .body = json::serialize(body)};
    };
    try {
      return call(compose, write_head_start);
    } catch (const Overtaken&) {
      if (retries == most_retries_when_overtaken) throw;
    }
  }
}

}  // namespace hover
