#include <gtest/gtest.h>

#include "fleet/base/tagged.hpp"

namespace hover {
namespace {

struct Older {
  uint16_t weight = 1;

  static void fields(auto& self, auto& field) { field(1, self.weight); }
  friend bool operator==(const Older&, const Older&) = default;
};

struct Newer {
  uint32_t weight = 0;
  std::string name;
  std::vector<BackendId> ids;
  std::vector<Older> parts;
  std::optional<Older> maybe;
  std::vector<Ipv4> nodes;
  Flow flow;
  std::array<uint8_t, 3> digest{};
  uint64_t nonce = 0;
  std::vector<uint32_t> claims;
  Older nested;
  bool flag = false;

  static void fields(auto& self, auto& field) {
    field(1, self.weight);
    field(2, self.name, 7);
    field(3, self.ids, 300);
    field(4, self.parts);
    field(5, self.maybe);
    field(6, self.nodes);
    field(7, self.flow);
    field(8, self.digest);
    field.fixed(9, self.nonce);
    field.fixed(10, self.claims);
    field(11, self.nested);
    field(12, self.flag);
  }
  friend bool operator==(const Newer&, const Newer&) = default;
};

Newer every_field() {
  return {150,
          "testing",
          std::vector(300, backend_id(9000)),
          {{0}, {2}},
          Older{0},
          {{1}, {0}},
          {Address::of({7}), 8, 9},
          {1, 2, 3},
          ~uint64_t{0},
          {0, 5},
          {0},
          true};
}

TEST(Tagged, WritesProtobufsWireFormat) {
  EXPECT_EQ(tagged::encode(Newer{.weight = 150, .name = "hi", .ids = {backend_id(3), backend_id(270)}}),
            (Bytes{0x08, 0x96, 0x01, 0x12, 2, 'h', 'i', 0x1a, 3, 3, 0x8e, 0x02, 0x5a, 2, 0x08, 1}));
}

TEST(Tagged, EveryKindOfFieldComesBack) {
  EXPECT_EQ(tagged::decode<Newer>(tagged::encode(every_field())), every_field());
}

TEST(Tagged, UnknownFieldsAreSkipped) { EXPECT_EQ(tagged::decode<Older>(tagged::encode(every_field())), Older{150}); }

TEST(Tagged, AMissingFieldIsZero) { EXPECT_EQ(tagged::decode<Older>({}), Older{0}); }

TEST(Tagged, BadFieldsAreRefused) {
  EXPECT_FALSE(tagged::decode<Older>(tagged::encode(Newer{.weight = 65536})));
  EXPECT_FALSE(tagged::decode<Newer>(tagged::encode(Newer{.name = "too long"})));
  EXPECT_FALSE(tagged::decode<Newer>(tagged::encode(Newer{.ids = std::vector<BackendId>(301)})));
  EXPECT_FALSE(tagged::decode<Newer>(Bytes{0x1a, 3, 0x80, 0x80, 0x01})) << "an id of 15 bits";
  EXPECT_FALSE(tagged::decode<Newer>(Bytes{0x0a, 0})) << "bytes for a number";
  EXPECT_FALSE(tagged::decode<Newer>(Bytes{0x12, 5, 'h'})) << "cut short";
  EXPECT_FALSE(tagged::decode<Newer>(Bytes{0x42, 2, 1, 2})) << "a short digest";
}

}  // namespace
}  // namespace hover
