#pragma once

#include "daemon/gate/backend.hpp"
#include "daemon/gate/containers/endpoint_programs.hpp"
#include "daemon/gate/containers/side_door.hpp"

namespace hover {

// One endpoint in one namespace: its door, its slot and its gate. What it sets up outlives it, unless it is closed.
class Container {
 public:
  // What all of a node's share.
  struct Node {
    const NodeOptions& options;
    const GatePrograms& programs;
    LinuxBackend& host;
    const Doorbell& bell;
    uint64_t machine = 0;
    Netns netns = Netns::own();
    // The programs for tables of that size, or for new ones. Any thread may ask.
    std::function<std::shared_ptr<EndpointPrograms>(std::optional<GateLayout>)> programs_for;
  };

  // These two wait for the kernel, so call them on another thread than the rest. They throw Error.
  Container(const Node& node, SharedEndpoint endpoint, Netns netns);
  void close();

  // Throws Error if the tables are another fleet's.
  void start();
  void follow(SharedEndpoint endpoint);
  void handle(const Received& message, Instant now);
  // Does what is due by `soon`, and returns when more will be.
  Instant turn(Instant now, Instant soon);

  // Otherwise its gate learns only at leisure that the last connection has ended.
  void hurry_socket_dump() { programs_->view().tables->lost_notice.set(1); }

  [[nodiscard]] Instant tick_at() const { return backend_->tick_at(); }
  // None until its programs are in place.
  [[nodiscard]] std::optional<SideDoor> door() const;
  [[nodiscard]] bool is_set_up() const { return is_set_up_; }
  [[nodiscard]] bool is_inherited() const { return slot_->is_inherited(); }
  [[nodiscard]] Gate& gate() { return backend_->gate(); }
  [[nodiscard]] GateCounts counts() const { return programs_->counts(); }

 private:
  void mend_door();
  void set_target_ports() const;

  const Node& node_;
  SharedEndpoint endpoint_;
  Ipv4 alias_;
  Netns netns_;
  NodeOptions options_;
  std::atomic<uint64_t> door_ = 0;
  std::optional<Slot> slot_;
  std::optional<GatePrograms> programs_;
  std::optional<LinuxBackend> backend_;
  std::future<HostSetup::Outcome> setting_up_;
  bool is_set_up_ = false;
  bool is_due_ = false;
};

}  // namespace hover
