// Whatever a controller reads from a disk or a backup, it either refuses it or can build on it.
#include <sstream>

#include "control/upgrade/batch.hpp"
#include "os/upgrade/etcd_files.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  std::istringstream file(std::string(data, data + size));
  WriteAheadLog log;
  scan_wal(file, 0, log);
  static_cast<void>(scan_database({data, size}));

  Bytes record = encode(Record::current_format);
  record.insert(record.end(), data, data + size);
  Ledger ledger;
  try {
    if (!ledger.append(record)) return 0;
  } catch (const Error&) {
    return 0;
  }
  Batch batch(ledger, nullptr, 0);
  batch.add({.op = Op::apply, .targets = {{Ipv4{1}}}, .force = true, .request_id = "apply"});
  static_cast<void>(batch.call());
  return 0;
}
