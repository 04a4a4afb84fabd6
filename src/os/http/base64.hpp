// By OpenSSL: libsodium's takes constant time, which is slow for a record of megabytes.
#pragma once

#include <openssl/evp.h>

#include <string>
#include <string_view>

#include "fleet/base/codec.hpp"

namespace hover {

[[nodiscard]] inline std::string to_base64(ByteView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), bytes.data(), static_cast<int>(bytes.size())));
  return text;
}

[[nodiscard]] inline std::optional<Bytes> from_base64(std::string_view text) {
  Bytes bytes(text.size() + 1);
  const int size =
      EVP_DecodeBlock(bytes.data(), reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;  // Which it decodes as zeros.
  if (size < padding) return std::nullopt;
  bytes.resize(size - padding);
  return bytes;
}

}  // namespace hover
