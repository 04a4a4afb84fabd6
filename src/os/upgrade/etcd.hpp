// The chain of format 1 in etcd, and the changes of etcd's members that 0.5.0 makes.
#pragma once

#include <boost/json/object.hpp>

#include "os/store/etcd_gateway.hpp"
#include "os/upgrade/etcd_files.hpp"

namespace hover {

struct EtcdMemberInfo {
  uint64_t id = 0;
  std::string peer_url;
  bool learner = false;
  bool started = false;  // It has joined, and announced where it serves.
};

struct EtcdStatus {
  uint64_t member = 0;
  uint64_t leader = 0;
  uint64_t index = 0;  // Its log is committed this far.
};

// The values that name a cluster and the end of its chain.
struct EtcdGlance {
  Bytes founding;
  Bytes head;

  // Its founders have yet to write what it begins with.
  [[nodiscard]] bool is_blank() const { return founding.empty() && head.empty(); }
  friend bool operator==(const EtcdGlance&, const EtcdGlance&) = default;
};

// A member's records do not lead to its head.
struct DamagedChain : std::exception {};

// A blocking client of one member. A call that fails, is refused or takes too long throws HttpFailure.
class EtcdClient {
 public:
  // `timeout` is for the reads that name none.
  EtcdClient(Ipv4 address, const TlsFiles& tls, Duration timeout = EtcdGateway::usual_timeout);

  // May throw DamagedChain.
  [[nodiscard]] StoreReply call(const StoreCall& call, Duration timeout);
  // Names the cluster and gives it its first record, if any, unless that has been done.
  void found(const Founding& cluster, const Bytes& record);

  // A linearizable read, or nothing without a quorum. Only this tells a member cut off one way from a healthy one.
  [[nodiscard]] std::optional<EtcdGlance> glance();

  // As far as this member knows. A learner answers only status().
  [[nodiscard]] std::vector<EtcdMemberInfo> members();
  [[nodiscard]] EtcdStatus status();

  void remove_member(uint64_t id);
  // Returns all the members.
  std::vector<EtcdMemberInfo> add_learner(const std::string& peer_url);
  void promote(uint64_t id);

 private:
  boost::json::object post(const std::string& method, const boost::json::object& body,
                           std::optional<Duration> timeout = std::nullopt);

  EtcdGateway gateway_;
  Duration timeout_;
};

// The store, on one member. For one thread.
class EtcdStore {
 public:
  EtcdStore(Ipv4 member, const TlsFiles& tls) : member_(member, tls) {}

  // May throw DamagedChain.
  [[nodiscard]] StoreReply call(const StoreCall& call);

 private:
  EtcdClient member_;
  size_t failures_ = 0;  // In a row.
  Instant warn_at_;
};

}  // namespace hover
