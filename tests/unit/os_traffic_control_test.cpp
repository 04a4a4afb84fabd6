// Asking about a device's filters gives the right one, and hinders nobody.
#include "os/net/traffic_control.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "support/own_network.hpp"

namespace hover {
namespace {

constexpr unsigned loopback = 1;

class TrafficControl : public ::testing::Test {
 protected:
  static Fd new_program() {
    const std::array<bpf_insn, 2> pass{{{.code = BPF_ALU64 | BPF_MOV | BPF_K}, {.code = BPF_JMP | BPF_EXIT}}};
    return Fd(
        checked(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "pass", "MIT", pass.data(), pass.size(), nullptr), "load"));
  }

  static uint32_t id_of(const Fd& program) {
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    checked(bpf_obj_get_info_by_fd(program.get(), &info, &size), "ask about a program");
    return info.id;
  }

  testing::OwnNetwork network_;
};

TEST_F(TrafficControl, AFilterIsFoundOnlyAtItsOwnPlace) {
  const Fd first = new_program();
  const Fd second = new_program();
  EXPECT_EQ(attached_filter({loopback, Side::ingress, 5}), 0U);
  attach_filter({loopback, Side::ingress, 5}, first.get());
  attach_filter({loopback, Side::ingress, 6}, second.get());
  EXPECT_EQ(attached_filter({loopback, Side::ingress, 5}), id_of(first));
  EXPECT_EQ(attached_filter({loopback, Side::ingress, 6}), id_of(second));
  EXPECT_EQ(attached_filter({loopback, Side::ingress, 7}), 0U);
  EXPECT_EQ(attached_filter({loopback, Side::egress, 5}), 0U);
  EXPECT_EQ(attached_filter({loopback + 100, Side::ingress, 5}), 0U);
}

TEST_F(TrafficControl, AskingNeverKeepsAnOperatorFromDeletingTheQdisc) {
  const FilterPlace place{loopback, Side::ingress, 5};
  const Fd program = new_program();
  const std::jthread gate([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = attached_filter(place);
  });
  bpf_tc_hook qdisc{.sz = offsetof(bpf_tc_hook, parent) + sizeof(bpf_tc_hook::parent),
                    .ifindex = loopback,
                    .attach_point = static_cast<bpf_tc_attach_point>(BPF_TC_INGRESS | BPF_TC_EGRESS)};
  int refusals = 0;
  for (int turn = 0; turn < 50; ++turn) {
    attach_filter(place, program.get());
    refusals += bpf_tc_hook_destroy(&qdisc) != 0 ? 1 : 0;
  }
  EXPECT_EQ(refusals, 0);
}

}  // namespace
}  // namespace hover
