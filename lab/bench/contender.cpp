#include "lab/bench/contender.hpp"

#include <bpf/bpf.h>
#include <sched.h>

#include "balancer/balancer.hpp"
#include "balancer/floods/allowances.hpp"
#include "bpf/balancer/pulse.hpp"
#include "fleet/base/text.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

// XDP leaves a SYN whose 5-tuple looks claimed to the process, which offers it to the claimant. One fake in 60 looks
// so, and a flood must not be able to send the process more of them than this.
constexpr double most_syns_passed_up_per_second = 2'000;
constexpr Duration longest_saving = 250ms;  // Of that allowance, while it is not used.

}  // namespace

Contender::Contender(Kind kind, int program_fd, Workload& workload)
    : kind_(kind), program_fd_(program_fd), workload_(workload) {
  if (kind != Kind::other) return;
  Frames syns(tcp::syn);
  for (const Draw& flow : workload.flows()) chosen_.push_back(run(syns.of(flow)).destination);
}

Draw Contender::next(uint32_t part, uint32_t parts) {
  if (workload_.flows().empty()) return workload_.fake();
  auto [draw, index] = workload_.pick(part, parts);
  if (kind_ == Kind::other) draw.backend = chosen_[index];
  return draw;
}

double Contender::time_packets(uint32_t packets) {
  // Drawn beforehand, so that the benchmark's own cache misses do not push the program's tables out.
  std::vector<Draw> draws(packets);
  std::ranges::generate(draws, [&] { return next(); });
  Frames frames(workload_.work() == Work::syn_flood ? tcp::syn : tcp::ack, kind_ == Kind::stateless);
  if (workload_.work() == Work::quic) frames = Frames::of_quic();
  const bool answer_is_known = kind_ == Kind::other ? !chosen_.empty() : kind_ != Kind::noop;

  const Instant began = now();
  uint32_t passed_up = 0;
  double total = 0;
  for (const Draw& draw : draws) {
    const Outcome outcome = run(frames.of(draw));
    total += outcome.nanoseconds;
    ++timed_;
    ++by_action_.at(outcome.action);
    if (workload_.work() == Work::ack_flood && (outcome.action == XDP_DROP || outcome.action == XDP_PASS)) continue;
    if (outcome.action == XDP_PASS && kind_ == Kind::windhover && workload_.work() == Work::syn_flood &&
        workload_.looks_claimed(draw)) {
      ++passed_up;
      continue;
    }
    if (outcome.action != XDP_TX || (answer_is_known && outcome.destination != draw.backend)) {
      throw Error("a packet for {} got XDP action {} and the address {}", draw.backend, outcome.action,
                  outcome.destination);
    }
  }
  if (const Duration took = now() - began;
      passed_up > most_syns_passed_up_per_second * ((took + longest_saving) / 1.0s))
    throw Error("XDP passed {} fake SYNs to the process in {} ms", passed_up, took / 1ms);
  return total / packets;
}

Contender::Outcome Contender::run(const Bytes& frame) const {
  std::array<uint8_t, 256> out{};
  bpf_test_run_opts options{.sz = sizeof options,
                            .data_in = frame.data(),
                            .data_out = out.data(),
                            .data_size_in = static_cast<uint32_t>(frame.size()),
                            .data_size_out = out.size()};
  checked(bpf_prog_test_run_opts(program_fd_, &options), "run an XDP program");
  return {options.retval, options.duration, {load32(&out[ethernet_size + 16])}};
}

ShippedProgram::ShippedProgram(Workload& workload)
    : engine_(TableLayout(workload.config())), memory_(engine_.map_tables()), claims_(engine_.map_claims()) {
  const TableView view = TableLayout(workload.config()).view(memory_.bytes(), claims_.bytes());
  workload.fill(view);
  // The reflector leaves a frame's addresses as they are, so the router has the balancer's own.
  const Mapping pulse = engine_.map_pulse();
  const uint64_t mac = mac_in(load<uint64_t>(Frames(tcp::ack).usual().data()));
  reinterpret_cast<Pulse*>(pulse.bytes().data())->exits.assume_one_router(mac, mac);
  renew_lease(view.tables());
  tending_ = std::jthread([view](const std::stop_token& stop) {
    for (Allowances allowances(view.tables()); !stop.stop_requested();) {
      std::this_thread::sleep_for(Balancer::tick_interval);
      allowances.tick(Balancer::tick_interval);
      renew_lease(view.tables());
    }
  });
}

void pin_to_cpu(unsigned cpu) {
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  checked(sched_setaffinity(0, sizeof only, &only), fmt::format("run on CPU {}", cpu));
}

}  // namespace hover::lab
