#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "lab/check/panel.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/plan.hpp"
#include "lab/fleet/stream.hpp"

// Files between the machines of a lab, over its own fabric. `space` is this machine's operator.
namespace hover::lab {

// The first machine's socket is bound, or listens. Any other's is connected to it.
[[nodiscard]] Fd socket_to_first_machine(const NetNamespace& space, int type, int machine);

// Says on the first machine which others it is waiting for.
void tell_of_wait(const std::vector<int>& machines, std::string_view to_do);
inline constexpr Duration notable_wait = 10s;

// The first machine's connections with the others, or another's with the first. All must make the same calls.
// The first goes on without a machine that stops answering. Any other throws.
class Transfers final : public Panel {
 public:
  // Chooses files by their names. An empty one takes all.
  using Choice = std::function<bool(const std::string& name)>;

  Transfers(const Plan& plan, const NetNamespace& space);

  // From now on a machine is lost if it is silent for half a minute. Those in `gone` are not waited for.
  void watch(const std::vector<int>& gone);
  // On the first machine: those whose records are missing from the verdict, in whole or in part.
  [[nodiscard]] const std::set<int>& lost() const { return lost_; }

  // Gives every other machine the first one's copy of a folder.
  void spread(const std::filesystem::path& folder, const Choice& chosen = {});
  // Merges into the first machine's folder those of the others.
  void gather(const std::filesystem::path& folder, const Choice& chosen = {});
  // Moves what is in `parcels`/N straight into machine N's `folder`. It returns once every machine has all of its own.
  void deal(const std::filesystem::path& parcels, const std::filesystem::path& folder);

  std::vector<std::string> to_first(std::string message) override;
  std::string from_first(std::string message) override;

  // The last call. A machine's tunnel ends with its process, so it must stay until the first has its last message.
  void part();

 private:
  // Runs `work` with each of its streams at once.
  void with_each(std::string_view to_do, const std::function<void(int machine, Stream& stream)>& work);
  // Returns the machines that did not take theirs.
  [[nodiscard]] std::vector<int> send_parcels(const std::filesystem::path& parcels,
                                              const std::vector<int>& machines) const;

  bool first_;
  const Plan& plan_;
  const NetNamespace& space_;
  std::map<int, Stream> streams_;  // By machine.
  std::set<int> lost_;
};

}  // namespace hover::lab
