#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "lab/check/records.hpp"
#include "lab/scenario/service_plan.hpp"
#include "os/fd.hpp"

namespace hover::lab {

// What sort of device a client is.
struct Handset {
  bool ipv6 = false;
  bool timestamps = true;
  bool keepalive = false;
};

// A socket that has sent its SYN.
struct Line {
  Fd socket;
  FlowId flow = 0;
};

// Moves this thread into one of the two client namespaces of its role.
void enter_client_namespace(bool timestamps);

// Closes a socket without a FIN or a RST.
void vanish(Fd socket);

// Opens one worker's connections to the services, from a few addresses that no other worker uses.
class Dialer {
 public:
  Dialer(int router, int worker, const ServicePlan& services, std::optional<int> only_service);

  // Uses the address and port of `reuse`, unless that is 0 or still taken.
  [[nodiscard]] Line dial(Handset handset, FlowId reuse);
  // The same choice, for a client with no socket.
  [[nodiscard]] FlowId free_flow(Handset handset, FlowId reuse, const std::function<bool(FlowId)>& is_taken);

 private:
  [[nodiscard]] FlowId next_flow(Handset handset);
  [[nodiscard]] Fd open_socket(Handset handset);

  int router_;
  int worker_;
  const ServicePlan& services_;
  std::optional<int> only_service_;
  uint32_t serial_ = 0;
  bool in_timestamps_namespace_ = true;
};

}  // namespace hover::lab
