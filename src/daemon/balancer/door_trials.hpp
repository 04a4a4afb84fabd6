#pragma once

#include <array>
#include <atomic>

#include "fleet/codec.hpp"
#include "fleet/fitness.hpp"
#include "fleet/services.hpp"
#include "packet/parse.hpp"

namespace hover {

// Replies go round a balancer, so a stateful firewall sees a SYN, an ACK that no answer came before, and an ACK with no
// SYN. A door is tried with one probe of each kind, from its own address.
struct ForwardProbe {
  uint16_t port;
  uint8_t flags;
};
inline constexpr std::array<ForwardProbe, 3> forward_probes = {{{6080, tcp::syn}, {6080, tcp::ack}, {6081, tcp::ack}}};

// Counts the doors of further services to which this host's firewall forwards no probes. There may be thousands, so
// they take turns. A service may be meant for only some clients, so the count is a fault only beside a lower one of
// peers'.
class DoorTrials {
 public:
  static constexpr uint32_t first_seq = 64;  // Lower ones are for the default service.

  struct Result {
    BarredDoors barred;
    std::string example;  // For people.

    friend bool operator==(const Result&, const Result&) = default;
  };

  void follow(const Services& services);
  // Judges the last round's probes, unless a full queue `may_have_lost` them, and returns the next.
  [[nodiscard]] std::vector<Bytes> play_round(bool may_have_lost);
  // For the packet threads.
  void note_arrival(uint32_t seq);

  // Of the last time that every door had its turn.
  [[nodiscard]] const std::optional<Result>& result() const { return result_; }

 private:
  static constexpr size_t doors_per_turn = 64;

  using Doors = std::vector<std::pair<Address, uint16_t>>;

  void end_turn();

  Doors doors_;
  size_t first_ = 0;                                                    // Of this turn's doors.
  int rounds_ = 0;                                                      // In this turn.
  std::array<std::atomic<uint64_t>, forward_probes.size()> arrived_{};  // For each kind, a bit for each door.
  uint64_t missing_ = 0;  // The doors of which some kind has yet to arrive.
  Result next_;
  std::optional<Result> result_;
};

}  // namespace hover
