#pragma once

#include <atomic>
#include <thread>

#include "os/http/http.hpp"
#include "packet/address.hpp"

namespace hover {

// Where a server says whether it is ready: http://ADDRESS[:PORT][/PATH], or tcp://ADDRESS:PORT.
struct ReadyTarget {
  bool is_http = false;
  Address address;
  uint16_t port = 0;
  HttpRequest request;

  // Throws Error if the text is anything else, naming the option that gave it.
  [[nodiscard]] static ReadyTarget parse(const std::string& url, std::string_view option = "--ready-check");

  // One of the host's addresses is called from itself. If it is a service's, the call could otherwise go to the fleet.
  [[nodiscard]] Address source() const;
  [[nodiscard]] HttpClient client() const;
};

// The load that a server reports as the whole body of its answer, such as "load=0.73", from 10^-15 to 10^15.
// Zero for any other body.
[[nodiscard]] double load_in(std::string_view body);

// Asks a server whether it is ready, on a thread of its own. It is not until it has said so.
class ReadyCheck {
 public:
  explicit ReadyCheck(ReadyTarget target);

  [[nodiscard]] bool passes() const { return passes_; }
  [[nodiscard]] double load() const { return load_; }

 private:
  void run(const std::stop_token& stop);
  void ask();

  ReadyTarget target_;
  std::atomic<bool> passes_ = false;
  std::atomic<double> load_ = 0;
  std::jthread thread_;
};

}  // namespace hover
