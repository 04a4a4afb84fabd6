#include "os/etcd.hpp"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "fleet/text.hpp"
#include "os/base64.hpp"
#include "os/wait.hpp"

// The gateway writes bytes as base64 and 64-bit numbers as strings, and leaves out whatever is false, zero or empty.
namespace hover {
namespace {

namespace json = boost::json;

std::string key(std::string_view name) { return to_base64(Bytes(name.begin(), name.end())); }
std::string head_key() { return key("windhover/head"); }
std::string record_key(uint64_t sequence) { return key(fmt::format("windhover/record/{:016x}", sequence)); }

json::object operation(std::string_view kind, json::object request) { return {{kind, std::move(request)}}; }

json::object records_between(uint64_t first, uint64_t end) {
  return {{"key", record_key(first)}, {"range_end", record_key(end)}};
}

json::object head_is(const Head& head) {
  if (head == Head{}) return {{"key", head_key()}, {"target", "CREATE"}, {"create_revision", 0}};
  return {{"key", head_key()}, {"target", "VALUE"}, {"value", to_base64(encode(head))}};
}

json::array append(const StoreCall& call) {
  if (call.record.empty()) return {};
  const Head next = call.next();
  json::array writes;
  writes.push_back(operation("request_put", {{"key", head_key()}, {"value", to_base64(encode(next))}}));
  writes.push_back(operation("request_put", {{"key", record_key(next.sequence)}, {"value", to_base64(call.record)}}));
  if (call.whole) writes.push_back(operation("request_delete_range", records_between(0, next.sequence)));
  return writes;
}

const json::array& list_in(const json::value& object, std::string_view name) {
  static const json::array none;
  const json::value* list = object.as_object().if_contains(name);
  return list != nullptr ? list->as_array() : none;
}

std::vector<EtcdMemberInfo> members_in(const json::value& response) {
  std::vector<EtcdMemberInfo> members;
  for (const json::value& member : list_in(response, "members")) {
    members.push_back({.id = std::string(member.at("ID").as_string()),
                       .peer_url = std::string(member.at("peerURLs").at(0).as_string()),
                       .learner = member.as_object().contains("isLearner"),
                       .started = !list_in(member, "clientURLs").empty()});
  }
  return members;
}

}  // namespace

std::string etcd_url(Ipv4 address, uint16_t port) { return fmt::format("https://{}:{}", address, port); }

EtcdClient::EtcdClient(Ipv4 address, const TlsFiles& tls) : http_(to_string(address), etcd_client_port, tls) {}

json::object EtcdClient::post(const std::string& method, const json::object& body, Duration timeout) {
  const HttpResponse response =
      http_.send({.method = "POST", .path = "/v3/" + method, .body = json::serialize(body)}, timeout);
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
  transaction["failure"].emplace_array().push_back(
      operation("request_range", records_between(call.expected.sequence + 1, UINT64_MAX)));
  const json::object answer = post("kv/txn", transaction, timeout);

  if (!answer.contains("succeeded")) {
    StoreReply reply{StoreReply::Status::differed};
    for (const json::value& pair : list_in(answer.at("responses").at(0).at("response_range"), "kvs")) {
      reply.records.push_back(from_base64(pair.at("value").as_string()).value_or(Bytes{}));
    }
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

bool EtcdClient::has_quorum() {
  try {
    post("kv/range", {{"key", head_key()}});
    return true;
  } catch (const HttpFailure&) {
    return false;
  }
}

std::vector<EtcdMemberInfo> EtcdClient::members() { return members_in(post("cluster/member/list", {})); }

std::string EtcdClient::leader_id() {
  const json::object status = post("maintenance/status", {});
  return status.contains("leader") ? std::string(status.at("leader").as_string()) : "";
}

void EtcdClient::remove_member(const std::string& id) { post("cluster/member/remove", {{"ID", id}}); }

std::vector<EtcdMemberInfo> EtcdClient::add_learner(const std::string& peer_url) {
  json::object request{{"isLearner", true}};
  request["peerURLs"].emplace_array().emplace_back(peer_url);
  return members_in(post("cluster/member/add", request));
}

void EtcdClient::promote(const std::string& id) { post("cluster/member/promote", {{"ID", id}}); }

EtcdStore::EtcdStore(const std::vector<Ipv4>& members, const TlsFiles& tls) {
  for (const Ipv4 member : members) members_.emplace_back(member, tls);
}

StoreReply EtcdStore::call(const StoreCall& call) {
  // Once every member has failed, the call may just be large or the disks slow, so each round waits longer.
  const auto rounds = static_cast<int>(std::min<size_t>(failures_ / members_.size(), 3));
  const auto megabytes = static_cast<int>(call.record.size() >> 20);
  try {
    StoreReply reply = members_[current_].call(call, EtcdClient::usual_timeout * (1 + rounds + megabytes));
    failures_ = 0;
    return reply;
  } catch (const HttpFailure& failure) {
    if (failures_++ == 0) warn_at_ = now() + 5s;
    if (now() > warn_at_) {
      warn_at_ = now() + 1min;
      spdlog::warn("no member of etcd answers, so no change can be made: {}", failure.what());
    }
    current_ = (current_ + 1) % members_.size();
    return {StoreReply::Status::unknown};
  }
}

}  // namespace hover
