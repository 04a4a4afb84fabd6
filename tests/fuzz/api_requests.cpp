// Any request is either refused with an Error, or applied and stored without harm.
#include "daemon/controller/api/api_requests.hpp"
#include "fleet/set/in_force.hpp"

#include <string>

#include "control/changes/draft.hpp"
#include "fuzz/input.hpp"

namespace hover {
namespace {

const Change first_add{.op = Op::add, .targets = {{Ipv4{0x01010101}}}, .request_id = "first"};

void apply_and_store(const Change& change) {
  Archive archive;
  Viewer viewer;
  Draft draft(archive, viewer, 1'800'000'000'000, 1);
  draft.open_epoch();
  draft.seed({.ipv6 = {1, 1}, .ports = {443}});
  draft.add(first_add);
  draft.add(change);
  archive.apply(read_commit(write_commit(draft.commit().value())));
  fuzz::require(Archive::from(archive.whole()).version() == archive.version());
}

}  // namespace
}  // namespace hover

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  const std::string text(data, data + size);
  const FleetConfig fleet{.service = {.ports = {443}}};
  const auto apply = [&](const std::string& body) {
    const Change change = parse_change(body, fleet);
    apply_and_store(change);
  };
  using fuzz::attempt;
  attempt([&] { apply(text); });
  attempt([&] { apply(R"({"op": "apply", "backends": ["1.1.1.1", )" + text + "]}"); });
  attempt([&] { apply(R"({"op": "settings", "ipv4": "2.2.2.2", "add_ports": [443], )" + text + "}"); });
  attempt([&] { apply(R"({"op": "add_service", "service": "a", "ipv4": "2.2.2.2", "ports": [443], )" + text + "}"); });
  attempt([&] { apply(R"({"op": "split", "service": "default", "force": true, "split": {)" + text + "}}"); });
  attempt([&] { return parse_restore(text, fleet.service, "fleet"); });
  attempt([&] { return parse_rebalance(text); });
  attempt([&] { return parse_addresses(text); });
  attempt([&] { return parse_flows(text, "", *in_force(nullptr, fleet).services, default_name); });
  return 0;
}
