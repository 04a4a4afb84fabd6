// Whatever a node is sent, it takes only a copy that was signed, and each of its answers fits a datagram.
#include "fleet/set/set_exchange.hpp"
#include "fuzz/input.hpp"
#include "unit/requests.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  static const std::vector keys{verifying_key({{9}})};
  static const std::pair<SharedCopy, SharedCopy> copies = [] {
    Requests store;
    store.add({1}, 12);
    const SharedCopy before = store.copy();
    store.drain({1});
    return std::pair(before, store.copy());
  }();
  const auto& [older, newer] = copies;
  CopyPart part{.head = newer->head, .scope = {{service_document(default_name)}}};
  add_new_pages(part.pages, newer->records, older->records);
  const CopyRequest request{older->version, {}, {{older->records.root()->prefix.then(0)}}, {{fleet_document()}}};

  FuzzedDataProvider input(data, size);
  Channel channel({1}, {ControlKey{}}, 1);
  SetExchange exchange(channel, keys, input.ConsumeBool() ? Ipv4{1} : Ipv4{});
  exchange.adopt(older);
  Instant now;
  const auto tell = [&]<typename Body>(const Body& sample) {
    const auto body = tagged::decode<Body>(fuzz::edited(tagged::encode(sample), input));
    if (body) exchange.handle({.from = {2}, .message = *body}, now);
  };
  for (int step = 0; step < 4 && input.remaining_bytes() > 0; ++step) {
    input.ConsumeBool() ? tell(part) : tell(request);
    exchange.tick(now += 1s);
    exchange.offer(std::array{Ipv4{3}}, {}, now);
  }
  const std::vector<Row> rows = exchange.set()->copy->records.rows();
  const SharedCopy& named = exchange.version() == older->version ? older : newer;
  fuzz::require(std::ranges::all_of(rows, [&](const Row& row) { return named->records.find(row.key) == row; }));
  for (const Datagram& datagram : channel.take_outgoing()) fuzz::require(datagram.bytes.size() <= max_message_size);
  return 0;
}
