#pragma once

#include "control/inspect/tap_reader.hpp"
#include "fleet/messages/traffic.hpp"

namespace hover {

// The balancers' summaries, added up.
struct FleetTraffic {
  TrafficTally tally;
  std::vector<Ipv4> silent;
};

// Its sender repeats it while the capture is to go on.
struct CaptureRequest {
  std::string id;
  Flow flow;
  // So many bytes of packets have reached the sender. Without it, the capture is to begin.
  std::optional<uint64_t> received;
  bool stops = false;
};

struct CaptureProgress {
  enum class State : uint8_t { starting, running, ended };

  State state = State::starting;
  Bytes packets;  // Whole ones, from `received` on.
  uint64_t lost = 0;
  std::vector<Ipv4> silent;
};

// The controller's part in `hover top` and `hover capture`. Neither needs a quorum, and nothing of them is stored.
class TrafficWatch {
 public:
  using Surveyed = std::function<void(const std::shared_ptr<const FleetTraffic>&)>;

  // `key` is read whenever an order is signed, so that it can be rotated.
  TrafficWatch(Channel& channel, const SigningKey& key, uint64_t seed)
      : channel_(channel), key_(key), next_stream_(seed) {}

  // A later tick calls `done`. Those who ask at about the same time share one survey.
  void survey(std::span<const Ipv4> balancers, Surveyed done);
  // Throws Error if another capture is running, or this one has lapsed.
  [[nodiscard]] CaptureProgress capture(const CaptureRequest& request, std::span<const Ipv4> nodes, Instant now);

  void handle(Ipv4 from, const TapReport& report);
  void tick(Instant now);

 private:
  struct Capture {
    std::string id;
    TapReader reader;
    Instant asked_at;
    uint64_t received = 0;
    Bytes packets;
    uint64_t lost = 0;
  };

  void finish_survey(Instant now);
  void collect_packets(Bytes& from_node);

  Channel& channel_;
  const SigningKey& key_;
  uint64_t next_stream_;
  std::optional<TapReader> survey_;
  std::vector<Surveyed> surveyors_;
  Instant next_survey_at_;
  std::optional<Capture> capture_;
};

}  // namespace hover
