#include "control/inspect/client_search.hpp"

namespace hover {
namespace {

constexpr Duration patience = 3s;
constexpr Duration ask_interval = 10ms;
constexpr Duration retry_interval = 200ms;
constexpr uint32_t most_gate_tries = 3;
constexpr size_t lookups_at_once = 64;
constexpr size_t lookups_per_page = 8;  // A page costs a balancer far more than a lookup costs a gate.

}  // namespace

void ClientSearch::start(Ticket ticket, const std::vector<Flow>& flows, const std::vector<Ipv4>& balancers,
                         Instant now) {
  Search& search = searches_.emplace_back(ticket, balancers, now + patience);
  for (Flow flow : flows) {
    for (uint32_t port = 0; port <= UINT16_MAX; port += FindClient::ports) {
      flow.client_port = port;
      search.open[++last_serial_] = {flow};
    }
  }
}

void ClientSearch::handle(const ClientFound& found) {
  const std::optional<Question> page = take_question(found.serial);
  if (!page) return;
  for (size_t i = 0; i < std::min(found.client_ports.size(), found.gates.size()); ++i) {
    Flow flow = page->flow;
    flow.client_port = found.client_ports[i];
    searches_.front().open[++last_serial_] = {flow, found.gates[i]};
  }
}

void ClientSearch::handle(const LookupAnswer& answer) {
  const std::optional<Question> question = take_question(answer.serial);
  if (!question || !answer.is_live()) return;
  std::vector<Flow>& held = searches_.front().held;
  if (std::ranges::count(held, question->flow) == 0) held.push_back(question->flow);
}

std::optional<ClientSearch::Question> ClientSearch::take_question(uint64_t serial) {
  if (searches_.empty()) return std::nullopt;
  const auto node = searches_.front().open.extract(serial);
  return node ? std::optional(node.mapped()) : std::nullopt;
}

std::optional<ClientSearch::Result> ClientSearch::tick(Instant now) {
  if (searches_.empty() || now < ask_at_) return std::nullopt;
  ask_at_ = now + ask_interval;
  Search& search = searches_.front();
  const bool full = search.held.size() >= max_flows;
  if (!full && now < search.deadline && !search.balancers.empty() && ask(search, now)) return std::nullopt;

  Result result{search.ticket};
  if (full || std::ranges::all_of(search.open, [](const auto& entry) { return bool{entry.second.gate}; })) {
    std::vector<Flow>& flows = result.flows.emplace(search.held);
    for (const auto& [serial, question] : search.open) {
      if (flows.size() < max_flows && std::ranges::count(flows, question.flow) == 0) flows.push_back(question.flow);
    }
    flows.resize(std::min(flows.size(), max_flows));
  }
  searches_.pop_front();
  return result;
}

bool ClientSearch::ask(Search& search, Instant now) {
  bool awaited = false;
  size_t spent = 0;
  for (auto& [serial, question] : search.open) {
    if (question.gate && question.tries == most_gate_tries && now >= question.ask_at) continue;
    awaited = true;
    if (now < question.ask_at || spent >= lookups_at_once) continue;
    question.ask_at = now + retry_interval;
    ++question.tries;
    spent += question.gate ? 1 : lookups_per_page;
    if (question.gate) {
      channel_.send(question.gate, Query{.lookups = {{serial, question.flow}}});
    } else {
      channel_.send(search.balancers[(serial + question.tries) % search.balancers.size()],
                    Query{.find_client = FindClient{serial, question.flow}});
    }
  }
  return awaited;
}

}  // namespace hover
