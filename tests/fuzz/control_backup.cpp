// A backup of either format is refused as it is read, or else it can be restored and built on.
#include <cassert>

#include "control/changes/draft.hpp"
#include "control/format_1/ledger.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  for (const uint32_t format : {Record::open_format, Commit::format}) {
    Bytes backup = encode(format);
    std::copy(data, data + size, std::back_inserter(backup));
    try {
      if (Archive::from(backup).is_empty()) continue;
    } catch (const Error&) {
      continue;
    }
    Archive archive;
    Viewer viewer;
    Draft draft(archive, viewer, 1'800'000'000'000, 1);
    draft.open_epoch();
    draft.add({.op = Op::restore, .backup = backup, .request_id = "restore"});
    draft.add({.op = Op::apply, .targets = {{Ipv4{1}}}, .force = true, .request_id = "apply"});
    archive.apply(read_commit(write_commit(draft.commit().value_or(Commit{}))));
    assert(!archive.is_empty() && Archive::from(archive.whole()).version() == archive.version());
  }
  return 0;
}
