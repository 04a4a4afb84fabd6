#include "os/store/etcd_sequencer.hpp"

#include <boost/json.hpp>

namespace hover {

namespace json = boost::json;
using namespace etcd_json;

replication::SequencerReply EtcdSequencer::call(const replication::SequencerCall& call) {
  try {
    std::vector<Bytes> records = send(call);
    failures_ = 0;
    return records;
  } catch (const std::exception&) {
    ++failures_;
    return std::nullopt;
  }
}

std::vector<Bytes> EtcdSequencer::send(const replication::SequencerCall& call) {
  // The keys name the term, so a call that was meant for an earlier cluster does no harm.
  const auto key_of = [&](uint64_t sequence) { return key(fmt::format("{:016x}/{:016x}", call.term.token, sequence)); };
  const auto range = [&](uint64_t first, uint64_t end) {
    return json::object{{"key", key_of(first)}, {"range_end", key_of(end)}};
  };
  json::object none_later = range(call.after + 1, UINT64_MAX);
  json::object transaction;
  transaction["failure"].emplace_array().push_back(operation("request_range", none_later));
  none_later["target"] = "CREATE";
  none_later["create_revision"] = 0;
  transaction["compare"].emplace_array().push_back(none_later);
  json::array& writes = transaction["success"].emplace_array();
  if (!call.record.empty()) writes.push_back(put(key_of(call.after + 1), call.record));
  if (call.forget_before > 0) writes.push_back(operation("request_delete_range", range(0, call.forget_before)));

  const Duration timeout = EtcdGateway::timeout_for(std::max(call.record.size(), call.awaited_bytes), failures_);
  const json::object answer = gateway_.post("kv/txn", transaction, timeout);
  std::vector<Bytes> records;
  if (answer.contains("succeeded")) {
    if (!call.record.empty()) records.push_back(call.record);
    padder_.follow(call.record.size());
    // etcd keeps even deleted values until it is told not to.
    if (call.forget_before > 0)
      gateway_.post("kv/compaction", {{"revision", answer.at("header").at("revision")}}, timeout);
    return records;
  }
  for (const json::value& pair : list_in(answer.at("responses").at(0).at("response_range"), "kvs"))
    records.push_back(bytes_in(pair, "value"));
  return records;
}

Ipv4 EtcdSequencer::leader(std::span<const Ipv4> controllers) {
  try {
    const uint64_t id = number_in(gateway_.post("maintenance/status", {}, EtcdGateway::usual_timeout), "leader");
    if (id == leader_id_) return leader_;
    const json::value list = gateway_.post("cluster/member/list", {}, EtcdGateway::usual_timeout);
    leader_id_ = id;
    leader_ = {};
    for (const json::value& member : list_in(list, "members")) {
      if (number_in(member, "ID") != id) continue;
      for (const Ipv4 address : controllers) {
        if (member.at("peerURLs").at(0).as_string() == etcd_url(address, etcd_peer_port)) leader_ = address;
      }
    }
    return leader_;
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace hover
