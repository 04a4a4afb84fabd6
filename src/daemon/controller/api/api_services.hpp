// Services in the API's requests and answers (docs/api.md).
#pragma once

#include <boost/json/object.hpp>

#include "control/changes/change.hpp"
#include "control/view.hpp"

namespace hover {

// These two throw Error, naming the field and the fix.
[[nodiscard]] std::optional<std::string> pool_in(const boost::json::object& object);
// Nothing if the request is not about services.
[[nodiscard]] std::optional<std::vector<ServiceEdit>> service_edits_in(const boost::json::object& request, Op op);

// Adds the lists `services` and `pools`.
void add_services_json(boost::json::object& answer, const FleetView& view);

}  // namespace hover
