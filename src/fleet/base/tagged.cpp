#include "fleet/base/tagged.hpp"

#include <iterator>
#include <protozero/pbf_reader.hpp>

namespace hover::tagged {
namespace {

using WireType = protozero::pbf_wire_type;

uint64_t key_of(uint32_t tag, WireType type) { return protozero::tag_and_type(tag, type); }

const char* chars_of(ByteView bytes) { return reinterpret_cast<const char*>(bytes.data()); }

ByteView view_of(protozero::data_view data) { return {reinterpret_cast<const uint8_t*>(data.data()), data.size()}; }

void append_raw(Bytes& out, const void* data, size_t size) {
  const auto* first = static_cast<const uint8_t*>(data);
  out.insert(out.end(), first, first + size);
}

}  // namespace

void Writer::varint(uint64_t value) { protozero::write_varint(std::back_inserter(out_), value); }

void Writer::number(uint32_t tag, uint64_t value) {
  varint(key_of(tag, WireType::varint));
  varint(value);
}

void Writer::word(uint32_t tag, uint32_t value) {
  varint(key_of(tag, WireType::fixed32));
  append_raw(out_, &value, sizeof value);
}

void Writer::word(uint32_t tag, uint64_t value) {
  varint(key_of(tag, WireType::fixed64));
  append_raw(out_, &value, sizeof value);
}

void Writer::bytes(uint32_t tag, const void* data, size_t size) {
  varint(key_of(tag, WireType::length_delimited));
  varint(size);
  append_raw(out_, data, size);
}

// Leaves one byte for the length, which is enough for most fields.
Writer::Opening Writer::open(uint32_t tag) {
  const size_t field = out_.size();
  varint(key_of(tag, WireType::length_delimited));
  out_.push_back(0);
  return {field, out_.size()};
}

void Writer::close(Opening opening, bool even_empty) {
  const size_t size = out_.size() - opening.content;
  if (size == 0 && !even_empty) {
    out_.resize(opening.field);
    return;
  }
  std::array<uint8_t, protozero::max_varint_length> length{};
  const int used = protozero::write_varint(length.begin(), size);
  out_[opening.content - 1] = length[0];
  out_.insert(out_.begin() + static_cast<ptrdiff_t>(opening.content), length.begin() + 1, length.begin() + used);
}

bool Reader::next() {
  if (!ok_ || rest_.empty()) return false;
  try {
    protozero::pbf_reader field(chars_of(rest_), rest_.size());
    field.next();
    tag_ = field.tag();
    switch (field.wire_type()) {
      case WireType::varint:
        shape_ = Shape::varint;
        number_ = field.get_uint64();
        break;
      case WireType::fixed32:
        shape_ = Shape::fixed32;
        number_ = field.get_fixed32();
        break;
      case WireType::fixed64:
        shape_ = Shape::fixed64;
        number_ = field.get_fixed64();
        break;
      default:
        shape_ = Shape::bytes;
        bytes_ = view_of(field.get_view());
    }
    rest_ = view_of(field.data());
  } catch (const protozero::exception&) {
    ok_ = false;
  }
  return ok_;
}

// Takes the next number from a packed list.
bool Reader::next_packed() {
  if (!ok_ || bytes_.empty()) return false;
  try {
    const char* at = chars_of(bytes_);
    number_ = protozero::decode_varint(&at, at + bytes_.size());
    bytes_ = bytes_.subspan(at - chars_of(bytes_));
  } catch (const protozero::exception&) {
    ok_ = false;
  }
  return ok_;
}

Address Reader::address() {
  if (bytes_.size() == 4) return Address::from_ipv4(bytes_.data());
  return require(bytes_.size() == 16) ? Address::from_ipv6(bytes_.data()) : Address{};
}

}  // namespace hover::tagged
