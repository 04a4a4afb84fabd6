// SPDX-License-Identifier: MIT OR GPL-2.0
// Hears how the sockets of all of a node's endpoints close. A packet can interrupt it, so it has a `slot_map` of its
// own.
#define HOVER_ENDPOINTS
#include "bpf/gate/tcp/closings.bpf.cpp"  // NOLINT(bugprone-suspicious-include)
