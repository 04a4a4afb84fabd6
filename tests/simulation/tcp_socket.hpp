#pragma once

#include <map>
#include <tuple>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/time.hpp"
#include "packet/gate/tcp/socket_view.hpp"

namespace hover::sim {

// A segment that was parsed, and whose checksum is right.
struct Incoming : Packet {
  // Throws Violation if the fleet has damaged it.
  explicit Incoming(ByteView bytes);

  std::optional<uint32_t> peer_clock;  // Its timestamp, if it has one.
  ByteView payload;
};

struct FlowOrder {
  static auto key(const Flow& flow) {
    return std::tuple(flow.client_port, flow.service_port, flow.client.head, flow.client.tail, flow.called);
  }
  bool operator()(const Flow& left, const Flow& right) const { return key(left) < key(right); }
};

// The RST that a host sends for a segment that it has no use for.
[[nodiscard]] Segment reset_for(const Incoming& in);

// One end of a connection, by Linux's rules: retransmission, PAWS (RFC 7323), and challenge ACKs for SYNs and inexact
// RSTs (RFC 5961). It has no congestion control, and backs off to 3.2 s and not 120, so that trials end soon.
// Each byte of a stream is a function of its place and the client's first number, so the receiver can check it.
//
// After any call, send take_outgoing(). Call tick() at due().
class TcpSocket {
 public:
  enum class State : uint8_t { syn_sent, syn_received, established, time_wait, closed };
  enum class Ending : uint8_t { none, finished, reset, wrong_bytes };

  static constexpr uint32_t receive_window = 65'535;

  struct Setup {
    Segment header;  // The addresses, ports and window of all that it sends.
    uint32_t isn = 0;
    std::optional<uint32_t> timestamp_offset;  // Without one, it does not use timestamps.
    bool is_behind_pf = false;
  };

  // Sends a SYN.
  TcpSocket(Setup setup, Instant now);
  // Answers a SYN, or with a cookie takes the ACK that follows one.
  TcpSocket(Setup setup, const Incoming& first, Instant now);

  void receive(const Incoming& in, Instant now);
  // Returns whether it retransmitted.
  bool tick(Instant now);

  void write(uint32_t bytes, Instant now);
  void close(Instant now);
  void abort(Instant now);
  // As iPhones do, it leaves the timestamp out.
  void send_keepalive(Instant now);

  // In TIME_WAIT, whether this SYN is certainly of a new connection.
  [[nodiscard]] bool yields_to(const Incoming& syn) const;

  // What a gate reads in it while it is open.
  [[nodiscard]] SocketView view() const;

  [[nodiscard]] std::vector<Segment> take_outgoing() { return std::exchange(outgoing_, {}); }
  [[nodiscard]] uint32_t read() { return std::exchange(unread_, 0); }

  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Ending ending() const { return ending_; }
  [[nodiscard]] bool peer_closed() const { return peer_closed_; }
  [[nodiscard]] bool is_closing() const { return closing_; }
  [[nodiscard]] int retries() const { return retries_; }
  [[nodiscard]] uint32_t isn() const { return setup_.isn; }
  [[nodiscard]] uint32_t peer_isn() const { return peer_isn_; }
  [[nodiscard]] uint32_t acked() const { return acked_; }
  [[nodiscard]] uint32_t send_next() const { return send_next_; }
  [[nodiscard]] uint32_t receive_next() const { return receive_next_; }

 private:
  void receive_in_syn_sent(const Incoming& in, Instant now);
  [[nodiscard]] bool receive_in_syn_received(const Incoming& in, Instant now);
  [[nodiscard]] bool validate(const Incoming& in, Instant now);
  void take_ack(uint32_t ack, Instant now);
  void take_data(const Incoming& in, Instant now);
  void meet(const Incoming& in, uint32_t peer_isn);

  [[nodiscard]] uint32_t timestamp(Instant now) const;
  [[nodiscard]] bool echo_is_plausible(const Incoming& in, Instant now) const;
  Segment& emit(uint8_t flags, uint32_t seq, Instant now);
  uint32_t emit_from(uint32_t seq, Instant now);
  void push(Instant now);
  void challenge(const Incoming& in, Instant now);
  void arm(Instant now);
  void end(Ending ending);

  Setup setup_;
  State state_;
  bool is_client_ = false;
  Ending ending_ = Ending::none;
  uint32_t first_timestamp_;
  uint32_t acked_ = setup_.isn;
  uint32_t send_next_ = setup_.isn + 1;
  uint32_t written_ = setup_.isn + 1;
  uint32_t recover_ = setup_.isn;  // What was in flight at the last timeout.
  uint32_t peer_isn_ = 0;
  uint32_t receive_next_ = 0;
  std::map<uint32_t, uint32_t> ahead_;  // Data past a gap: where it starts and ends, counted from peer_isn_.
  uint32_t recent_timestamp_ = 0;
  uint32_t unread_ = 0;
  int retries_ = 0;
  uint32_t timeouts_ = 0;  // In all.
  uint16_t stalls_ = 0;
  Instant recent_at_;  // When `recent_timestamp_` came.
  uint32_t segments_in_ = 0;
  Instant first_timeout_at_;
  bool closing_ = false;
  bool closed_first_ = false;
  bool peer_closed_ = false;
  Instant due_ = Instant::max();
  Instant next_challenge_;
  std::vector<Segment> outgoing_;
};

}  // namespace hover::sim
