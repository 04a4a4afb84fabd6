// Whatever a controller reads from a disk of format 1, it either refuses it or imports it.
#include <sstream>

#include "control/format_1/import_store.hpp"
#include "os/format_1/etcd_files.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  std::istringstream file(std::string(data, data + size));
  WriteAheadLog log;
  scan_wal(file, 0, log);
  static_cast<void>(scan_database({data, size}));

  Bytes record = encode(Record::open_format);
  record.insert(record.end(), data, data + size);
  Ledger ledger;
  try {
    if (ledger.append(record)) static_cast<void>(Archive::from(import_store(encode(ledger.whole()))));
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
