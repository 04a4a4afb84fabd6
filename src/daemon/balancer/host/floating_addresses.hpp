#pragma once

#include <optional>
#include <span>

#include "daemon/alarm.hpp"
#include "os/bpf.hpp"
#include "os/net/links.hpp"
#include "packet/address.hpp"

namespace hover {

// Keeps the filter of bpf/balancer/floating.bpf.cpp on the devices by which clients' packets come.
class FloatingAddresses {
 public:
  // Nothing if the process may not load a program. A host that then gets a service's address is at fault.
  [[nodiscard]] static std::optional<FloatingAddresses> load();

  // An earlier process's filter stays until this one knows the addresses. Throws Error.
  void tend(std::span<const Address> addresses, unsigned threads_device, std::span<const Link> entrances);

 private:
  explicit FloatingAddresses(BpfObject object) : object_(std::move(object)) {}

  BpfObject object_;
  std::vector<Address> addresses_;
  unsigned threads_device_ = 0;
  Alarm alarm_{"this host may be given a service's address again"};
};

}  // namespace hover
