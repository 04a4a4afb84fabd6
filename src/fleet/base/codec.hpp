// The one encoding of everything that is sent, signed or stored: a struct is its fields in order, an integer is
// big-endian, a bool or enum is its integer, and a vector or string is a 16-bit count and its elements.
// So the order and types of the fields of an encoded struct are part of the format.
#pragma once

#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <cassert>
#include <concepts>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fleet/base/service_port.hpp"
#include "fleet/base/tagged.hpp"

namespace hover {

// All the bytes to the end of a message, with no count. Empty, it leaves the message as it was without the field.
struct Tail {
  Bytes bytes;
};

class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::integral<T>) {
      for (size_t byte = sizeof(T); byte-- > 0;) out_.push_back(static_cast<uint64_t>(value) >> 8 * byte);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }
  template <typename T, size_t Size>
  void write(const std::array<T, Size>& values) {
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const std::vector<T>& values) {
    assert(values.size() <= UINT16_MAX);
    write(static_cast<uint16_t>(values.size()));
    for (const T& value : values) write(value);
  }
  void write(const std::string& text) { write(Bytes(text.begin(), text.end())); }
  void write(const Tail& tail) { out_.insert(out_.end(), tail.bytes.begin(), tail.bytes.end()); }
  void write(const Address& address) {
    write(__builtin_bswap64(address.head));
    write(__builtin_bswap64(address.tail));
  }
  // TCP's is its number alone. No port is zero, so that marks any other.
  void write(const ServicePort& port) {
    if (!port.is_tcp()) write(uint16_t{0}), write(port.protocol);
    write(port.number);
  }

 private:
  Bytes& out_;
};

// Reads what Writer wrote. After the first fault it reads zeros, and ok() is false.
class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] ByteView rest() const { return in_; }

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(take(sizeof(T), static_cast<uint64_t>(last_of(T{}))));
    } else if constexpr (std::integral<T>) {
      value = static_cast<T>(take(sizeof(T), std::same_as<T, bool> ? 1 : UINT64_MAX));
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }
  template <typename T, size_t Size>
  void read(std::array<T, Size>& values) {
    for (T& value : values) read(value);
  }
  template <typename T>
  void read(std::vector<T>& values) {
    values.resize(take(sizeof(uint16_t), in_.size()));
    for (T& value : values) read(value);
  }
  void read(std::string& text) {
    Bytes bytes;
    read(bytes);
    text.assign(bytes.begin(), bytes.end());
  }
  void read(Tail& tail) {
    tail.bytes.assign(in_.begin(), in_.end());
    in_ = {};
  }
  void read(Address& address) {
    address.head = __builtin_bswap64(take(8, UINT64_MAX));
    address.tail = __builtin_bswap64(take(8, UINT64_MAX));
  }
  void read(ServicePort& port) {
    port = static_cast<uint16_t>(take(sizeof port.number, UINT16_MAX));
    if (port.number == 0) read(port.protocol), read(port.number);
  }

 private:
  uint64_t take(size_t size, uint64_t most) {
    ok_ = ok_ && size <= in_.size();
    if (!ok_) return 0;
    uint64_t value = 0;
    for (const uint8_t byte : in_.first(size)) value = value << 8 | byte;
    in_ = in_.subspan(size);
    ok_ = value <= most;
    return ok_ ? value : 0;
  }

  ByteView in_;
  bool ok_ = true;
};

template <typename T>
[[nodiscard]] Bytes encode(const T& value) {
  Bytes out;
  Writer(out).write(value);
  return out;
}

// The value, if `bytes` is exactly one.
template <typename T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
  T value{};
  Reader reader(bytes);
  reader.read(value);
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace hover
