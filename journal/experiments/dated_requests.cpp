// What a request costs a controller: the time to rule on it and apply it, and the bytes of its commit.
#include <chrono>

#include "control/changes/draft.hpp"

namespace hover {
namespace {

struct Store {
  Archive archive;
  Viewer viewer;
  size_t requests = 0;

  size_t ask(Change change) {
    change.request_id = std::to_string(++requests);
    Draft draft(archive, viewer, 1'800'000'000'000, 1);
    if (archive.is_empty()) draft.open_epoch();
    draft.add(change);
    const Bytes commit = write_commit(draft.commit().value_or(Commit{}));
    archive.apply(read_commit(commit));
    return commit.size();
  }
};

void measure(uint32_t services, uint32_t members) {
  Store store;
  std::vector<Target> list;
  for (uint32_t address = 1; address <= members; ++address) list.push_back({{address}});
  for (uint32_t service = 0; service < services; ++service) {
    store.ask({.targets = list, .service = std::to_string(service)});
  }
  for (const Change& change : {Change{.op = Op::weight, .targets = {{{1}, 2}}, .service = "0"},
                               Change{.op = Op::apply, .targets = list, .service = "0"}}) {
    constexpr int rounds = 20;
    size_t bytes = 0;
    const auto began = std::chrono::steady_clock::now();
    for (int round = 0; round < rounds; ++round) bytes = store.ask(change);
    fmt::print("{} x {}: {} takes {:.2f} ms and {} bytes\n", services, members, to_string(change.op),
               (std::chrono::steady_clock::now() - began) / 1.0ms / rounds, bytes);
  }
}

}  // namespace
}  // namespace hover

int main() {
  hover::measure(1, 20);
  hover::measure(1000, 20);
  hover::measure(1, 1800);
  hover::measure(1, 16'000);
}
