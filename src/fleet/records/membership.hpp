// What the records of a service add up to. Any joined records have a meaning, whatever histories they came from.
#pragma once

#include "fleet/records/schema.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {

struct Membership {
  Backend backend{.state = BackendState::removed};
  // Its drain or removal turned up late. It gets no new connections, but none is reset until someone asks again.
  bool is_held = false;
  bool has_crashed = false;
  BackendId stamped_id = {};  // Its own, unless a join has changed that while its gate had connections.
  Endpoint endpoint;
  MemberTerms terms;

  friend bool operator==(const Membership&, const Membership&) = default;
};

// `row` is a member's, in `records`.
[[nodiscard]] Membership membership_of(const Records& records, const Row& row);
// Nothing if the service has no record of the address.
[[nodiscard]] std::optional<Membership> membership_of(const Records& records, std::string_view service, Ipv4 address);

// Its addresses and ports. Nothing if the service does not exist.
[[nodiscard]] std::optional<ServiceSettings> settings_of(const Records& records, std::string_view service);

// The same of a service whose removal is over. Nothing for any other.
[[nodiscard]] std::optional<ServiceSettings> last_settings_of(const Records& records, std::string_view service);

// Whether its removal turned up late. It then drains, but resets nothing until someone asks again.
[[nodiscard]] bool is_held(const ServiceRecord& service);
[[nodiscard]] ServiceStage stage_of(const ServiceRecord& service);
// Nothing if the service does not exist.
[[nodiscard]] std::optional<ServiceEntry> entry_of(const Records& records, std::string_view service);

}  // namespace hover
