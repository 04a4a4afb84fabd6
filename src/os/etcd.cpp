#include "os/etcd.hpp"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "control/upgrade/ledger.hpp"
#include "fleet/text.hpp"
#include "os/base64.hpp"
#include "os/wait.hpp"

// The gateway writes bytes as base64 and 64-bit numbers as strings, and leaves out whatever is false, zero or empty.
namespace hover {
namespace {

namespace json = boost::json;

constexpr Duration write_timeout = 4s;  // For those that nothing hurries, and a slow disk must not defeat.

std::string key(std::string_view name) { return to_base64(Bytes(name.begin(), name.end())); }
std::string head_key() { return key(etcd_head_key); }
std::string record_key(uint64_t sequence) { return key(fmt::format("{}{:016x}", etcd_record_prefix, sequence)); }

json::object operation(std::string_view kind, json::object request) { return {{kind, std::move(request)}}; }

json::object records_between(uint64_t first, uint64_t end) {
  return {{"key", record_key(first)}, {"range_end", record_key(end)}};
}

json::object is_absent(const std::string& name) {
  return {{"key", name}, {"target", "CREATE"}, {"create_revision", 0}};
}

json::object head_is(const Head& head) {
  if (head == Head{}) return is_absent(head_key());
  return {{"key", head_key()}, {"target", "VALUE"}, {"value", to_base64(encode(head))}};
}

json::object put(const std::string& name, ByteView value) {
  return operation("request_put", {{"key", name}, {"value", to_base64(value)}});
}

json::array append(const StoreCall& call) {
  if (call.record.empty()) return {};
  const Head next = call.next();
  json::array writes;
  writes.push_back(put(head_key(), encode(next)));
  writes.push_back(put(record_key(next.sequence), call.record));
  if (call.whole) writes.push_back(operation("request_delete_range", records_between(0, next.sequence)));
  return writes;
}

const json::array& list_in(const json::value& object, std::string_view name) {
  static const json::array none;
  const json::value* list = object.as_object().if_contains(name);
  return list != nullptr ? list->as_array() : none;
}

uint64_t number_in(const json::value& object, std::string_view name) {
  const json::value* number = object.as_object().if_contains(name);
  return number != nullptr ? std::stoull(std::string(number->as_string())) : 0;
}

Bytes bytes_in(const json::value& pair, std::string_view name) {
  const json::value* text = pair.as_object().if_contains(name);
  return text != nullptr ? from_base64(text->as_string()).value_or(Bytes{}) : Bytes{};
}

Head head_in(const json::value& range) {
  const json::array& heads = list_in(range, "kvs");
  return heads.empty() ? Head{} : decode<Head>(bytes_in(heads.front(), "value")).value_or(Head{});
}

std::vector<EtcdMemberInfo> members_in(const json::value& response) {
  std::vector<EtcdMemberInfo> members;
  for (const json::value& member : list_in(response, "members")) {
    members.push_back({.id = number_in(member, "ID"),
                       .peer_url = std::string(member.at("peerURLs").at(0).as_string()),
                       .learner = member.as_object().contains("isLearner"),
                       .started = !list_in(member, "clientURLs").empty()});
  }
  return members;
}

}  // namespace

std::string etcd_url(Ipv4 address, uint16_t port) { return fmt::format("https://{}:{}", address, port); }

EtcdClient::EtcdClient(Ipv4 address, const TlsFiles& tls, Duration timeout)
    : http_(to_string(address), etcd_client_port, tls), timeout_(timeout) {}

json::object EtcdClient::post(const std::string& method, const json::object& body, std::optional<Duration> timeout) {
  const HttpResponse response = http_.send({.method = "POST", .path = "/v3/" + method, .body = json::serialize(body)},
                                           timeout.value_or(timeout_));
  json::error_code error;
  json::value answer = json::parse(response.body, error);
  if (!answer.is_object()) throw HttpFailure("etcd {}: status {}, and no JSON", method, response.status);
  if (response.status != 200) throw HttpFailure("etcd {}: {}", method, json::serialize(answer.as_object()["message"]));
  return std::move(answer.as_object());
}

StoreReply EtcdClient::call(const StoreCall& call, Duration timeout) {
  json::object transaction;
  transaction["compare"].emplace_array().push_back(head_is(call.expected));
  transaction["success"] = append(call);
  transaction["failure"] =
      json::array{operation("request_range", records_between(call.expected.sequence + 1, UINT64_MAX)),
                  operation("request_range", {{"key", head_key()}})};
  const json::object answer = post("kv/txn", transaction, timeout);

  if (!answer.contains("succeeded")) {
    StoreReply reply{StoreReply::Status::differed};
    for (const json::value& pair : list_in(answer.at("responses").at(0).at("response_range"), "kvs")) {
      reply.records.push_back(bytes_in(pair, "value"));
    }
    const Head head = head_in(answer.at("responses").at(1).at("response_range"));
    const bool from_start = call.expected == Head{};
    const bool complete = reply.records.empty() ? !from_start : !from_start || is_whole(reply.records.front());
    if (!complete || sound_records(reply.records, head) != reply.records.size()) throw DamagedChain();
    return reply;
  }
  try {
    // etcd keeps even deleted values until it is told not to. If this fails, the next whole record tries again.
    if (call.whole) post("kv/compaction", {{"revision", answer.at("header").at("revision")}});
  } catch (const HttpFailure& failure) {
    spdlog::warn("{}", failure.what());
  }
  return {StoreReply::Status::matched};
}

void EtcdClient::found(const Founding& cluster, const Bytes& record) {
  json::array writes = append({.record = record});
  writes.push_back(put(key(etcd_founding_key), encode_checked(cluster)));
  json::object transaction;
  transaction["compare"] = json::array{is_absent(key(etcd_founding_key)), is_absent(head_key())};
  transaction["success"] = std::move(writes);
  post("kv/txn", transaction, write_timeout);
}

std::optional<EtcdGlance> EtcdClient::glance() {
  try {
    const json::value answer =
        post("kv/range", {{"key", key(etcd_founding_key)}, {"range_end", key(etcd_record_prefix)}});
    EtcdGlance glance;
    for (const json::value& pair : list_in(answer, "kvs")) {
      (pair.at("key").as_string() == head_key() ? glance.head : glance.founding) = bytes_in(pair, "value");
    }
    return glance;
  } catch (const HttpFailure&) {
    return std::nullopt;
  }
}

std::vector<EtcdMemberInfo> EtcdClient::members() { return members_in(post("cluster/member/list", {})); }

EtcdStatus EtcdClient::status() {
  const json::value status = post("maintenance/status", {});
  return {number_in(status.at("header"), "member_id"), number_in(status, "leader"), number_in(status, "raftIndex")};
}

void EtcdClient::remove_member(uint64_t id) {
  post("cluster/member/remove", {{"ID", std::to_string(id)}}, write_timeout);
}

std::vector<EtcdMemberInfo> EtcdClient::add_learner(const std::string& peer_url) {
  json::object request{{"isLearner", true}};
  request["peerURLs"].emplace_array().emplace_back(peer_url);
  return members_in(post("cluster/member/add", request, write_timeout));
}

void EtcdClient::promote(uint64_t id) { post("cluster/member/promote", {{"ID", std::to_string(id)}}, write_timeout); }

StoreReply EtcdStore::call(const StoreCall& call) {
  // Once an election has had its time, the call may just be large or the disks slow, so it is given longer.
  const auto rounds = static_cast<int>(std::min<size_t>(failures_ / 3, 3));
  const auto megabytes = static_cast<int>(call.record.size() >> 20);
  try {
    StoreReply reply = member_.call(call, EtcdClient::usual_timeout * (1 + rounds + megabytes));
    failures_ = 0;
    return reply;
  } catch (const DamagedChain&) {
    throw;
  } catch (const std::exception& failure) {
    if (failures_++ == 0) warn_at_ = now() + 5s;
    if (now() > warn_at_) {
      warn_at_ = now() + 1min;
      spdlog::warn("this member of etcd does not answer, so this controller takes no change: {}", failure.what());
    }
    return {StoreReply::Status::unknown};
  }
}

}  // namespace hover
