#pragma once

#include "control/store/protocol.hpp"
#include "os/store/etcd_padder.hpp"

namespace hover {

// Puts the store's records in order, through one member of etcd. It blocks, and is for one thread.
class EtcdSequencer {
 public:
  EtcdSequencer(Ipv4 member, const TlsFiles& tls) : gateway_(member, tls), padder_(member, tls) {}

  [[nodiscard]] replication::SequencerReply call(const replication::SequencerCall& call);
  // The one of `controllers` whose member leads, if that is known.
  [[nodiscard]] Ipv4 leader(std::span<const Ipv4> controllers);

 private:
  [[nodiscard]] std::vector<Bytes> send(const replication::SequencerCall& call);

  EtcdGateway gateway_;
  EtcdPadder padder_;
  size_t failures_ = 0;  // In a row.
  uint64_t leader_id_ = 0;
  Ipv4 leader_;
};

}  // namespace hover
