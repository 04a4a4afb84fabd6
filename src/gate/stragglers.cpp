#include "gate/stragglers.hpp"

namespace hover {
namespace {

// Visits come at 2, 6, 18, 54, 162 and 486 s, but more often where the kernel's patience must not run out.
constexpr Duration first_visit = 2s;
constexpr Duration longest_watchful_gap = 16s;
constexpr Duration cookie_lifetime = 60s;  // At least.

// With half of the listener's backlog in use, as in a flood, it sends three SYN-ACKs and gives up this early.
constexpr Duration earliest_surrender = 7s;

// Each handshake that is kept takes a place in the listener's backlog.
constexpr size_t least_kept = 32;
constexpr size_t connections_for_each_kept = 64;

constexpr int max_questions = 128;  // In one tick. Packets wait while the kernel is asked.

// A keepalive, which any phone answers with an ACK. A second SYN-ACK would need the options that went into the cookie.
Bytes build_reminder(const Service& service, const Connection& handshake) {
  Segment reminder = to_phone(service, handshake.flow, handshake.position.sent_next - 1, tcp::ack);
  reminder.ack = handshake.position.received_next;
  reminder.window = UINT16_MAX >> handshake.window_scale;
  if (handshake.has_timestamps) reminder.timestamp = {handshake.timestamp_sent, 0};
  return build_segment(reminder);
}

Bytes build_repeated_syn(const Service& service, const Connection& handshake) {
  return build_from_phone(service, handshake.flow, handshake.position.received_next - 1, tcp::syn);
}

}  // namespace

Stragglers::Stragglers(const Service& service, ConnectionTable& table, Host& host)
    : service_(service), table_(table), host_(host) {
  for (const Connection& connection : table_.places()) {
    if (connection.in_handshake()) watch(connection);
  }
}

void Stragglers::watch(const Connection& handshake) {
  const Instant began{std::chrono::seconds(handshake.phase_began_s)};
  // An inherited one is backdated. It has just been probed, and the kernel ignores a SYN for half a second after that.
  const Duration wait = handshake.adopted ? last_syn_ack + 1s + first_visit : first_visit;
  visits_.push({began + wait, began, table_.ref_to(handshake)});
}

bool Stragglers::tick(bool closing, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel) {
  credit_ =
      std::min(reminders_per_second, credit_ + reminders_per_second * std::chrono::duration<double>(elapsed).count());
  for (; closing && !visits_.empty(); visits_.pop()) let_go(visits_.top().ref);

  for (questions_ = 0; !visits_.empty() && visits_.top().due <= now && questions_ < max_questions;) {
    const Visit visit = visits_.top();
    visits_.pop();
    const Connection* connection = table_.find(visit.ref);
    const Duration age = now - visit.began;
    const bool unfinished = connection != nullptr && connection->in_handshake() && !connection->phone_reset;
    if (unfinished && age < patience && attend(*connection, age, for_kernel)) {
      const Duration gap = connection->can_be_revived() ? 2 * age : std::min(2 * age, longest_watchful_gap);
      visits_.push({now + gap, visit.began, visit.ref});
    } else {
      let_go(visit.ref);
    }
  }
  return questions_ == max_questions;
}

// Returns whether it needs another visit.
bool Stragglers::attend(const Connection& handshake, Duration age, std::vector<Bytes>& for_kernel) {
  const bool needs_no_keeping = age <= last_syn_ack || handshake.can_be_revived();
  if (credit_ < 1 && needs_no_keeping) return true;
  ++questions_;
  const SocketState socket = host_.socket_state(handshake.flow);
  if (socket == SocketState::handshake) {
    if (handshake.can_be_revived() ? age > last_syn_ack : age < earliest_surrender) remind(handshake);
    if (needs_no_keeping) return true;
    if (!keep(handshake)) return false;
    for_kernel.push_back(build_repeated_syn(service_, handshake));
    return true;
  }
  if (socket != SocketState::listening || (age > cookie_lifetime && !handshake.can_be_revived())) return false;
  remind(handshake);
  return true;
}

void Stragglers::remind(const Connection& handshake) {
  if (credit_ < 1) return;
  credit_ -= 1;
  reminders_.push_back(build_reminder(service_, handshake));
}

bool Stragglers::keep(const Connection& handshake) {
  if (kept_.size() < least_kept + table_.live() / connections_for_each_kept) kept_.insert(handshake.serial);
  return kept_.contains(handshake.serial);
}

void Stragglers::let_go(ConnectionRef ref) {
  if (kept_.erase(ref.serial) == 0) return;
  Connection* connection = table_.find(ref);
  if (connection != nullptr && connection->phase == Phase::half_open) table_.erase(*connection);
}

}  // namespace hover
