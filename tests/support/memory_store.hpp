#pragma once

#include <map>

#include "control/upgrade/chain.hpp"

namespace hover {

// The in-memory twin of EtcdStore. Copy it to keep an old disk.
class MemoryStore {
 public:
  StoreReply call(const StoreCall& call) {
    if (call.expected != head_) {
      StoreReply reply{StoreReply::Status::differed};
      for (auto record = records_.upper_bound(call.expected.sequence); record != records_.end(); ++record) {
        reply.records.push_back(record->second);
      }
      return reply;
    }
    if (!call.record.empty()) {
      if (call.whole) records_.clear();
      head_ = call.next();
      records_[head_.sequence] = call.record;
    }
    return {StoreReply::Status::matched};
  }

  [[nodiscard]] const Head& head() const { return head_; }
  [[nodiscard]] size_t size() const { return records_.size(); }

 private:
  Head head_;
  std::map<uint64_t, Bytes> records_;
};

}  // namespace hover
