#include "os/upgrade/etcd.hpp"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "control/upgrade/ledger.hpp"
#include "fleet/base/text.hpp"
#include "os/http/base64.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

namespace json = boost::json;
using namespace etcd_json;

constexpr Duration write_timeout = 4s;  // For those that nothing hurries, and a slow disk must not defeat.

std::string head_key() { return key(etcd_head_key); }
std::string record_key(uint64_t sequence) { return key(fmt::format("{}{:016x}", etcd_record_prefix, sequence)); }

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

json::array append(const StoreCall& call) {
  if (call.record.empty()) return {};
  const Head next = call.next();
  json::array writes;
  writes.push_back(put(head_key(), encode(next)));
  writes.push_back(put(record_key(next.sequence), call.record));
  if (call.whole) writes.push_back(operation("request_delete_range", records_between(0, next.sequence)));
  return writes;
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

EtcdClient::EtcdClient(Ipv4 address, const TlsFiles& tls, Duration timeout)
    : gateway_(address, tls), timeout_(timeout) {}

json::object EtcdClient::post(const std::string& method, const json::object& body, std::optional<Duration> timeout) {
  return gateway_.post(method, body, timeout.value_or(timeout_));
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
  try {
    StoreReply reply = member_.call(call, EtcdGateway::timeout_for(call.record.size(), failures_));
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
