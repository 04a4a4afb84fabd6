// The store's surroundings in memory: etcd, a controller's disk, and a rig that joins several replicas without delay.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "control/store/replica.hpp"

namespace hover::replication {

// The twin of one cluster of etcd.
struct MemorySequencer {
  std::map<uint64_t, Bytes> records;

  std::vector<Bytes> call(const SequencerCall& call) {
    if (!call.record.empty() && records.upper_bound(call.after) == records.end()) {
      records.erase(records.begin(), records.lower_bound(call.forget_before));
      records[call.after + 1] = call.record;
    }
    std::vector<Bytes> later;
    for (auto record = records.upper_bound(call.after); record != records.end(); ++record)
      later.push_back(record->second);
    return later;
  }
};

// The twin of CopyFile. Clear `sure` for a reboot, or when putting back an old `file`.
struct MemoryDisk {
  Bytes file;
  bool sure = false;

  void write(const DiskWrite& write) {
    if (write.replaces) file.clear();
    file.insert(file.end(), write.bytes.begin(), write.bytes.end());
    sure = write.promise.sure;
  }

  [[nodiscard]] SavedCopy load(const ControlKey& key) const {
    SavedCopy saved = read_copy(file, key);
    saved.sure = sure;
    return saved;
  }
};

// Does at once whatever work the replicas ask for. Set a host's `replica` to start it, and call stop() before that
// dies.
class MemoryReplicas {
 public:
  struct Host {
    Replica* replica = nullptr;
    MemoryDisk disk;
    TermRecord etcd;  // Of the member that runs, if any.
    bool cut_off = false;
    Ipv4 cut_from;  // One host that it cannot reach, nor be reached by.
    bool disk_fails = false;
    bool etcd_fails = false;
    bool etcd_cut_off = false;
    uint64_t clock_ms = 1'800'000'000'000;  // At Instant{}.
    Duration lost{};                        // Its clocks are so far behind, since it went back to a snapshot.
    size_t bytes_written = 0;
  };

  std::map<Ipv4, Host> hosts;
  std::map<Term, MemorySequencer> clusters;
  // Stands between the replicas and etcd, if set. It gets the call and the cluster that it is for.
  std::function<SequencerReply(const SequencerCall&, MemorySequencer&)> link;

  void stop(Ipv4 address) {
    hosts[address].replica = nullptr;
    hosts[address].etcd = {};
    std::erase_if(questions_, [&](const auto& one) { return one.second.from == address; });
    for (auto& [ticket, path] : questions_) path.broken = path.broken || path.to == address;
  }

  void turn(Instant now) {
    std::erase_if(questions_, [&](const auto& one) {
      const auto [from, to, broken] = one.second;
      if (!broken && joins(from, to)) return false;
      hosts[from].replica->handle_report(to, std::nullopt, now - hosts[from].lost);
      return true;
    });
    for (auto& [address, host] : hosts) {
      if (host.replica != nullptr) serve(address, host, now);
    }
  }

 private:
  struct Path {
    Ipv4 from;
    Ipv4 to;
    bool broken = false;
  };

  [[nodiscard]] bool joins(Ipv4 from, Ipv4 to) const {
    if (!hosts.contains(to) || hosts.at(to).replica == nullptr) return false;
    if (hosts.at(from).cut_from == to || hosts.at(to).cut_from == from) return false;
    return from == to || (!hosts.at(from).cut_off && !hosts.at(to).cut_off);
  }

  void serve(Ipv4 address, Host& host, Instant true_now) {
    const Instant now = true_now - host.lost;
    Replica::Work work = host.replica->poll(now, host.clock_ms + now.time_since_epoch() / 1ms);
    if (work.write) {
      if (!host.disk_fails) host.disk.write(*work.write);
      host.bytes_written += work.write->bytes.size();
      host.replica->handle_written(!host.disk_fails, now);
    }
    if (work.launch) host.etcd = work.launch->term_record;
    if (host.etcd_fails) host.replica->handle_exit(std::exchange(host.etcd, {}).term);
    if (work.call) {
      const auto votes = [&](Ipv4 member) {
        return joins(address, member) && hosts[member].etcd.term == work.call->term && !host.etcd_cut_off &&
               !hosts[member].etcd_cut_off;
      };
      const size_t voters = std::ranges::count_if(host.etcd.members, votes);
      SequencerReply reply;
      if (voters >= majority_of(host.etcd.members.size())) {
        MemorySequencer& cluster = clusters[work.call->term];
        reply = link ? link(*work.call, cluster) : cluster.call(*work.call);
      }
      host.replica->handle_reply(reply, now);
    }
    for (const auto& [to, question] : work.questions) {
      questions_[++last_ticket_] = {address, to, !joins(address, to)};
      if (joins(address, to)) hosts[to].replica->handle_question(last_ticket_, question, true_now - hosts[to].lost);
    }
    for (auto& [ticket, report] : work.answers) {
      const auto asked = questions_.extract(ticket);
      if (!asked) continue;
      const Host& asker = hosts[asked.mapped().from];
      asker.replica->handle_report(address, std::move(report), true_now - asker.lost);
    }
  }

  std::map<uint64_t, Path> questions_;
  uint64_t last_ticket_ = 0;
};

}  // namespace hover::replication
