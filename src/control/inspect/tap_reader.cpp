#include "control/inspect/tap_reader.hpp"

namespace hover {
namespace {

constexpr Duration turn_interval = 10ms;
constexpr size_t renewals_per_turn = 128;
constexpr size_t fetches_per_turn = 4;
constexpr Duration retry_interval = 100ms;
constexpr Duration renewal_interval = TapOrder::lease / 3;

}  // namespace

void TapReader::include(std::span<const Ipv4> nodes) {
  for (const Ipv4 address : nodes) nodes_.try_emplace(address);
}

void TapReader::stop() {
  if (std::exchange(order_.stops, true)) return;
  for (auto& [address, node] : nodes_) node.ask_at = {};
}

void TapReader::handle(Ipv4 from, const TapReport& report) {
  const auto found = nodes_.find(from);
  if (report.stream != order_.stream || found == nodes_.end()) return;
  Node& node = found->second;
  if (report.state == TapReport::State::forgotten) {
    node = {.lost = node.lost, .is_queued = node.is_queued, .has_gap = true};
    return;
  }
  if (!node.state && node.is_silent()) node.has_gap = true;
  node.unanswered = 0;
  if (node.state != TapReport::State::ended) node.state = report.state;
  node.size = std::max(node.size, report.size);
  node.lost = std::max(node.lost, report.lost);
  if (report.offset <= node.received && node.received - report.offset < report.bytes.size()) {
    node.bytes.insert(node.bytes.end(), report.bytes.begin() + (node.received - report.offset), report.bytes.end());
    node.received = report.offset + report.bytes.size();
  }
  if (!order_.stops || node.state != TapReport::State::open) node.ask_at = turn_at_ + renewal_interval;
  if (!report.bytes.empty() && !node.has_ended() && !std::exchange(node.is_queued, true)) queue_.push_back(from);
}

void TapReader::tick(Instant now) {
  if (now < turn_at_) return;
  turn_at_ = now + turn_interval;
  for (size_t fetches = 0; fetches < fetches_per_turn && !queue_.empty(); queue_.pop_front()) {
    Node& node = nodes_[queue_.front()];
    node.is_queued = false;
    if (node.has_ended()) continue;
    ask(queue_.front(), node, TapOrder::max_reports, now);
    ++fetches;
  }
  size_t renewals = 0;
  for (auto& [address, node] : nodes_) {
    if (now >= node.ask_at && renewals++ < renewals_per_turn) ask(address, node, 1, now);
  }
}

void TapReader::ask(Ipv4 address, Node& node, uint8_t reports, Instant now) {
  if (!node.permit)
    node.permit = Signed<TapPermit>::by(key_, {address, channel_.address(), order_.stream, order_.flow});
  order_.permit = node.permit;
  order_.received = node.received;
  order_.reports = reports;
  order_.has_begun = node.state == TapReport::State::open;
  channel_.send(address, Query{.tap = order_});
  ++node.unanswered;
  node.ask_at = now + (node.is_silent() ? renewal_interval : retry_interval);
}

std::vector<Ipv4> TapReader::silent_nodes() const {
  std::vector<Ipv4> silent;
  for (const auto& [address, node] : nodes_) {
    if (node.is_silent() || (node.has_gap && order_.flow.client)) silent.push_back(address);
  }
  std::ranges::sort(silent, std::less{});
  return silent;
}

bool TapReader::have_all_answered() const {
  return std::ranges::all_of(nodes_, [](const auto& one) { return one.second.state || one.second.is_silent(); });
}

bool TapReader::have_all_ended() const {
  return std::ranges::all_of(nodes_, [](const auto& one) { return one.second.has_ended() || one.second.is_silent(); });
}

}  // namespace hover
