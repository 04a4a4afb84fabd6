// Bytes and nanoseconds of the commonest messages, positional against tagged (journal/tagged-messages.md).
#include <fmt/core.h>

#include "fleet/channel/message_body.hpp"

namespace hover {
namespace {

// The best of many short runs, so that other work on the core does not count.
double nanoseconds_of(auto work) {
  constexpr int runs = 300;
  constexpr int repeats = 300;
  std::chrono::duration<double, std::nano> best = 1h;
  for (int run = 0; run < runs; ++run) {
    const auto began = std::chrono::steady_clock::now();
    for (int repeat = 0; repeat < repeats; ++repeat) {
      auto result = work();
      asm volatile("" : : "r"(&result) : "memory");
    }
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - began);
  }
  return best.count() / repeats;
}

void print_row(const char* name, const char* codec, auto write, auto read) {
  Bytes body;
  const double writing = nanoseconds_of([&] {
    body.clear();
    write(body);
    return body.data();
  });
  const double reading = nanoseconds_of([&] { return read(body); });
  const Bytes sealed(Knock::envelope_size + body.size());
  fmt::print("| {} | {} | {} | {:.0f} | {:.0f} | {:.0f} |\n", name, codec, body.size(), writing, reading,
             nanoseconds_of([&] { return mac(ControlKey{}, sealed); }));
}

template <typename Positional>
void compare(const char* name, const Positional& positional, const Message& message) {
  print_row(name, "positional", [&](Bytes& out) { Writer(out).write(positional); }, decode<Positional>);
  print_row(
      name, "tagged", [&](Bytes& out) { append_body(out, message); },
      [&](ByteView body) { return read_body(type_of(message), body); });
}

struct PositionalPoll {
  uint32_t serial = 0;
  Version version;
  uint64_t concerns = 0;
  uint16_t members = 0;
  DrainAge drain;
  bool wants_claims = false;
  ClaimCursor cursor;
};

struct PositionalAnswer {
  uint32_t serial = 0;
  Version version;
  std::array<uint16_t, 21> status{};
  ClaimPage claims;
};

void compare_all() {
  const Version version{2, 40'000, digest(Bytes{1})};
  const ClaimCursor cursor{remix(1), 3'000'000, ClaimCursor::complete};
  const Poll poll{70'000, version, 39'000, 1'800, {}, true, cursor};
  compare("Poll", PositionalPoll{}, poll);

  const GateStatus status{true, true, 39'000, {}, 5'000, 3, 1'500'000, remix(2)};
  for (const size_t claims : {size_t{8}, ClaimPage::max_claims}) {
    const ClaimPage page{
        cursor, cursor, PageKind::delta, false, {}, std::vector<Claim>(claims / 2), std::vector<Claim>(claims / 2)};
    compare(fmt::format("Answer, {} claims", claims).c_str(), PositionalAnswer{.claims = page},
            PollAnswer{poll.serial, version, status, page, Checkup{"0.6.0", {}, {remix(3), 500}}});
  }

  const Lookup lookup{remix(4), {Address::of({0xc6336407}), 50'000, 5222}, Proof::seq_and_ack, 1U << 31, 1U << 30};
  compare("Lookup, IPv4", lookup, Query{.lookups = {lookup}});
}

}  // namespace
}  // namespace hover

int main() { hover::compare_all(); }
