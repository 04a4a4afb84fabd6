// The encoding of what is sent, signed or stored: protobuf's wire format, for plain structs. A struct states each
// field's tag once:
//
//   struct Poll {
//     uint32_t serial = 0;
//     std::vector<Ipv4> relays;
//     uint64_t nonce = 0;
//
//     static void fields(auto& self, auto& field) {
//       field(1, self.serial);
//       field(2, self.relays, 8);    // A list or string that is longer than this is refused.
//       field.fixed(3, self.nonce);  // Always 4 or 8 bytes, which is shorter for random numbers and lists of them.
//     }
//   };
//
// A field is an unsigned integer, bool, enum, Ipv4, Address, string, array or vector of bytes, another such struct, or
// an optional or vector of any of those. Each enum declares its greatest value by an overload of last_of(). A
// greater one is a fault, unless an overload of stand_in_for() says what a later release's values are to be read as.
//
// A field that is zero or empty is not written, and a missing field reads as zero, whatever its initializer says. Use
// std::optional to tell the two apart. A reader skips tags that it does not know, so a release may add fields, but must
// never reuse a tag. Equal values always encode to equal bytes.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "packet/address.hpp"

namespace hover {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

constexpr BackendId last_of(BackendId /*tag*/) { return backend_id(max_backends - 1); }

}  // namespace hover

namespace hover::tagged {

// Specialise this for a struct that cannot state its own tags.
template <typename T>
struct Tags {
  static void fields(auto& self, auto& field) { T::fields(self, field); }
};

template <>
struct Tags<Flow> {
  static void fields(auto& self, auto& field) {
    field(1, self.client);
    field(2, self.client_port);
    field(3, self.service_port);
    field.fixed(4, self.called);
  }
};

template <typename T>
concept Number = std::unsigned_integral<T> || std::is_enum_v<T>;
template <typename T>
concept Text = std::same_as<T, std::string> || std::same_as<T, Bytes>;
template <typename T>
concept List = !Text<T> && std::same_as<T, std::vector<typename T::value_type>>;
template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept ByteArray = std::same_as<T, std::array<uint8_t, sizeof(T)>>;

// Appends fields to a buffer.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <typename T>
  void operator()(uint32_t tag, const T& value, size_t /*most*/ = 0) {
    if constexpr (Optional<T>) {
      if (value) write(tag, *value, true);
    } else if constexpr (!List<T>) {
      write(tag, value, false);
    } else if constexpr (std::same_as<typename T::value_type, Ipv4>) {
      fixed(tag, value);
    } else if constexpr (Number<typename T::value_type>) {
      const Opening opening = open(tag);
      for (const auto element : value) varint(static_cast<uint64_t>(element));
      close(opening, false);
    } else {
      for (const auto& element : value) write(tag, element, true);
    }
  }

  template <typename T>
  void fixed(uint32_t tag, const T& value, size_t /*most*/ = 0) {
    if constexpr (List<T>) {
      if (!value.empty()) bytes(tag, value.data(), std::span(value).size_bytes());
    } else if (value != 0) {
      word(tag, value);
    }
  }

 private:
  // Where a field of unknown length starts, and where its content does.
  struct Opening {
    size_t field;
    size_t content;
  };

  template <typename T>
  void write(uint32_t tag, const T& value, bool even_zero) {
    if constexpr (Number<T>) {
      if (even_zero || value != T{}) number(tag, static_cast<uint64_t>(value));
    } else if constexpr (std::same_as<T, Ipv4>) {
      if (even_zero || value) word(tag, value.value);
    } else if constexpr (Text<T> || ByteArray<T> || std::same_as<T, Address>) {
      if (even_zero || value != T{}) bytes(tag, value.data(), value.size());
    } else {
      const Opening opening = open(tag);
      Tags<T>::fields(value, *this);
      close(opening, even_zero);
    }
  }

  void varint(uint64_t value);
  void number(uint32_t tag, uint64_t value);
  void word(uint32_t tag, uint32_t value);
  void word(uint32_t tag, uint64_t value);
  void bytes(uint32_t tag, const void* data, size_t size);
  Opening open(uint32_t tag);
  void close(Opening opening, bool even_empty);

  Bytes& out_;
};

