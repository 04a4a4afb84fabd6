#include "lab/bench/socket_bench.hpp"

#include <atomic>

#include "daemon/balancer/engines/socket_engine.hpp"
#include "lab/bench/rate.hpp"
#include "lab/fleet/net_namespace.hpp"

namespace hover::lab {
namespace {

// The kernel picks a thread by the source port, so it takes many ports to reach them all.
constexpr size_t ports_per_sender = 32;

void offer(const std::stop_token& stop, const std::vector<Draw>& draws, const Bytes& frame) {
  std::list<UdpSocket> sockets;
  std::list<SendBatch> batches;
  while (sockets.size() < ports_per_sender) batches.emplace_back(sockets.emplace_back(Workload::router, 0));
  std::vector<Bytes> packets(batch_size, Bytes(frame.begin() + ethernet_size, frame.end()));
  for (size_t next = 0; !stop.stop_requested();) {
    for (SendBatch& batch : batches) {
      for (Bytes& packet : packets) {
        draws[next++ % draws.size()].write(packet.data());
        batch.add(Workload::balancer, data_port, packet);
      }
    }
  }
}

void for_each_batch(const std::stop_token& stop, Ipv4 address, auto handle) {
  const UdpSocket socket(address, data_port, UdpSocket::Sharing::between_threads);
  for (ReceiveBatch in; !stop.stop_requested();) {
    const size_t count = in.receive(socket);
    handle(in, count);
    if (count < batch_size) wait_readable({socket.fd()}, 10ms);
  }
}

void forward_barely(const std::stop_token& stop) {
  const UdpSocket sender(Workload::balancer, 0);
  SendBatch out(sender);
  for_each_batch(stop, Workload::balancer, [&](ReceiveBatch& in, size_t count) {
    for (size_t i = 0; i < count; ++i) out.add({load32(&in.bytes(i)[Draw::backend_at])}, data_port, in.bytes(i));
    out.flush();
  });
}

// Stands for all the gates, since every address of 127/8 is this host's.
struct Sink {
  void run(const std::stop_token& stop, const Tables& tables) {
    for_each_batch(stop, Ipv4{}, [&](ReceiveBatch& in, size_t count) {
      received += count;
      for (size_t i = 0; i < count; ++i) {
        const auto bytes = in.bytes(i);
        Label label;
        if (read_label(bytes.data(), bytes.data() + bytes.size(), label) != Drop::none) continue;
        if (tables.route(label.backend).next_hop.value != load32(&bytes[label_size + Draw::backend_at])) ++misplaced;
      }
      // Waking a sleeping reader would cost the forwarder more than forwarding does.
      if (count < batch_size) std::this_thread::sleep_for(200us);
    });
  }

  std::atomic<uint64_t> received = 0;
  std::atomic<uint64_t> misplaced = 0;
};

}  // namespace

double forward_by_sockets(Forwarder forwarder, Workload& workload, const TableView& view, unsigned threads,
                          Duration time) {
  const NetNamespace network = NetNamespace::create();
  const NetNamespace::Visit visit(network);
  network.ip("link set lo up\n");
  std::vector<Draw> draws(Loop::size);
  std::ranges::generate(draws, [&] { return workload.pick().draw; });

  Sink sink;
  ReferralQueue referrals;
  const Screening screening(view.tables(), nullptr);
  std::optional<SocketEngine> engine;
  if (forwarder == Forwarder::windhover)
    engine.emplace(Workload::balancer, std::vector<Ipv4>{}, threads, nullptr, view, referrals, screening);
  std::vector<std::jthread> others;
  for (unsigned i = 0; i < threads; ++i) {
    if (forwarder == Forwarder::bare) others.emplace_back(forward_barely);
    others.emplace_back([&](const std::stop_token& stop) { sink.run(stop, view.tables()); });
  }
  std::this_thread::sleep_for(50ms);  // Until the forwarders are bound, the sink would get what is meant for them.
  for (unsigned i = 0; i < 2 * threads; ++i) others.emplace_back(offer, std::cref(draws), Frames(tcp::ack).usual());

  const double rate = rate_of([&] { return sink.received.load(); }, time);
  if (sink.misplaced != 0) throw Error("{} packets went astray through sockets", sink.misplaced.load());
  return rate;
}

}  // namespace hover::lab
