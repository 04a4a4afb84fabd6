#include "control/inspect/explainer.hpp"

#include <algorithm>

namespace hover {
namespace {

constexpr Duration ask_interval = 100ms;
constexpr Duration patience = 500ms;
constexpr size_t questions_per_interval = 4096;

bool complete(const FlowReport& report) {
  const auto answered = [](const auto& entry) { return entry.second.has_value(); };
  return std::ranges::all_of(report.balancers, answered) && std::ranges::all_of(report.gates, answered);
}

}  // namespace

void Explainer::start(Ticket ticket, const std::vector<Flow>& flows, const std::vector<Ipv4>& balancers, Instant now) {
  Inquiry inquiry{.ticket = ticket, .first_serial = next_serial_, .ask_at = now, .deadline = now + patience};
  next_serial_ += flows.size();
  for (const Flow& flow : flows) {
    FlowReport& report = inquiry.reports.emplace_back(flow);
    for (const Ipv4 balancer : balancers) report.balancers[balancer];
  }
  inquiries_.push_back(std::move(inquiry));
}

void Explainer::handle(Ipv4 from, const Explanation& explanation) {
  FlowReport* report = find(explanation.serial);
  if (report == nullptr) return;
  report->balancers[from] = explanation;
  for (const auto* named : {&explanation.syn_goes_to, &explanation.tracked, &explanation.claimants}) {
    for (const Ipv4 gate : *named) {
      if (report->gates.try_emplace(gate).second)
        channel_.send(gate, Query{.lookups = {{explanation.serial, report->flow}}});
    }
  }
}

void Explainer::handle(Ipv4 from, const LookupAnswer& answer) {
  if (FlowReport* report = find(answer.serial)) report->gates[from] = answer;
}

std::vector<std::pair<Ticket, std::vector<FlowReport>>> Explainer::take_finished(Instant now) {
  std::vector<std::pair<Ticket, std::vector<FlowReport>>> finished;
  std::erase_if(inquiries_, [&](Inquiry& inquiry) {
    if (now < inquiry.deadline && !std::ranges::all_of(inquiry.reports, complete)) return false;
    finished.emplace_back(inquiry.ticket, std::move(inquiry.reports));
    return true;
  });
  if (now >= refill_at_) {
    refill_at_ = now + ask_interval;
    asked_ = 0;
  }
  for (Inquiry& inquiry : inquiries_) {
    if (now < inquiry.ask_at || asked_ >= questions_per_interval) continue;
    inquiry.ask_at = now + ask_interval;
    asked_ += inquiry.reports.size() * (inquiry.reports.front().balancers.size() + 1);
    ask(inquiry);
  }
  return finished;
}

void Explainer::ask(const Inquiry& inquiry) {
  uint64_t serial = inquiry.first_serial;
  for (const FlowReport& report : inquiry.reports) {
    for (const auto& [balancer, answer] : report.balancers) {
      if (!answer) channel_.send(balancer, Query{.explain = Explain{serial, report.flow}});
    }
    for (const auto& [gate, answer] : report.gates) {
      if (!answer) channel_.send(gate, Query{.lookups = {{serial, report.flow}}});
    }
    ++serial;
  }
}

FlowReport* Explainer::find(uint64_t serial) {
  for (Inquiry& inquiry : inquiries_) {
    const uint64_t index = serial - inquiry.first_serial;
    if (index < inquiry.reports.size()) return &inquiry.reports[index];
  }
  return nullptr;
}

}  // namespace hover
