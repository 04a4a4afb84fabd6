#pragma once

#include <boost/json.hpp>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "os/http/http.hpp"
#include "os/wait.hpp"

namespace hover {

struct ApiEndpoint {
  std::string host;
  std::uint16_t port = 0;
};

// Reads "ADDRESS", "ADDRESS:PORT" or "https://ADDRESS:PORT/".
[[nodiscard]] ApiEndpoint parse_endpoint(const std::string& text);

// Where the controllers are, and how the operator and they know each other.
struct ApiAccess {
  std::vector<ApiEndpoint> controllers;
  std::filesystem::path authority;
  std::string token;
};

// Takes each part from HOVER_API, HOVER_CA and HOVER_TOKEN, or else from the configuration and the keys beside it.
[[nodiscard]] ApiAccess find_api(const std::filesystem::path& config_path);

// Calls whichever controller answers. A controller that is dead, paused or cut off is overtaken by the next one, and
// not waited for. Throws the API's message if the request is refused, and HttpFailure if nobody answers.
class ApiClient {
 public:
  // Makes the request afresh for each attempt, on any thread.
  using Compose = std::function<HttpRequest()>;

  // Long enough for an election and a controller's own wait for a quorum.
  static constexpr Duration usual_patience = 5s;

  explicit ApiClient(ApiAccess access) : access_(std::move(access)) {}

  [[nodiscard]] boost::json::object get(std::string path, std::map<std::string, std::string> query = {});
  // For the wait that follows a change: nothing if nobody answers, or if the answer may be from before the change.
  [[nodiscard]] std::optional<boost::json::object> get_if_current(std::string path,
                                                                  std::map<std::string, std::string> query = {});
  // Without a quorum, it waits for every controller and takes the newest answer.
  [[nodiscard]] boost::json::object get_newest(std::string path);
  // May reach several controllers, so the request must be safe to repeat.
  [[nodiscard]] boost::json::object post(std::string path, std::string body, Duration patience = usual_patience);
  // Posts a change of the backend set under a request id, which makes it safe to repeat: a new one unless it has one.
  [[nodiscard]] boost::json::object change(boost::json::object request, Instant first_sent = now());

  // For when the last answer may have come from a controller that is cut off from the nodes in question.
  void prefer_next_controller() { preferred_ = (preferred_ + 1) % access_.controllers.size(); }

 private:
  boost::json::object call(const Compose& compose, Duration head_start, Duration stale_patience = {},
                           Duration patience = usual_patience);

  ApiAccess access_;
  std::size_t preferred_ = 0;
};

}  // namespace hover
