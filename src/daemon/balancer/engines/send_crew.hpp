#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "os/sockets/spread_sender.hpp"

namespace hover {

// Sends the control thread's datagrams. The kernel's part in that is most of what a lookup or a page of claims costs,
// so a large batch is shared among other threads while the control thread goes on to the next.
//
// What goes to one node stays in order. The control thread waits for a crew that is 20 ms behind, so it cannot hide a
// backlog.
class SendCrew {
 public:
  using Progress = std::function<void()>;

  // Control messages leave by `control_socket`, and clients' packets by sockets of the crew's own. After every few
  // datagrams, a hand calls `hands_progress`, and the control thread `own_progress`.
  SendCrew(Ipv4 address, int control_socket, unsigned threads, const Progress& hands_progress, Progress own_progress);

  void send(std::vector<Datagram> messages, std::vector<Datagram> packets);

  // How many of clients' packets the kernel has refused.
  [[nodiscard]] uint64_t failures() const { return failures_; }

 private:
  struct Load {
    std::vector<Datagram> messages;
    std::vector<Datagram> packets;

    [[nodiscard]] bool empty() const { return messages.empty() && packets.empty(); }
  };

  struct Outlet {
    Outlet(Ipv4 address, int control_socket, Progress on_progress)
        : progress(std::move(on_progress)),
          messages(control_socket),
          packets(address, data_port, first_path_port, path_count) {}

    // Returns how many packets were refused.
    uint64_t send(const Load& load);

    Progress progress;
    SendBatch messages;
    SpreadSender packets;
  };

  class Hand {
   public:
    Hand(Ipv4 address, int control_socket, const Progress& progress);

    // Returns how many packets have been refused since the last call.
    [[nodiscard]] uint64_t give(Load load);
    [[nodiscard]] bool is_idle();

   private:
    void run(const std::stop_token& stop);

    Outlet outlet_;
    std::mutex mutex_;
    std::condition_variable_any changed_;
    uint64_t failures_ = 0;
    Load waiting_;
    Instant waiting_since_;
    bool busy_ = false;
    std::jthread thread_;
  };

  Outlet own_;
  std::deque<Hand> hands_;
  uint64_t failures_ = 0;
};

}  // namespace hover
