#pragma once

#include <functional>

#include "gate/connection_table.hpp"
#include "gate/host.hpp"

namespace hover {

// Ends records when their sockets end. No timer decides that: only the kernel's word does, so a phone may be silent for
// as long as it likes. If the phone has not been told of the end, this resets it.
class Sweeper {
 public:
  enum class Pace : uint8_t {
    easy,
    draining,  // The count of connections is being watched.
    closing,   // The drain's deadline has passed: destroy what is left, over a few seconds.
  };

  using Notice = std::function<void(Connection&)>;

  // `on_change` hears of each connection that turns out to have opened or closed.
  Sweeper(const Service& service, ConnectionTable& table, Host& host, Notice on_change)
      : service_(service), table_(table), host_(host), on_change_(std::move(on_change)) {}

  // Asks about this one at the next tick, when the kernel will have seen the packet in hand.
  void check_soon(const Connection& connection) { soon_.push_back(table_.ref_to(connection)); }

  // Does a bounded amount of work. Returns whether more is due at once.
  bool tick(Pace pace, Duration elapsed, Instant now);

  // Packets for phones whose sockets have gone without a word to them.
  [[nodiscard]] std::vector<Bytes> take_resets() { return std::exchange(resets_, {}); }

  [[nodiscard]] uint64_t closed_at_deadline() const { return closed_at_deadline_; }

 private:
  void ask_kernel(Instant now);
  bool visit(Connection& connection, Pace pace, Instant now);
  void enter(Connection& connection, Phase phase, Instant now);
  void check(Connection& connection, SocketState socket, Instant now);
  void reset_phone(Connection& connection);

  const Service& service_;
  ConnectionTable& table_;
  Host& host_;
  Notice on_change_;
  std::vector<ConnectionRef> soon_;
  std::vector<Bytes> resets_;
  size_t cursor_ = 0;
  double due_ = 0;  // Places that the sweep is behind by.
  uint64_t closed_at_deadline_ = 0;
};

}  // namespace hover
