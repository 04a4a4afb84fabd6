#pragma once

#include <vector>

#include "fleet/time.hpp"
#include "gate/connection.hpp"
#include "packet/loan.hpp"

namespace hover {

// Lends established connections to the shortcut (packet/shortcut.hpp), and keeps their records in step with the loans.
//
// Call refresh() before reading a record and lend() after changing it. A connection that finds no room is simply not
// lent, and its packets go the long way.
class Lender {
 public:
  // `loans` is zeroed.
  Lender(LoanTable loans, const Service& service, const FlowKey& key);

  void trust(Ipv4 balancer) const { loans_.header().balancers.add(balancer); }
  void stamp_with(StampChoice stamp) const { loans_.header().stamp.set(stamp.bits); }

  // Brings the record up to what the shortcut has passed.
  void refresh(Connection& connection) const;
  static void refresh(Connection& connection, const Loan& loan);

  // Makes or renews the loan. Unless `passes`, it is only kept up to date, and the shortcut leaves its packets alone.
  void lend(Connection& connection, bool passes);

  // Whether the shortcut itself sends this connection's RSTs to the phone.
  [[nodiscard]] bool leaves_resets_to_shortcut(const Connection& connection) const;

  // Ends the loan, when the record ends.
  void recall(const Connection& connection);

  void tick(Instant now);

 private:
  [[nodiscard]] Shared<uint32_t>& cell_of(const Connection& connection) const;
  [[nodiscard]] Loan* loan_of(const Connection& connection) const;
  [[nodiscard]] Loan* open_loan(Connection& connection);

  LoanTable loans_;
  uint32_t never_used_ = 0;  // No loan from this number on has been.
  // A packet on another core may still write to a recalled loan, so its number rests before it is used again.
  std::vector<uint32_t> recalled_;
  std::vector<uint32_t> resting_;
  std::vector<uint32_t> free_;
  Instant rest_ends_at_;
};

}  // namespace hover
