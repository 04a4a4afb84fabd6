#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hover::lab {

// The machines that judge one run. Each applies every rule to its own clients' connections, and a rule that needs to
// know about all connections pools its figures here. So all must make the same calls in the same order. Only the first
// machine's report is whole. This class is a panel of one.
class Panel {
 public:
  virtual ~Panel() = default;

  // Returns all machines' messages on the first, and its own alone on any other.
  [[nodiscard]] virtual std::vector<std::string> to_first(std::string message) { return {std::move(message)}; }
  // Returns the first machine's message.
  [[nodiscard]] virtual std::string from_first(std::string message) { return message; }

  // Returns all machines' values on the first, and its own alone on any other.
  template <typename Value>
  [[nodiscard]] std::vector<Value> collect(const std::vector<Value>& values) {
    std::string all;
    for (const std::string& part : to_first(pack(values))) all += part;
    return unpack<Value>(all);
  }

  // Returns the first machine's values.
  template <typename Value>
  [[nodiscard]] std::vector<Value> agree_on(const std::vector<Value>& values) {
    return unpack<Value>(from_first(pack(values)));
  }

  // As collect(), in order. Times that lie close together take a byte or two each.
  [[nodiscard]] std::vector<int64_t> collect_sorted(std::vector<int64_t> times);

  // Replaces each count by its sum over the machines.
  void add_up(const std::vector<int64_t*>& counts);

 private:
  template <typename Value>
  static std::string pack(const std::vector<Value>& values) {
    static_assert(std::is_trivially_copyable_v<Value>);
    const auto* bytes = reinterpret_cast<const char*>(values.data());
    return {bytes, bytes + std::span(values).size_bytes()};
  }

  template <typename Value>
  static std::vector<Value> unpack(const std::string& bytes) {
    std::vector<Value> values(bytes.size() / sizeof(Value));
    bytes.copy(reinterpret_cast<char*>(values.data()), std::span(values).size_bytes());
    return values;
  }
};

}  // namespace hover::lab
