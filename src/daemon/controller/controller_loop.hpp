#pragma once

#include <functional>
#include <mutex>

#include "control/controller.hpp"
#include "daemon/controller/store/replica_host.hpp"
#include "daemon/controller/store/saved_observations_file.hpp"
#include "daemon/controller/witness.hpp"
#include "daemon/metrics.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover {

// Joins a Controller to its socket, its store and the clock. The controller lives on the thread that calls run(); other
// threads reach it through post() and ask().
class ControllerLoop {
 public:
  using Job = ReplicaHost::Job;
  using Question = std::function<void(Controller&, Ticket, Instant)>;
  using Reader = std::function<void(const Controller&, Controller::Answer, Instant)>;

  ControllerLoop(const Controller::Options& options, Controller::Store store, const UdpSocket& socket,
                 const std::filesystem::path& state_dir);

  void post(Job job);
  // `question` makes a request under the ticket that it is given, and `reader` gets the answer.
  void ask(Question question, Reader reader);

  // The default service, and all the services, that are in force. Any thread may ask.
  [[nodiscard]] Service service() const;
  [[nodiscard]] SharedServices services() const;

  // Only between calls of run().
  void set_keys(const NodeKeys& keys, const SigningKey& signing);
  void set_witness(Witness witness) { witness_ = std::move(witness); }

  // Returns when a signal comes. Throws Error if the store holds what this version cannot read.
  Signals::Request run(const Signals& signals, ReplicaHost& store);

 private:
  void turn(ReplicaHost& store);
  void notice_settings();
  void note_signature();

  std::filesystem::path signed_with_path_;
  Bytes signed_with_;  // As that file has it.
  Controller controller_;
  SavedObservationsFile saved_observations_;
  std::optional<ServiceSettings> in_file_;
  uint64_t settings_changed_at_ = 0;
  const UdpSocket& socket_;
  ReceiveBatch incoming_;
  SendBatch outgoing_{socket_};
  MetricsServer metrics_;
  std::optional<Witness> witness_;
  Instant news_at_;
  Ticket last_ticket_ = 0;
  absl::flat_hash_map<Ticket, Reader> readers_;

  mutable std::mutex mutex_;
  InForce in_force_;
  std::vector<Job> jobs_;
  Doorbell doorbell_;
};

}  // namespace hover
