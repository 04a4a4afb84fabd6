#pragma once

#include "fleet/messages/claim_messages.hpp"

namespace hover {

// In which patches each gate has connections. That is a tenth of the claims or less, and says whom to ask, so a
// starting balancer takes traffic on it while the claims follow. It is given up from the lowest hashes on as they come.
class Outline {
 public:
  void begin() { bins_.resize(bin_count); }

  // `packed` is an outline page's.
  void add(BackendId gate, ByteView packed) {
    read_gaps(packed, [&](uint32_t number) {
      const auto [patch, weight] = PatchSketch::unpack(number);
      if (const uint32_t bin = patch / patches_per_bin; bin >= first_bin_ && bin < bins_.size())
        bins_[bin].push_back({static_cast<uint8_t>(patch % patches_per_bin), weight, gate});
    });
  }

  void drop_below(uint64_t claim) {
    for (; first_bin_ < bins_.size() && (first_bin_ + 1) * claims_per_bin <= claim; ++first_bin_)
      bins_[first_bin_] = Bin();
  }

  // Calls `visit(gate, weight)` for each gate in the claim's patch.
  void for_each_gate(Claim claim, auto visit) const {
    if (!is_open()) return;
    for (const Cell cell : bins_[claim.patch() / patches_per_bin]) {
      if (cell.patch == claim.patch() % patches_per_bin) visit(cell.gate, cell.weight);
    }
  }

  [[nodiscard]] bool is_open() const { return first_bin_ < bins_.size(); }
  [[nodiscard]] bool is_whole() const { return is_open() && first_bin_ == 0; }
  // How many buckets it still covers, which are the last.
  [[nodiscard]] uint32_t buckets() const { return (bins_.size() - first_bin_) * (Claim::buckets / bin_count); }

 private:
  // The ends of so few lists stay in the cache while they are filled, and one is searched in a microsecond or two.
  static constexpr uint32_t bin_count = 4096;
  static constexpr uint32_t patches_per_bin = Claim::patches / bin_count;
  static constexpr uint64_t claims_per_bin = ClaimCursor::complete / bin_count;

  struct Cell {
    uint8_t patch;
    uint8_t weight;
    BackendId gate;
  };
  using Bin = std::vector<Cell>;

  std::vector<Bin> bins_;
  uint32_t first_bin_ = 0;
};

}  // namespace hover
