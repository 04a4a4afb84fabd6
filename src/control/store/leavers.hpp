#pragma once

#include "control/store/recovery.hpp"

namespace hover::replication {

// The controllers that fleet.toml has dropped, if they are a majority of the old list. They may still be taking
// changes, and hold the only copies of some. They stop once they see the new list, and then hand over their copies.
class Leavers {
 public:
  // One that is silent may only be paused or cut off, so it is waited for unless the operator `gives_up` on it.
  Leavers(const Promise& last, const std::vector<Ipv4>& controllers, bool gives_up);

  [[nodiscard]] const std::vector<Ipv4>& addresses() const { return addresses_; }
  // Whether each has handed over its copy or been given up.
  [[nodiscard]] bool have_left() const { return awaited_.empty(); }
  [[nodiscard]] const Reports& last_reports() const { return last_reports_; }

  // Those to ask now. Each must get its handle_report().
  [[nodiscard]] std::vector<Ipv4> poll(Instant now);
  void handle_report(Ipv4 from, std::optional<Report> report, Instant now);

  // Call this once their copies are part of this controller's own.
  void forget() {
    addresses_.clear();
    last_reports_.clear();
  }

 private:
  struct Awaited {
    Ipv4 address;
    Instant ask_at;
  };

  bool gives_up_;
  std::vector<Ipv4> addresses_;
  std::vector<Awaited> awaited_;
  Reports last_reports_;
};

}  // namespace hover::replication
