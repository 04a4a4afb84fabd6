#pragma once

#include <functional>

#include "fleet/base/tagged.hpp"

namespace hover::fuzz {

// Gives a value to every tagged field of a struct, so that tests cover a new field with no change of their own.
struct FieldFiller {
  std::function<uint64_t(uint64_t most)> number;
  std::function<size_t()> length;  // Of each list and string.

  template <typename T>
  void operator()(uint32_t tag, T& value, size_t most = SIZE_MAX) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(number(static_cast<uint64_t>(last_of(T{}))));
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(number(std::numeric_limits<T>::max()));
    } else if constexpr (tagged::Optional<T>) {
      if (number(1) != 0) (*this)(tag, value.emplace(typename T::value_type{}));
    } else if constexpr (tagged::List<T>) {
      value.resize(std::min(length(), most));
      for (auto& element : value) (*this)(tag, element);
    } else if constexpr (tagged::Text<T> || tagged::ByteArray<T> || std::same_as<T, Ipv4> || std::same_as<T, Address>) {
      fixed(tag, value, most);
    } else {
      tagged::Tags<T>::fields(value, *this);
    }
  }

  template <typename T>
  void fixed(uint32_t tag, T& value, size_t most = SIZE_MAX) {
    if constexpr (tagged::List<T> || tagged::Text<T>) {
      value.resize(std::min(length(), most));
      for (auto& element : value) fixed(tag, element);
    } else {
      for (std::byte& byte : std::as_writable_bytes(std::span(&value, 1))) byte = static_cast<std::byte>(number(255));
    }
  }
};

}  // namespace hover::fuzz
