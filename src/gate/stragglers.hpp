#pragma once

#include <absl/container/flat_hash_set.h>

#include <queue>

#include "fleet/build_packet.hpp"
#include "gate/connection_table.hpp"
#include "gate/host.hpp"

namespace hover {

// Sees to handshakes whose last ACK is overdue. Their phones may believe that they are connected and say nothing more,
// so the gate asks for the ACK again: Linux never repeats a cookie, and stops repeating any other SYN-ACK after 31 s.
// For one that cannot be revived (gate/opener.hpp) it also keeps the kernel waiting.
//
// Both are rationed, since most stragglers may be a flood's.
class Stragglers {
 public:
  // About as long as TCP waits for the peer of an established connection.
  static constexpr Duration patience = 15min;
  // Linux sends its last SYN-ACK at this age and then waits for 32 s. A repeated SYN starts that wait again.
  static constexpr Duration last_syn_ack = 31s;
  static constexpr double reminders_per_second = 5'000;

  Stragglers(const Service& service, ConnectionTable& table, Host& host);

  void watch(const Connection& handshake);

  // Asks the phone for its ACK, if the ration allows.
  void remind(const Connection& handshake);

  // Whether the kernel is being kept waiting for this handshake. If so, its record is this class's to end.
  [[nodiscard]] bool keeps(ConnectionRef ref) const { return kept_.contains(ref.serial); }

  // Adds packets to `for_kernel`. Returns whether more work is due at once.
  bool tick(bool closing, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel);

  // Packets for phones.
  [[nodiscard]] std::vector<Bytes> take_reminders() { return std::exchange(reminders_, {}); }

 private:
  struct Visit {
    Instant due;
    Instant began;
    ConnectionRef ref;

    bool operator>(const Visit& other) const { return due > other.due; }
  };

  [[nodiscard]] bool attend(const Connection& handshake, Duration age, std::vector<Bytes>& for_kernel);
  [[nodiscard]] bool keep(const Connection& handshake);
  void let_go(ConnectionRef ref);

  const Service& service_;
  ConnectionTable& table_;
  Host& host_;
  std::priority_queue<Visit, std::vector<Visit>, std::greater<>> visits_;
  absl::flat_hash_set<uint32_t> kept_;  // Serials.
  std::vector<Bytes> reminders_;
  double credit_ = reminders_per_second;
  int questions_ = 0;  // To the kernel, in this tick.
};

}  // namespace hover
