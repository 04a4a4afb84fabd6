#pragma once

#include "control/store/recovery.hpp"

namespace hover::replication {

// The controllers that fleet.toml has dropped, if they are a majority of the old list. They may still be taking
// changes, and hold the only copies of some. They stop once they see the new list, and then hand over their copies.
class Leavers {
 public:
  Leavers(const Charter& last, const std::vector<Ipv4>& controllers);

  // Whether each has handed over its copy or is out of reach. The new list is the operator's word that it has gone.
  [[nodiscard]] bool have_left() const { return awaited_.empty(); }
  [[nodiscard]] const Reports& last_reports() const { return last_reports_; }

  // Those to ask now. Each must get its handle_report().
  [[nodiscard]] std::vector<Ipv4> poll(Instant now);
  void handle_report(Ipv4 from, std::optional<Report> report, Instant now);

  // Call this once their copies are part of this controller's own.
  void forget() { last_reports_.clear(); }

 private:
  struct Awaited {
    Ipv4 address;
    Instant ask_at;
  };

  std::vector<Awaited> awaited_;
  Reports last_reports_;
};

}  // namespace hover::replication
