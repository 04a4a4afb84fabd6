// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads a listener's queue, and whether any thread is waiting for it, for a BPF program.
#pragma once

#include "daemon/gate/bpf_socket.hpp"
#include "packet/examination.hpp"

// NOLINTBEGIN(readability-identifier-naming)
struct wait_queue_entry {
  void* func;  // The field before it is named `private`.
  list_head entry;
};
struct eventpoll {
  wait_queue_head wq;
};
struct epitem {
  eventpoll* ep;
};
struct eppoll_entry {
  epitem* base;
  wait_queue_entry wait;
};
// NOLINTEND(readability-identifier-naming)

extern "C" [[gnu::section(".ksyms")]] void* bpf_rdonly_cast(const void*, uint32_t);

namespace hover {
namespace detail {

// The struct that has `field` at `offset`. The kernel makes reading it safe, whatever is there.
template <typename Struct>
HOVER_INLINE const Struct* struct_around(const void* field, uint32_t offset = 0) {
  const Struct* const type = nullptr;
  return static_cast<const Struct*>(bpf_rdonly_cast(static_cast<const uint8_t*>(field) - offset, HOVER_TYPE_ID(*type)));
}

// A thread in accept(), poll() or select() has an entry of its own, and one in epoll_wait() sleeps on its epoll's
// queue. A signal that stops it takes it off either.
HOVER_INLINE bool has_sleeper(const wait_queue_head* queue) {
  constexpr int most_entries = 16;
  [[maybe_unused]] const wait_queue_entry* const any_entry = nullptr;
  [[maybe_unused]] const eppoll_entry* const any_epoll = nullptr;
  const list_head* const end = HOVER_FIELD(&queue->head);
  const list_head* next = HOVER_FIELD(queue->head.next);
  for (int seen = 0; seen < most_entries && next != end; ++seen, next = HOVER_FIELD(next->next)) {
    const auto* entry =
        struct_around<wait_queue_entry>(next, HOVER_FIELD_INFO(any_entry->entry, BPF_CORE_FIELD_BYTE_OFFSET));
    const auto* owner = reinterpret_cast<const uint64_t*>(HOVER_FIELD(&entry->func)) - 1;
    if (*owner != 0) return true;
    const auto* epoll =
        struct_around<eppoll_entry>(entry, HOVER_FIELD_INFO(any_epoll->wait, BPF_CORE_FIELD_BYTE_OFFSET));
    const epitem* item = HOVER_FIELD(epoll->base);
    const eventpoll* poller = HOVER_FIELD(item->ep);
    if (HOVER_FIELD(poller->wq.head.next) != HOVER_FIELD(&poller->wq.head)) return true;
  }
  return false;
}

}  // namespace detail

HOVER_INLINE QueueView view_queue(bpf_sock* listener) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, listener);
  if (tcp == nullptr || listener->state != BPF_TCP_LISTEN) return {};
  const auto* oldest =
      detail::struct_around<tcp_request_sock>(HOVER_FIELD(tcp->inet_conn.icsk_accept_queue.rskq_accept_head));
  const bool is_empty = HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_ack_backlog) == 0;
  const auto* waiters = detail::struct_around<wait_queue_head>(HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_wq));
  return {view_listener(listener), !detail::has_sleeper(waiters), is_empty ? 0 : HOVER_FIELD(oldest->snt_isn) | 1};
}

}  // namespace hover
