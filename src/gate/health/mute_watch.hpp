#pragma once

#include <cstdint>

namespace hover {

// Judges whether one door's SYN-ACKs are being lost.
//
// Anyone can leave SYNs unfinished, but cannot stop other clients from finishing theirs. So a door is judged against
// its own past. It is mute if SYNs come about as usual and far fewer handshakes finish. In a flood, it is mute only if
// none at all has finished for far longer than is usual.
//
// Time is counted in calls of tick(), which should come every 100 ms.
class MuteWatch {
 public:
  void note_answered();
  void note_finished();
  // `is_trusted` says that the door is not on trial, so that what it does now may be taken for usual.
  void tick(bool is_trusted);
  // Forgets all but what is usual.
  void restart();

  [[nodiscard]] bool is_mute() const;
  // Whether most SYNs go unfinished, which a flood can cause too.
  [[nodiscard]] bool may_be_mute() const;

 private:
  // The time since the last handshake finished.
  struct Lull {
    double ticks = 0;
    double answered = 0;
    double ticks_since_answer = 0;  // To its first SYN.
  };

  // The latest clients. Each counts for less as others come.
  struct Recent {
    double answered = 0;
    double finished = 0;
    double usual = 0;  // How many handshakes would finish in that time.
    double ticks_since_answer = 0;
  };

  [[nodiscard]] bool has_stopped() const;
  [[nodiscard]] bool has_slumped() const;

  Lull lull_;
  Recent recent_;
  uint32_t finished_in_tick_ = 0;
  double usual_lull_ = 0;  // In ticks.
  double usual_per_tick_ = 0;
  double ticks_learned_ = 0;
};

}  // namespace hover
