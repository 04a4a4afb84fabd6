#pragma once

#include "daemon/gate/containers/container.hpp"
#include "daemon/metrics.hpp"

namespace hover {

// Gives each of this node's endpoints a Container, from when the set lists it until it has left and has no connections.
// It takes their messages from the host's gate, and tells the host's programs which id is behind which door.
//
// An endpoint whose namespace is missing gets an empty one meanwhile. So it has a gate like any other, which says that
// no server listens, confirms a drain, and resets the clients of a namespace that has gone.
class Containers {
 public:
  Containers(const NodeOptions& options, const GatePrograms& programs, LinuxBackend& host, const Doorbell& bell,
             uint64_t machine);
  Containers(const Containers&) = delete;
  ~Containers();

  // Call it in each turn of the loop, after the host's. Returns when to call it at the latest.
  Instant turn(Instant now);

  [[nodiscard]] GateCounts counts() const;
  void describe(Metrics& metrics, Instant now) const;

 private:
  struct Loaded {
    std::shared_ptr<EndpointPrograms> programs;
    Fd closings;
    bool is_pinned = false;
  };

  // At most one of `opening`, `open` and `closing` is set.
  struct Entry {
    SharedEndpoint endpoint;
    std::optional<BackendId> id;  // None once it is another's.
    bool is_member = true;
    Alarm alarm;
    std::future<std::unique_ptr<Container>> opening;
    std::unique_ptr<Container> open;
    std::future<void> closing;
    uint64_t inode = 0;  // Of its namespace, in all three stages. Zero for an empty one.
    Instant look_at = Instant::min();
    std::optional<Instant> finished_at;
  };

  std::shared_ptr<EndpointPrograms> programs_for(std::optional<GateLayout> layout);
  void pin_closings();
  bool deliver(const Received& message, Instant now);
  void follow(const SignedSet& set);
  // Returns false once the entry is done with.
  bool advance(Entry& entry, Instant now);
  [[nodiscard]] Netns find_namespace(const Entry& entry) const;
  void begin_opening(Entry& entry);
  void begin_closing(Entry& entry, bool for_good);
  [[nodiscard]] bool has_moved(Entry& entry) const;
  void publish_doors();

  Container::Node node_;
  Mapping doors_;
  std::mutex loaded_mutex_;
  std::map<uint32_t, Loaded> loaded_;  // By the tables' rows.
  std::future<void> preloading_;
  SharedSet set_;
  std::map<Ipv4, Entry> entries_;  // By alias.
  std::map<BackendId, uint64_t> published_;
  size_t busy_ = 0;  // Entries that are opening.
  GateCounts closed_counts_;
};

}  // namespace hover
