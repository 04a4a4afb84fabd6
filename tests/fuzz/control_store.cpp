// A replica survives whatever its disk holds, etcd returns, or another controller says.
#include "control/store/replica.hpp"
#include "fuzz/input.hpp"

namespace {

using namespace hover;
using namespace hover::replication;

struct LastBytes : Contents {
  Bytes last;

  void replace(ByteView whole) override { last.assign(whole.begin(), whole.end()); }
  void apply(ByteView edit, bool /*mine*/) override { replace(edit); }
  [[nodiscard]] Bytes whole() const override { return last; }
  [[nodiscard]] Bytes join(std::span<const CopyParts> copies, Doubt /*doubt*/) const override {
    fuzz::require(!copies.empty());
    return last;
  }
};

template <typename T>
T like(const T& sample, FuzzedDataProvider& input) {
  return tagged::decode<T>(fuzz::edited(tagged::encode(sample), input)).value_or(sample);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const std::vector<Ipv4> all = {{1}, {2}, {3}};
  const TermRecord term_record{{1, 1}, all, {}, 3};
  const Copy copy{{term_record.term, 1, 1, 1}, {{1}}};
  const Record record{{term_record.term, 2, 2, 1}, 1};
  Bytes file;
  append_entry(file, like(CopyEntry{term_record, copy}, input), {});
  SavedCopy saved = read_copy(fuzz::edited(file, input), {});
  saved.sure = !input.ConsumeBool();

  LastBytes contents;
  Replica replica({all.front(), all}, saved, contents);
  for (Instant now = Instant{} + 1s; now < Instant{} + 3s; now += 100ms) {
    replica.handle_question(0, like(Question{term_record.term, record.at, true}, input), now);
    if (replica.can_propose()) replica.propose({2});
    const Replica::Work work = replica.poll(now, 0);
    if (work.write) replica.handle_written(!input.ConsumeBool(), now);
    if (work.call) replica.handle_reply(std::vector<Bytes>{encode_signed(like(record, input), {})}, now);
    for (const auto& [to, question] : work.questions) {
      const Report report{
          .address = to, .promise = {{question.term}, record.at, true}, .controllers = all, .copy = copy};
      replica.handle_report(to, like(report, input), now);
    }
  }
  return 0;
}
