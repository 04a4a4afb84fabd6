#include "gate/sweeper.hpp"

#include "gate/handshakes.hpp"

namespace hover {
namespace {

constexpr Duration linger = 60s;
constexpr int questions_per_tick = 128;  // Packets wait while the kernel is asked.
constexpr double max_places_per_second = 20'000;

double places_per_second(Sweeper::Pace pace, size_t places) {
  const auto all = static_cast<double>(places);
  if (pace == Sweeper::Pace::closing) return all / 4;
  return std::min(all / (pace == Sweeper::Pace::draining ? 5 : 30), max_places_per_second);
}

}  // namespace

bool Sweeper::tick(Pace pace, Duration elapsed, Instant now) {
  int questions = 0;
  for (; !soon_.empty() && questions < questions_per_tick; soon_.pop_back(), ++questions) {
    if (Connection* connection = table_.find(soon_.back())) check(*connection, now);
  }

  const auto places = table_.places();
  due_ += places_per_second(pace, places.size()) * std::chrono::duration<double>(elapsed).count();
  due_ = std::min(due_, static_cast<double>(places.size()));
  for (; due_ >= 1 && questions < questions_per_tick; due_ -= 1) {
    cursor_ = (cursor_ + 1) % places.size();
    if (visit(places[cursor_], pace, now)) ++questions;
  }
  return questions == questions_per_tick;
}

// Returns whether it asked the kernel.
bool Sweeper::visit(Connection& connection, Pace pace, Instant now) {
  if (connection.phase == Phase::closed && time_in_phase(connection, now) > linger) table_.erase(connection);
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
  check(connection, now);
  return true;
}

void Sweeper::enter(Connection& connection, Phase phase, Instant now) {
  table_.enter(connection, phase, now);
  table_.refresh(connection);
  on_change_(connection);
}

void Sweeper::check(Connection& connection, Instant now) {
  const SocketState socket = host_.socket_state(connection.flow);
  if (socket == SocketState::handshake) connection.refused = true;
  if (socket == SocketState::open) {
    if (connection.phase != Phase::open) enter(connection, Phase::open, now);
  } else if (connection.phone_knows_it_ended() && socket != SocketState::time_wait &&
             socket != SocketState::handshake) {
    table_.erase(connection);
  } else if (connection.phase == Phase::open ||
             (connection.phase == Phase::accepted && socket != SocketState::handshake &&
              time_in_phase(connection, now) > handshake_lifetime)) {
    enter(connection, Phase::closed, now);
  }
}

}  // namespace hover
