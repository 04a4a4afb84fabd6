// The rules that keep a mistaken change from taking a service down. Each check throws Error to refuse the change.
#pragma once

#include "control/changes/change.hpp"

namespace hover {

// A refusal that is not a plain conflict.
class Refusal : public Error {
 public:
  Refusal(Ruling ruling, const Error& error) : Error(error), ruling_(ruling) {}
  [[nodiscard]] Effect effect() const { return {ruling_, what()}; }

 private:
  Ruling ruling_;
};

[[noreturn]] void refuse_as_unknown(Ipv4 address);
[[noreturn]] void refuse_as_full(size_t most);

// `what` is to have the address, such as "a backend".
void check_not_a_node(const Change& change, std::string_view what, Ipv4 address);
// Before a newcomer gets the id that `former` had.
void check_rested(const Change& change, const Backend& former);
// Whether the change can give a backend a weight or a pool, so that check_weights() applies.
[[nodiscard]] inline bool sets_weights(const Change& change) {
  return change.op == Op::add || change.op == Op::apply || change.op == Op::weight;
}
// Checks what a change makes of the set. `settings` are the service's after it.
void check_result(const Change& change, const BackendSet& before, const BackendSet& after,
                  const std::optional<ServiceSettings>& settings);

// How the members and the stamps of two sets differ.
[[nodiscard]] Effect compare_members(const BackendSet& before, const BackendSet& after);

// A list, or a removal of several backends, may take away half of the active weight at most. `where` begins the reason.
[[nodiscard]] bool has_capacity_rule(const Change& change);
void check_half_stays(uint64_t lost, uint64_t active, std::string_view where);

}  // namespace hover
