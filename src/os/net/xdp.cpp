#include "os/net/xdp.hpp"

#include <bpf/libbpf.h>
#include <linux/genetlink.h>
#include <linux/if_link.h>

#include <system_error>

#include "os/net/netlink.hpp"

namespace hover {

AttachedXdp attached_xdp(unsigned device_index) {
  const auto held_in = [&](int mode) {
    uint32_t id = 0;
    checked(bpf_xdp_query_id(static_cast<int>(device_index), mode, &id), "ask for a device's XDP program");
    return id;
  };
  const uint32_t generic = held_in(XDP_FLAGS_SKB_MODE);
  return generic != 0 ? AttachedXdp{generic, true} : AttachedXdp{held_in(XDP_FLAGS_DRV_MODE)};
}

void attach_native_xdp(unsigned device_index, int program_fd) {
  quieten_libbpf();
  std::ignore = take_kernels_reason();
  const int error = -bpf_xdp_attach(static_cast<int>(device_index), program_fd, XDP_FLAGS_DRV_MODE, nullptr);
  if (error == 0) return;
  const std::string reason = take_kernels_reason();
  throw Error("the driver refuses XDP: {} ({}). \"Network cards\" in networks.md has the remedies",
              reason.empty() ? "`dmesg` may say why" : reason, std::generic_category().message(error));
}

void detach_xdp(unsigned device_index, AttachedXdp program) {
  const uint32_t mode = program.generic ? XDP_FLAGS_SKB_MODE : XDP_FLAGS_DRV_MODE;
  checked(bpf_xdp_detach(static_cast<int>(device_index), mode, nullptr), "remove the XDP program");
}

bool sends_for_other_devices(unsigned device_index) {
  // From <linux/netdev.h>, which Debian 12 lacks.
  constexpr uint8_t get_device = 1;
  constexpr uint16_t index_attribute = 1;
  constexpr uint16_t features_attribute = 3;
  constexpr uint64_t ndo_xmit = 4;

  Netlink netlink(NETLINK_GENERIC);
  const auto answer_to = [&]<typename Number>(uint16_t attribute, Number value) {
    const int error = netlink.finish([&](const nlmsghdr& answer) {
      if (const nlattr* found = find_attribute<genlmsghdr>(answer, attribute))
        std::memcpy(&value, mnl_attr_get_payload(found), sizeof value);
    });
    if (is_shortage(error)) fail("ask what a driver can do", error);
    return value;
  };
  mnl_attr_put_strz(netlink.begin(GENL_ID_CTRL, NLM_F_ACK, genlmsghdr{CTRL_CMD_GETFAMILY, 1}), CTRL_ATTR_FAMILY_NAME,
                    "netdev");
  const uint16_t family = answer_to(CTRL_ATTR_FAMILY_ID, uint16_t{0});
  if (family == 0) return false;
  mnl_attr_put_u32(netlink.begin(family, NLM_F_ACK, genlmsghdr{get_device, 1}), index_attribute, device_index);
  return (answer_to(features_attribute, uint64_t{0}) & ndo_xmit) != 0;
}

}  // namespace hover
