#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

// How an HTTP server's room is shared, so that no one client can take it all. Both classes are thread-safe.
namespace hover::http_detail {

// A few places, of which each client may hold only some.
class Places {
 public:
  // Gives its place back when it is destroyed.
  using Place = std::shared_ptr<void>;

  Places(size_t for_each, size_t in_all) : for_each_(for_each), in_all_(in_all) {}

  // Null if the client must wait.
  [[nodiscard]] Place try_take(const std::string& client);

 private:
  size_t for_each_;
  size_t in_all_;
  std::mutex mutex_;
  std::multiset<std::string> holders_;
};

// The open connections. A newcomer is never refused: if there is no room, a connection of the greediest client goes.
class Guests {
 public:
  // Tells the connection's owner to close it.
  using Evict = std::function<void()>;

  explicit Guests(size_t most) : most_(most) {}

  // Returns a number for the connection, which is a stranger's until it is recognised.
  [[nodiscard]] uint64_t admit(std::string address, Evict evict);
  // It has made a request that was not turned away.
  void recognise(uint64_t guest, std::string client);
  void leave(uint64_t guest);
  // For when the process has no descriptor left for a newcomer.
  void make_room();

 private:
  struct Guest {
    std::string client;
    bool stranger = true;
    uint64_t last_active = 0;
    Evict evict;
  };

  void evict_one();

  size_t most_;
  std::mutex mutex_;
  std::map<uint64_t, Guest> guests_;
  uint64_t clock_ = 0;
};

}  // namespace hover::http_detail
