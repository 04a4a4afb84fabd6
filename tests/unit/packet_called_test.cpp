#include <gtest/gtest.h>

#include <set>

#include "fleet/base/tagged.hpp"
#include "fleet/base/text.hpp"
#include "fleet/messages/query.hpp"

namespace hover {
namespace {

uint32_t name_of(const std::string& address) { return called_name(parse_address(address).value()); }

TEST(Called, FlowsThatDifferOnlyInTheAddressCalledHashApart) {
  std::set<uint64_t> hashes;
  for (const char* client : {"198.51.100.7", "2001:db8:1::7"}) {
    for (const uint32_t called : {0U, name_of("203.0.113.1"), name_of("203.0.113.2")})
      hashes.insert(hash_flow({3, 4}, {parse_address(client).value(), 40'000, 443, called}).bits);
  }
  EXPECT_EQ(hashes.size(), 6U);
}

TEST(Called, UsualAddressPlansGiveDistinctNamesAndNeverZero) {
  std::set<uint32_t> names{0};
  for (int number = 2; number < 1'002; ++number) {
    names.insert(name_of(fmt::format("2001:db8::{:x}", number)));
    names.insert(name_of(fmt::format("2001:db8:{:x}::1", number)));
    names.insert(name_of(fmt::format("2001:db8:0:{:x}::1", number)));
  }
  EXPECT_EQ(names.size(), 3'001U);
  EXPECT_NE(called_name(Address::of({})), 0U);
}

TEST(Called, ALookupNamesTheAddressCalled) {
  const Lookup question = lookup_for({.source = Address::of({7}), .called = name_of("203.0.113.2")});
  EXPECT_EQ(tagged::decode<Lookup>(tagged::encode(question)).value().flow.called, name_of("203.0.113.2"));
}

}  // namespace
}  // namespace hover
