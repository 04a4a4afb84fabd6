#pragma once

#include <atomic>
#include <thread>

#include "os/http.hpp"
#include "packet/address.hpp"

namespace hover {

// Where a server says whether it is ready: http://ADDRESS[:PORT][/PATH], or tcp://ADDRESS:PORT.
struct ReadyTarget {
  bool is_http = false;
  Address address;
  uint16_t port = 0;
  HttpRequest request;

  // Throws Error if the text is anything else.
  [[nodiscard]] static ReadyTarget parse(const std::string& url);
};

// Asks a server whether it is ready, on a thread of its own. It is not until it has said so.
class ReadyCheck {
 public:
  explicit ReadyCheck(ReadyTarget target);

  [[nodiscard]] bool passes() const { return passes_; }

 private:
  void run(const std::stop_token& stop);
  void ask() const;

  ReadyTarget target_;
  std::atomic<bool> passes_ = false;
  std::jthread thread_;
};

}  // namespace hover
