#include "gate/sweeper.hpp"

#include "fleet/build_packet.hpp"
#include "gate/handshakes.hpp"

namespace hover {
namespace {

constexpr Duration linger = 60s;
constexpr size_t questions_per_tick = 128;  // Polls and lookups wait while the kernel is asked.
constexpr double max_places_per_second = 20'000;

double places_per_second(Sweeper::Pace pace, size_t places) {
  const auto all = static_cast<double>(places);
  if (pace == Sweeper::Pace::closing) return all / 4;
  return std::min(all / (pace == Sweeper::Pace::draining ? 5 : 30), max_places_per_second);
}

}  // namespace

bool Sweeper::tick(Pace pace, Duration elapsed, Instant now) {
  const auto places = table_.places();
  due_ += places_per_second(pace, places.size()) * std::chrono::duration<double>(elapsed).count();
  due_ = std::min(due_, static_cast<double>(places.size()));
  size_t questions = soon_.size();
  for (; due_ >= 1 && questions < questions_per_tick; due_ -= 1) {
    cursor_ = (cursor_ + 1) % places.size();
    if (visit(places[cursor_], pace, now)) ++questions;
  }
  ask_kernel(now);
  return questions >= questions_per_tick;
}

void Sweeper::ask_kernel(Instant now) {
  struct Question {
    ConnectionRef ref;
    Phase phase;
    bool ended;
  };
  std::vector<Question> questions;
  std::vector<Flow> flows;
  for (; !soon_.empty() && questions.size() < questions_per_tick; soon_.pop_back()) {
    const Connection* connection = table_.find(soon_.back());
    if (connection == nullptr) continue;
    questions.push_back({soon_.back(), connection->phase, connection->phone_knows_it_ended()});
    flows.push_back(connection->flow);
  }

  const std::vector<SocketState> answers = host_.survey(flows);
  for (size_t i = 0; i < questions.size(); ++i) {
    Connection* connection = table_.find(questions[i].ref);
    if (connection == nullptr) continue;
    // A packet that passed meanwhile may be newer than the answer.
    if (connection->phase == questions[i].phase && connection->phone_knows_it_ended() == questions[i].ended) {
      check(*connection, answers[i], now);
    } else {
      check_soon(*connection);
    }
  }
}

// Returns whether it takes a question to the kernel.
bool Sweeper::visit(Connection& connection, Pace pace, Instant now) {
  if (connection.phase == Phase::closed && time_in_phase(connection, now) > linger) table_.erase(connection);
  if (connection.phase == Phase::closed && connection.phone_waits()) check_soon(connection);
  if (!connection.is_live()) return false;
  if (pace == Pace::closing) {
    host_.destroy_socket(connection.flow);
    enter(connection, Phase::closed, now);
    ++closed_at_deadline_;
    return true;
  }
  table_.refresh(connection);
  if (connection.spoke) {
    connection.spoke = false;
    return false;
  }
  check_soon(connection);
  return true;
}

void Sweeper::enter(Connection& connection, Phase phase, Instant now) {
  table_.enter(connection, phase, now);
  table_.refresh(connection);
  on_change_(connection);
}

void Sweeper::check(Connection& connection, SocketState socket, Instant now) {
  const bool gone = socket == SocketState::listening || socket == SocketState::none;
  if (socket == SocketState::handshake && !connection.refused) {
    connection.refused = true;
    check_soon(connection);  // Its ACK may have been admitted, and still be on its way to the kernel.
  }
  if (socket == SocketState::open) {
    if (connection.phase != Phase::open) enter(connection, Phase::open, now);
  } else if (gone && connection.phone_knows_it_ended()) {
    return table_.erase(connection);
  } else if (connection.phase == Phase::open ||
             (connection.phase == Phase::accepted && socket != SocketState::handshake &&
              time_in_phase(connection, now) > lifetime_of(connection))) {
    enter(connection, Phase::closed, now);
  }
  if (gone && connection.phase == Phase::closed && connection.phone_waits()) reset_phone(connection);
}

// The kernel's own RST was sent while no gate ran, or was lost on the way here, or stood past what the phone was sent.
void Sweeper::reset_phone(Connection& connection) {
  table_.refresh(connection);
  Segment reset = to_phone(service_, connection.flow, connection.position.sent_next, tcp::rst | tcp::ack);
  reset.ack = connection.position.received_next;
  resets_.push_back(build_segment(reset));
  connection.server_reset = true;
}

}  // namespace hover
