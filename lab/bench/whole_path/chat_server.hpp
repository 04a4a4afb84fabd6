#pragma once

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "os/fd.hpp"

namespace hover::lab {

// Such a thread does not preempt the one that wakes it, so every backend gets bursts of the same size.
void wait_its_turn(pid_t thread = 0);

// An epoll server on a thread, in the caller's namespace and on its core.
class ChatServer {
 public:
  static constexpr uint32_t bulk_size = 16 << 20;

  // Every byte of a message says what it asks for.
  enum class Request : uint8_t { nothing, echo, two_echoes, download, upload };

  // With QUIC it also echoes the datagrams that come to site::quic_port.
  ChatServer(uint16_t port, bool with_quic);
  ChatServer(const ChatServer&) = delete;
  ~ChatServer();

  [[nodiscard]] clockid_t clock();
  [[nodiscard]] uint64_t uploaded() const { return uploaded_; }

 private:
  void serve();
  void answer(int client, std::span<uint8_t> buffer);

  Fd listener_;
  std::vector<Fd> datagrams_;
  std::atomic<uint64_t> uploaded_ = 0;
  std::jthread thread_;
};

}  // namespace hover::lab
