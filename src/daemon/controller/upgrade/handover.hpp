// Which format a controller runs in, and how its state folder passes from one to the other.
//
// `hover upgrade finish` commits a closing record to the store of format 1. 0.5.0 cannot read that record, so it can
// commit nothing after it. Each controller then imports its own disk, and format 2's usual recovery joins the results.
#pragma once

#include <atomic>
#include <thread>

#include "daemon/controller/store/store_host.hpp"

namespace hover {

[[nodiscard]] bool starts_in_format_1(const std::filesystem::path& state_dir);

// Watches for a reason to leave the format that the controller runs in.
class Handover {
 public:
  Handover(StoreHost::Options options, bool in_format_1);

  // On the controller's thread. Once this is true, end the controller and its StoreHost, and call convert().
  [[nodiscard]] bool is_due(Controller& controller, Instant time);
  // If it is killed part way, the next start is in the old format, and comes to the same decision.
  void convert(const ControlKey& key) const;

 private:
  enum class Peers : uint8_t { unknown, in_format_1, have_format_2_data };

  void scout(const std::stop_token& stop);

  const StoreHost::Options options_;
  const bool in_format_1_;
  std::optional<Instant> closed_at_;
  std::atomic<bool> curious_ = false;
  std::atomic<Peers> peers_ = Peers::unknown;
  std::jthread thread_;
};

}  // namespace hover
