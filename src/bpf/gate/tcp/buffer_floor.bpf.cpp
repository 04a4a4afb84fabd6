// SPDX-License-Identifier: MIT OR GPL-2.0
// Enlarges the receive buffers that are too small for their splices. See daemon/gate/host/buffer_floor.hpp.
#include "bpf/gate/tcp/living.hpp"
#include "bpf/gate/tcp/socket.hpp"

extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

// It runs for every TCP socket of the namespace. No program on a packet's path may set a socket's options.
extern "C" [[gnu::section("iter/tcp")]] int hover_gate_floor(sock_common* const* arguments) {
  using namespace hover;
  constexpr int socket_level = 1;    // SOL_SOCKET
  constexpr int receive_buffer = 8;  // SO_RCVBUF
  constexpr int window_clamp = 10;   // TCP_WINDOW_CLAMP, which TCP lowered to fit the small buffer.
  const sock_common* any = arguments[1];
  auto* socket = any != nullptr ? call<sock*>(BPF_FUNC_skc_to_tcp_sock, any) : nullptr;
  if (socket == nullptr) return 0;
  const auto* splice = call<Splice*>(BPF_FUNC_sk_storage_get, &hover_splices_1, socket, 0ULL, 0ULL);
  if (splice == nullptr || !splice->is_shrunk(HOVER_FIELD(socket->sk_rcvbuf))) return 0;
  int size = Splice::least_buffer;
  call<long>(BPF_FUNC_setsockopt, socket, socket_level, receive_buffer, &size, sizeof size);  // The kernel doubles it.
  call<long>(BPF_FUNC_setsockopt, socket, int{protocol::tcp}, window_clamp, &size, sizeof size);
  return 0;
}
