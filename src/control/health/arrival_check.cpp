#include "control/health/arrival_check.hpp"

#include <algorithm>
#include <cmath>

namespace hover {
namespace {

constexpr size_t clients_in_all = 1'024;
constexpr size_t most_of_one_gate = 256;
constexpr double least_clients = 8;
constexpr Duration sample_life = 3s;
constexpr double standard_errors = 3;

}  // namespace

uint16_t ArrivalCheck::sample_size(size_t gates) {
  return std::min(1 + clients_in_all / std::max<size_t>(gates, 1), most_of_one_gate);
}

ArrivalCheck::Verdict ArrivalCheck::judge(double share, Instant now) {
  absl::erase_if(samples_, [&](const auto& one) { return now - one.second.second > sample_life; });
  if (samples_.empty()) return Verdict::pending;
  double asked = 0;
  double answered = 0;
  for (const auto& [gate, heard] : samples_) {
    asked += heard.first.asked;
    answered += heard.first.answered;
  }
  if (asked < least_clients) return Verdict::too_few_clients;
  // If hardly any balancer is missing, the question is only whether the fleet itself is cut off from the clients.
  const double needed = share > largest_telling_share
                            ? asked / 2
                            : share * asked + standard_errors * std::sqrt(asked * share * (1 - share));
  return answered >= std::min(needed, asked) ? Verdict::here : Verdict::elsewhere;
}

}  // namespace hover
