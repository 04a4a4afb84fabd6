// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads a listener's queue, and whether any thread is waiting for it, for a BPF program.
#pragma once

#include "bpf/gate/buffer.hpp"
#include "bpf/gate/indexes.hpp"
#include "bpf/gate/layout.hpp"
#include "bpf/gate/tcp/socket.hpp"
#include "packet/gate/tcp/examination.hpp"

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
struct sock_reuseport {
  uint16_t num_socks;
  sock* socks[];
};
// NOLINTEND(readability-identifier-naming)

namespace hover {
namespace detail {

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

// The connection that has waited longest at any of the listeners that share a port, and how many wait in all.
struct Oldest {
  uint32_t name = 0;
  uint32_t since = 0;  // In jiffies.
  uint32_t waiting = 0;

  // It never branches, or Linux 6.12's verifier would follow each mix of listeners. An empty queue reads as zeros.
  HOVER_INLINE void look_at(const void* listener) {
    const auto* queue = struct_around<inet_connection_sock>(listener);
    const request_sock* first = HOVER_FIELD(queue->icsk_accept_queue.rskq_accept_head);
    const auto* request = struct_around<tcp_request_sock>(first);
    const auto* socket = struct_around<tcp_sock>(HOVER_FIELD(first->sk));
    const uint32_t opened = HOVER_FIELD(socket->lsndtime);
    const uint32_t isn = HOVER_FIELD(request->snt_isn);
    uint32_t is_older = (opened - since) >> 31;
    asm("" : "+r"(is_older));
    uint32_t takes = (is_zero(isn | opened) - 1) & -(is_zero(name) | is_older);
    asm("" : "+r"(takes));
    name = (name & ~takes) | ((isn | 1) & takes);
    since = (since & ~takes) | (opened & takes);
    waiting += HOVER_FIELD(struct_around<sock>(listener)->sk_ack_backlog);
  }
};

HOVER_INLINE uint64_t find_oldest(const sock* listener) {
  constexpr uint32_t most_listeners = 256;  // Any more are seen only by chance.
  Oldest oldest;
  const sock_reuseport* group = HOVER_FIELD(listener->sk_reuseport_cb);
  const uint32_t size = group != nullptr ? HOVER_FIELD(group->num_socks) : 0;
  const auto* members =
      reinterpret_cast<const uint8_t*>(group) + HOVER_FIELD_INFO(group->socks, BPF_CORE_FIELD_BYTE_OFFSET);
  any_index(size < most_listeners ? size : most_listeners, [&](uint32_t index) __attribute__((always_inline)) {
    // The verifier allows no index into that array, so each pointer is read as a struct that starts with one.
    const auto* member = struct_around<hlist_node>(members + index * sizeof(void*));
    oldest.look_at(HOVER_FIELD(member->next));
    return false;
  });
  const uint32_t in_group = oldest.waiting;
  oldest.look_at(listener);
  return uint64_t{size != 0 ? in_group : oldest.waiting} << 32 | oldest.name;
}

}  // namespace detail

HOVER_INLINE QueueView view_queue(bpf_sock* listener) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, listener);
  if (tcp == nullptr || listener->state != BPF_TCP_LISTEN) return {};
  const auto* waiters = detail::struct_around<wait_queue_head>(HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_wq));
  const auto* queue = reinterpret_cast<const sock*>(tcp);
  const uint64_t places = uint64_t{HOVER_FIELD(queue->sk_max_ack_backlog)} + 1;
  const auto percent_full = static_cast<uint8_t>(uint64_t{100} * HOVER_FIELD(queue->sk_ack_backlog) / places);
  return {view_listener(listener), !detail::has_sleeper(waiters), percent_full};
}

// QueueView::waiting above QueueView::oldest, for the SocketQuestion at `at`. As a global function its loop is verified
// only once.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] uint64_t hover_find_oldest(__sk_buff* buffer, uint32_t at) {
  Address service;
  Flow flow;
  if (!read_bytes(buffer, at + __builtin_offsetof(SocketQuestion, service), &service, sizeof service) ||
      !read_bytes(buffer, at + __builtin_offsetof(SocketQuestion, flow), &flow, sizeof flow)) {
    return 0;
  }
  bpf_sock* listener = find_socket(buffer, service, flow);
  if (listener == nullptr) return 0;
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, listener);
  const bool listens = tcp != nullptr && listener->state == BPF_TCP_LISTEN;
  const uint64_t oldest = listens ? detail::find_oldest(reinterpret_cast<const sock*>(tcp)) : 0;
  call<long>(BPF_FUNC_sk_release, listener);
  return oldest;
}

}  // namespace hover