// Reads fields from a buffer. It stops at the first fault.
class Reader {
 public:
  // Returns whether `in` is well formed.
  template <typename T>
  [[nodiscard]] static bool read_struct(ByteView in, T& value) {
    Zeroer zeroer;
    Tags<T>::fields(value, zeroer);
    Reader reader(in);
    while (reader.next()) Tags<T>::fields(value, reader);
    return reader.ok_;
  }

  template <typename T>
  void operator()(uint32_t tag, T& value, size_t most = SIZE_MAX) {
    if (tag != tag_) return;
    if constexpr (Optional<T>) {
      value = typename T::value_type{};
      read(*value);
    } else if constexpr (!List<T>) {
      read(value);
    } else if constexpr (std::same_as<typename T::value_type, Ipv4>) {
      fixed(tag, value);
    } else if constexpr (Number<typename T::value_type>) {
      require(shape_ == Shape::bytes);
      while (value.size() <= most && next_packed()) value.push_back(narrowed<typename T::value_type>());
    } else {
      read(value.emplace_back());
    }
    if constexpr (List<T> || Text<T>) require(value.size() <= most);
  }

  template <typename T>
  void fixed(uint32_t tag, T& value, size_t most = SIZE_MAX) {
    if (tag != tag_) return;
    if constexpr (List<T>) {
      constexpr size_t each = sizeof(typename T::value_type);
      if (!require(shape_ == Shape::bytes && bytes_.size() % each == 0 && bytes_.size() / each <= most)) return;
      value.resize(bytes_.size() / each);
      if (!value.empty()) std::memcpy(static_cast<void*>(value.data()), bytes_.data(), bytes_.size());
    } else {
      require(shape_ == (sizeof(T) == 4 ? Shape::fixed32 : Shape::fixed64));
      value = static_cast<T>(number_);
    }
  }

 private:
  enum class Shape : uint8_t { varint, fixed32, fixed64, bytes };

  struct Zeroer {
    template <typename T>
    void operator()(uint32_t /*tag*/, T& value, size_t /*most*/ = 0) {
      if constexpr (Number<T> || Text<T> || List<T> || Optional<T> || ByteArray<T> || std::same_as<T, Ipv4> ||
                    std::same_as<T, Address>) {
        value = T{};
      } else {
        Tags<T>::fields(value, *this);
      }
    }
    static void fixed(uint32_t /*tag*/, auto& value, size_t /*most*/ = 0) { value = {}; }
  };

  explicit Reader(ByteView in) : rest_(in) {}

  template <typename T>
  void read(T& value) {
    if constexpr (Number<T>) {
      if (require(shape_ == Shape::varint)) value = narrowed<T>();
    } else if constexpr (std::same_as<T, Ipv4>) {
      fixed(tag_, value.value);
    } else if (require(shape_ == Shape::bytes)) {
      if constexpr (Text<T>) {
        value.assign(bytes_.begin(), bytes_.end());
      } else if constexpr (ByteArray<T>) {
        if (require(bytes_.size() == value.size())) std::memcpy(value.data(), bytes_.data(), value.size());
      } else if constexpr (std::same_as<T, Address>) {
        value = address();
      } else {
        require(read_struct(bytes_, value));
      }
    }
  }

  template <Number T>
  T narrowed() {
    if constexpr (requires { stand_in_for(T{}); }) {
      if (number_ > static_cast<uint64_t>(last_of(T{}))) return stand_in_for(T{});
    } else if constexpr (std::is_enum_v<T>) {
      require(number_ <= static_cast<uint64_t>(last_of(T{})));
    } else {
      require(number_ <= uint64_t{std::numeric_limits<T>::max()});
    }
    return ok_ ? static_cast<T>(number_) : T{};
  }

  bool require(bool condition) { return ok_ = ok_ && condition; }
  bool next();
  bool next_packed();
  Address address();

  ByteView rest_;
  bool ok_ = true;

  // The field that next() has just found.
  uint32_t tag_ = 0;
  Shape shape_ = Shape::varint;
  uint64_t number_ = 0;
  ByteView bytes_;
};

template <typename T>
void append(Bytes& out, const T& value) {
  Writer writer(out);
  Tags<T>::fields(value, writer);
}

template <typename T>
[[nodiscard]] Bytes encode(const T& value) {
  Bytes out;
  tagged::append(out, value);
  return out;
}

// Nothing if the bytes are malformed, or a field has the wrong type or is out of range.
template <typename T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
  T value{};
  if (!Reader::read_struct(bytes, value)) return std::nullopt;
  return value;
}

}  // namespace hover::tagged
