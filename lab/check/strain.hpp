// What the lab itself did to packets, and how short of CPU its machines were. It explains a failure and excuses none.
#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <span>
#include <string>
#include <vector>

#include "lab/check/records.hpp"

namespace hover::lab {

class Strain {
 public:
  // A connection that broke by waiting too long, and the machines that it crossed. -1 for one that is not known.
  struct LongWait {
    Micros from = 0;
    Micros to = 0;
    std::array<int, 3> machines{};  // Its client's, its balancer's and its backend's.
  };

  Strain() = default;
  // `began` is the scenario's time 0.
  Strain(int machines, Micros began, std::span<const Hindrance> hindrances, std::span<const MachineLoad> loads);

  void add(const LongWait& wait);

  [[nodiscard]] boost::json::object to_json() const;
  // A line on the whole lab, and one for each of the few machines that stand out.
  [[nodiscard]] std::string to_text() const;

 private:
  static constexpr size_t place_count = 5;

  struct Second {
    std::array<uint64_t, place_count> dropped{};
    std::array<Micros, place_count> longest_hold{};
    float busy = 0;
    float stolen = 0;

    void add(const Second& other);
    [[nodiscard]] uint64_t all_dropped() const;
    [[nodiscard]] Micros longest() const;
    [[nodiscard]] bool hindered() const;
    [[nodiscard]] std::string describe() const;
  };
  struct Machine {
    std::vector<Second> seconds;  // From first_second_.
    Second whole;                 // Sums of drops, and the worst of the rest.
    std::array<int64_t, 3> long_waits{};
  };

  [[nodiscard]] int64_t second_of(Micros time) const;
  [[nodiscard]] std::string describe(const Machine& machine) const;

  Micros began_ = 0;
  int64_t first_second_ = 0;  // Before 0, connections are being opened.
  std::vector<Machine> machines_;
  int64_t long_waits_ = 0;
  int64_t long_waits_hindered_ = 0;
};

}  // namespace hover::lab
