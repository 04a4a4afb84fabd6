#pragma once

#include <algorithm>
#include <boost/beast/core/flat_buffer.hpp>

namespace hover::http_detail {

// The buffer through which every byte from a peer is read. Beast's own limits leave out chunk headers and trailers, and
// apply the head's to each read by itself. A read that needs more than was allowed fails with `buffer_overflow`.
class MeteredBuffer : public boost::beast::flat_buffer {
 public:
  static constexpr size_t most_head_bytes = size_t{8} << 10;

  // Beast reads no more at a time than there is room for.
  explicit MeteredBuffer(size_t read_bytes) { reserve(read_bytes); }

  void allow_head() { allow(most_head_bytes); }
  void allow_body(size_t most_body_bytes) { allow(most_body_bytes + most_body_bytes / 8 + most_head_bytes); }
  [[nodiscard]] bool is_used_up() const { return allowed_ == 0; }

  // Beast takes its buffer by type, so it calls these two.
  [[nodiscard]] size_t max_size() const { return std::min(most_held_bytes, size() + allowed_); }
  void commit(size_t count) {
    allowed_ -= count;
    boost::beast::flat_buffer::commit(count);
  }

 private:
  // Beast throws from a field of 64 KiB.
  static constexpr size_t most_held_bytes = size_t{48} << 10;

  // What has been read ahead counts too.
  void allow(size_t bytes) { allowed_ = bytes - std::min(bytes, size()); }

  size_t allowed_ = 0;
};

}  // namespace hover::http_detail
