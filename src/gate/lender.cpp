#include "gate/lender.hpp"

#include <algorithm>
#include <atomic>

namespace hover {
namespace {

constexpr Duration rest = 1s;

}  // namespace

Lender::Lender(LoanTable loans, const Service& service, const FlowKey& key) : loans_(loans) {
  loans_.header().layout = LoanHeader::current_layout;
  loans_.header().key = key;
  loans_.header().service = service;
}

void Lender::refresh(Connection& connection) const {
  if (const Loan* loan = loan_of(connection)) refresh(connection, *loan);
}

void Lender::refresh(Connection& connection, const Loan& loan) {
  const Position position = loan.position();
  connection.spoke = connection.spoke || position.sent_next != connection.position.sent_next ||
                     position.received_next != connection.position.received_next;
  connection.position = position;
  const auto [clock, sent] = loan.last_timestamp();
  connection.timestamp_sent = sent;
  connection.clock_lead = static_cast<int16_t>(clock - sent);
}

void Lender::lend(Connection& connection, bool passes) {
  Loan* loan = loan_of(connection);
  if (loan == nullptr && passes) loan = open_loan(connection);
  if (loan == nullptr) return;
  loan->advance(connection.position);
  loan->note_timestamp({connection.timestamp_sent + connection.clock_lead, connection.timestamp_sent});
  const Terms terms{.stamp = {loans_.header().stamp.get()},
                    .passes = passes,
                    .timestamps = connection.has_timestamps,
                    .stamped = connection.stamped,
                    .foreign_timestamps = connection.foreign_timestamps};
  std::atomic_thread_fence(std::memory_order_release);
  loan->terms.set(terms.pack());
}

bool Lender::leaves_resets_to_shortcut(const Connection& connection) const {
  const Loan* loan = loan_of(connection);
  return loan != nullptr && loan->resets_sent.get() != 0;
}

void Lender::recall(const Connection& connection) {
  if (connection.loan_way == 0) return;
  recalled_.push_back(LoanRow::number_in(cell_of(connection).get()));
  cell_of(connection).set(0);
}

void Lender::tick(Instant now) {
  if (now < rest_ends_at_) return;
  rest_ends_at_ = now + rest;
  free_.insert(free_.end(), resting_.begin(), resting_.end());
  resting_ = std::exchange(recalled_, {});
}

Shared<uint32_t>& Lender::cell_of(const Connection& connection) const {
  return loans_.row_of(connection.hash_high).cells[connection.loan_way - 1];
}

Loan* Lender::loan_of(const Connection& connection) const {
  return connection.loan_way == 0 ? nullptr : &loans_.loan(LoanRow::number_in(cell_of(connection).get()));
}

// The new loan passes nothing until it has terms.
Loan* Lender::open_loan(Connection& connection) {
  auto& cells = loans_.row_of(connection.hash_high).cells;
  auto* cell = std::ranges::find(cells, 0U, &Shared<uint32_t>::get);
  if (free_.empty() && never_used_ < loans_.capacity()) free_.push_back(never_used_++);
  if (cell == std::end(cells) || free_.empty()) return nullptr;
  const uint32_t number = free_.back();
  free_.pop_back();

  Loan& loan = loans_.loan(number);
  loan.flow = connection.flow;
  loan.terms.set(0);
  loan.resets_sent.set(0);
  loan.sent_next.reset(connection.position.sent_next);
  loan.received_next.reset(connection.position.received_next);
  loan.window.reset(connection.position.window);
  loan.window_scale = connection.window_scale;
  std::atomic_thread_fence(std::memory_order_release);
  cell->set(LoanRow::cell_for(connection.hash_high, number));
  connection.loan_way = cell - cells + 1;
  return &loan;
}

}  // namespace hover
