// SPDX-License-Identifier: MIT OR GPL-2.0
// Visits each TCP socket for patience.hpp, and writes a byte for each that release 0.4.0 stamped.
#include "bpf/gate/host.hpp"

extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

// The kernel's arguments to an iterator.
struct SocketVisit {
  void** output;
  bpf_sock* socket;
};

extern "C" [[gnu::section("iter/tcp")]] int hover_patience(SocketVisit* visit) {
  using namespace hover;
  constexpr int user_timeout = 18;         // TCP_USER_TIMEOUT
  constexpr uint32_t most_retries = 25;    // They take 35.4 minutes.
  constexpr uint32_t most_ms = 2'147'000;  // Just under 2^31 microseconds.

  bpf_sock* socket = visit->socket;
  auto* tcp = socket != nullptr ? call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket) : nullptr;
  if (tcp == nullptr) return 0;
  const SocketClock clock = detail::read_clock(tcp);
  if (clock.tick_us != 1 || !StampMark::is_on(clock)) return 0;

  const uint32_t asked_ms = HOVER_FIELD(tcp->inet_conn.icsk_user_timeout);
  const net* host = HOVER_FIELD(reinterpret_cast<const sock_common*>(tcp)->skc_net.net);
  uint32_t value = most_ms;
  if (asked_ms != 0 ? asked_ms > most_ms : HOVER_FIELD(host->ipv4.sysctl_tcp_retries2) > most_retries)
    call<long>(BPF_FUNC_setsockopt, tcp, int{protocol::tcp}, user_timeout, &value, sizeof value);
  call<long>(BPF_FUNC_seq_write, *visit->output, &value, 1);
  return 0;
}
