#include "daemon/controller/api/api_blocks.hpp"

#include <ranges>

#include "daemon/controller/api/api.hpp"
#include "daemon/controller/api/api_requests.hpp"
#include "fleet/records/blocks.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr size_t default_limit = 1000;

struct Listing {
  PrefixList list;
  std::optional<Prefix> overlapping;
  size_t limit = default_limit;
};

json::object entry_json(const Prefix& prefix, uint64_t until_s, uint64_t unix_s) {
  return {{"prefix", to_string(prefix)},
          {"left_s", until_s == BundleRecord::for_ever ? json::value() : json::value(until_s - unix_s - 1)}};
}

// The latest request's come first.
json::object list_json(const Records& records, const Listing& wanted, uint64_t unix_s) {
  json::array listed;
  size_t count = 0;
  const std::vector<Row> rows = bundles_in(records, wanted.list);
  for (const Row& row : std::views::reverse(rows)) {
    const auto bundle = record_in<BundleRecord>(row);
    if (!bundle.is_in_force(unix_s)) continue;
    for (const Prefix& prefix : bundle.prefixes()) {
      const std::optional<Prefix>& other = wanted.overlapping;
      if (other && !other->contains(prefix) && !prefix.contains(*other)) continue;
      if (++count <= wanted.limit) listed.push_back(entry_json(prefix, bundle.until_s.value, unix_s));
    }
  }
  json::object object{{"count", count}};
  object["prefixes"] = std::move(listed);
  return object;
}

}  // namespace

json::value blocks_of(const Address& address, const SharedSet& set, uint64_t unix_s) {
  if (!set) return json::array();
  return list_json(set->copy->records, {PrefixList::blocked, Prefix::of(address)}, unix_s).at("prefixes");
}

void Api::prefixes(HttpRequest& request, const Respond& respond) {
  Listing wanted{request.path == "/v1/blocks" ? PrefixList::blocked : PrefixList::exempt};
  if (request.query.contains("prefix")) wanted.overlapping = parse_prefix(request.query["prefix"]);
  if (request.query.contains("limit")) wanted.limit = parse_number("limit", request.query["limit"], max_prefixes);
  read(respond, [wanted](const Controller& controller, bool stale, Instant time) -> Render {
    stale = stale || !controller.knows_time(time);
    return [wanted, stale, set = controller.set(), unix_s = controller.unix_ms(time) / 1000] {
      if (!set) return error_response(503, "this controller has no backend set yet; wait for a quorum of controllers");
      json::object object = list_json(set->copy->records, wanted, unix_s);
      object["stale"] = stale;
      return HttpResponse{.body = json::serialize(object) + "\n"};
    };
  });
}

}  // namespace hover
