#include "daemon/gate/host/socket_closer.hpp"

#include <deque>
#include <future>
#include <mutex>
#include <optional>

#include "daemon/alarm.hpp"
#include "os/net/tcp_sockets.hpp"

namespace hover {
namespace {

// A thread is started for each so many batches that wait.
constexpr size_t batches_per_thread = 4;

class SocketCloser final : public Closer {
 public:
  explicit SocketCloser(unsigned threads) : most_threads_(threads) {}
  SocketCloser(const SocketCloser&) = delete;
  ~SocketCloser() override { stop(); }

  void close(const HeldAddresses& held, std::span<const SocketEntry> sockets, Instant until) override {
    std::erase_if(threads_, [](const auto& thread) { return thread.wait_for(0s) == std::future_status::ready; });
    const std::scoped_lock lock(mutex_);
    unfinished_ += sockets.size();
    while (!sockets.empty()) {
      const auto some = sockets.first(std::min(sockets.size(), TcpSockets::most_destroyed));
      waiting_.push_back({held, {some.begin(), some.end()}, until});
      sockets = sockets.subspan(some.size());
    }
    for (; working_ < most_threads_ && working_ * batches_per_thread < waiting_.size(); ++working_)
      threads_.push_back(std::async(std::launch::async, [this] { work(); }));
  }

  void stop() override {
    std::unique_lock lock(mutex_);
    for (; !waiting_.empty(); waiting_.pop_front()) unfinished_ -= waiting_.front().sockets.size();
    lock.unlock();
    threads_.clear();  // Waits for each to finish the batch that it has.
  }

  std::vector<Flow> take_closed() override {
    const std::scoped_lock lock(mutex_);
    return std::exchange(closed_, {});
  }

  [[nodiscard]] size_t pending() const override {
    const std::scoped_lock lock(mutex_);
    return unfinished_ + closed_.size();
  }

 private:
  struct Batch {
    HeldAddresses held;
    std::vector<SocketEntry> sockets;
    Instant until;
  };

  void work() {
    std::optional<TcpSockets> kernel;
    std::unique_lock lock(mutex_);
    while (!waiting_.empty()) {
      const Batch batch = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      std::vector<Flow> closed;
      std::string fault;
      try {
        if (!kernel) kernel.emplace();
        closed = kernel->destroy(batch.held, batch.sockets, batch.until);
      } catch (const Error& error) {
        fault = error.what();
        kernel.reset();  // It may hold the rest of the answers.
      }
      lock.lock();
      alarm_.set(fault);
      unfinished_ -= batch.sockets.size();
      closed_.insert(closed_.end(), closed.begin(), closed.end());
    }
    --working_;
  }

  const size_t most_threads_;
  mutable std::mutex mutex_;  // Guards all but `threads_`.
  std::deque<Batch> waiting_;
  size_t unfinished_ = 0;  // Sockets in `waiting_`, or in a thread's hands.
  size_t working_ = 0;
  std::vector<Flow> closed_;
  Alarm alarm_{"connections can be closed again"};
  std::vector<std::future<void>> threads_;
};

}  // namespace

std::unique_ptr<Closer> make_socket_closer(unsigned threads) { return std::make_unique<SocketCloser>(threads); }

}  // namespace hover
