#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fleet/base/build_packet.hpp"
#include "lab/check/spans.hpp"
#include "lab/traffic/dialer.hpp"

namespace hover::lab {

// The client's end of one TCP connection, with Linux's timers and its rules for resets and old timestamps, behind pf.
// It has no SACK, no window scaling and a fixed congestion window. It makes no system call: each method appends the
// segments to send, without their addresses, and tick() must be called at due().
class LightTcp {
 public:
  using Output = std::vector<Segment>;

  // What a segment or a timer means to the application.
  struct News {
    bool connected = false;
    std::string_view bytes;
    std::optional<Ending> ending;
  };

  LightTcp(Handset handset, uint32_t first_seq, Micros now, Output& out);

  void send(std::string_view bytes, Micros now, Output& out);
  void hang_up(Micros now, Output& out);
  void abort(Micros now, Output& out) const;
  [[nodiscard]] News receive(const Packet& packet, std::string_view payload, Micros now, Output& out);
  [[nodiscard]] News tick(Micros now, Output& out);
  [[nodiscard]] Micros due() const { return due_; }

 private:
  [[nodiscard]] Segment segment(uint32_t seq, uint8_t flags, Micros now) const;
  [[nodiscard]] Segment segment_from(uint32_t seq, Micros now) const;
  [[nodiscard]] News finish_handshake(const Packet& packet, Micros now, Output& out);
  [[nodiscard]] bool is_dropped_by_pf(const Packet& packet, Micros now) const;
  void take_ack(const Packet& packet, Micros now);
  void transmit(Micros now, Output& out);
  void restart_timer(Micros now);

  Handset handset_;
  bool open_ = false;
  bool owes_fin_ = false;  // From hang_up() until the FIN is acknowledged.
  uint8_t retries_ = 0;
  uint16_t window_ = 0;
  uint32_t acknowledged_;
  uint32_t next_;
  uint32_t expected_ = 0;
  uint32_t echo_ = 0;
  Micros echo_at_ = 0;
  Micros dialed_at_;
  Micros timeout_ = one_second;
  Micros due_ = end_of_time;
  std::string queue_;  // The bytes from acknowledged_ on.
};

}  // namespace hover::lab
