#include "os/format_1/etcd_files.hpp"

#include <cstring>
#include <fstream>

#include "os/files.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_database_bytes = size_t{2} << 30;  // etcd's own quota.

// A protocol buffer, as far as it is well formed. The messages here have only numbers and fields with a length.
class Fields {
 public:
  explicit Fields(ByteView in) {
    constexpr uint64_t varint = 0;
    constexpr uint64_t sized = 2;
    while (!in.empty()) {
      const auto tag = take_varint(in);
      const auto value = take_varint(in);
      ok_ = tag && value && ((*tag & 7) == varint || ((*tag & 7) == sized && *value <= in.size()));
      if (!tag || !value || !ok_) return;
      const size_t size = (*tag & 7) == sized ? *value : 0;
      fields_.push_back({*tag >> 3, *value, in.first(size)});
      in = in.subspan(size);
    }
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] uint64_t number(uint64_t tag) const { return find(tag).number; }
  [[nodiscard]] ByteView bytes(uint64_t tag) const { return find(tag).bytes; }
  [[nodiscard]] std::string text(uint64_t tag) const { return {bytes(tag).begin(), bytes(tag).end()}; }
  [[nodiscard]] std::vector<ByteView> repeated(uint64_t tag) const {
    std::vector<ByteView> all;
    for (const Field& field : fields_) {
      if (field.tag == tag) all.push_back(field.bytes);
    }
    return all;
  }

 private:
  struct Field {
    uint64_t tag = 0;
    uint64_t number = 0;
    ByteView bytes;
  };

  static std::optional<uint64_t> take_varint(ByteView& in) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !in.empty(); shift += 7) {
      const uint8_t byte = in.front();
      in = in.subspan(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    return std::nullopt;
  }

  [[nodiscard]] Field find(uint64_t tag) const {
    const auto found = std::ranges::find(fields_, tag, &Field::tag);
    return found != fields_.end() ? *found : Field{};
  }

  std::vector<Field> fields_;
  bool ok_ = true;
};

ByteView value_in(const EtcdKeys& keys, std::string_view key) {
  const auto found = keys.find(key);
  return found != keys.end() ? ByteView(found->second) : ByteView{};
}

Head head_in(const EtcdKeys& keys) { return decode<Head>(value_in(keys, etcd_head_key)).value_or(Head{}); }

std::vector<Bytes> records_in(const EtcdKeys& keys) {
  std::vector<Bytes> records;
  for (const auto& [key, value] : keys) {
    if (key.starts_with(etcd_record_prefix)) records.push_back(value);
  }
  return records;
}

// A request is {6: transaction}, that is {2: operations on success}, each may be {2: put}, and that is {1: key, 2:
// value}.
EtcdKeys puts_in(ByteView request) {
  EtcdKeys puts;
  for (const ByteView operation : Fields(Fields(request).bytes(6)).repeated(2)) {
    const Fields put(Fields(operation).bytes(2));
    if (!put.bytes(1).empty()) puts[put.text(1)].assign(put.bytes(2).begin(), put.bytes(2).end());
  }
  return puts;
}

// A file of bbolt's: a B+ tree of pages, in the host's byte order, whose root is named by the later of two meta pages.
class Pages {
 public:
  struct Damaged : std::exception {};
  using Pairs = std::vector<std::pair<ByteView, ByteView>>;

  explicit Pages(ByteView file) : file_(file), page_size_(at<uint32_t>(file, header_size + 8)) {
    if (page_size_ < 512) throw Damaged();
    visits_left_ = file.size() / page_size_ + 1;
  }

  // The pairs of one of the root's buckets, in order.
  Pairs bucket(std::string_view name) {
    const auto transaction = [&](uint64_t meta) { return at<uint64_t>(page(meta), header_size + 48); };
    Pairs buckets;
    walk(page(at<uint64_t>(page(transaction(0) > transaction(1) ? 0 : 1), header_size + 16)), 0, buckets);
    Pairs pairs;
    for (const auto& [key, value] : buckets) {
      if (!std::ranges::equal(key, name)) continue;
      const auto root = at<uint64_t>(value, 0);
      walk(root != 0 ? page(root) : from(value, 16), 0, pairs);  // A small bucket's page follows its header.
    }
    return pairs;
  }

 private:
  static constexpr size_t header_size = 16;
  static constexpr size_t element_size = 16;
  static constexpr unsigned max_depth = 32;

  static ByteView from(ByteView bytes, size_t offset, size_t size = std::dynamic_extent) {
    if (offset > bytes.size() || (size != std::dynamic_extent && size > bytes.size() - offset)) throw Damaged();
    return bytes.subspan(offset, size);
  }

  template <typename T>
  static T at(ByteView bytes, size_t offset) {
    T value{};
    std::memcpy(&value, from(bytes, offset, sizeof value).data(), sizeof value);
    return value;
  }

  [[nodiscard]] ByteView page(uint64_t id) const {
    if (id >= file_.size() / page_size_ || at<uint64_t>(file_, id * page_size_) != id) throw Damaged();
    return file_.subspan(id * page_size_);
  }

  // A branch's element is {key's place, its size, child}. A leaf's is {flags, key's place, its size, value's size}.
  void walk(ByteView node, unsigned depth, Pairs& pairs) {  // NOLINT(misc-no-recursion)
    constexpr uint16_t branch = 1;
    constexpr uint16_t leaf = 2;
    const auto kind = at<uint16_t>(node, 8);
    if ((kind != branch && kind != leaf) || depth > max_depth || visits_left_-- == 0) throw Damaged();
    for (size_t index = 0; index < at<uint16_t>(node, 10); ++index) {
      const ByteView element = from(node, header_size + index * element_size);
      if (kind == branch) {
        walk(page(at<uint64_t>(element, 8)), depth + 1, pairs);
      } else {
        const size_t place = at<uint32_t>(element, 4);
        const ByteView key = from(element, place, at<uint32_t>(element, 8));
        pairs.emplace_back(key, from(element, place + key.size(), at<uint32_t>(element, 12)));
      }
    }
  }

  ByteView file_;
  size_t page_size_;
  size_t visits_left_ = 0;
};

// In order.
std::vector<fs::path> wal_files(const fs::path& data) {
  std::vector<fs::path> files;
  if (!fs::exists(data / "member/wal")) return files;
  for (const fs::directory_entry& entry : fs::directory_iterator(data / "member/wal")) {
    if (entry.path().extension() == ".wal") files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace

// Each record follows a little-endian word: its length, and in the top byte its padding. A record is {1: type, 3:
// data}. An entry's data is {2: term, 3: index, 4: request}, and replaces any entries from that index on. A snapshot's
// is {1: index, 2: term}.
void scan_wal(std::istream& file, uint64_t known, WriteAheadLog& log) {
  constexpr uint64_t entry_type = 2;
  constexpr uint64_t snapshot_type = 5;
  constexpr uint64_t max_record = 32 << 20;
  std::string frame;
  for (uint64_t word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word);) {
    const uint64_t size = word << 8 >> 8;
    if (size == 0 || size > max_record) return;
    frame.resize(size + (word >> 56 & 7));
    if (!file.read(frame.data(), std::ssize(frame))) return;
    const Fields record({reinterpret_cast<const uint8_t*>(frame.data()), size});
    const Fields data(record.bytes(3));
    if (!record.ok() || !data.ok()) return;
    if (record.number(1) == snapshot_type) log.end = std::max(log.end, LogEnd{data.number(2), data.number(1)});
    if (record.number(1) != entry_type) continue;
    log.end = {data.number(2), data.number(3)};
    log.writes.erase(log.writes.lower_bound(log.end.index), log.writes.end());
    EtcdKeys puts = puts_in(data.bytes(4));
    if (head_in(puts).sequence > known || puts.contains(etcd_founding_key)) log.writes[log.end.index] = std::move(puts);
  }
}

// The bucket "key" maps each revision, with one more byte if it deletes, to {1: key, 5: value}.
std::optional<EtcdKeys> scan_database(ByteView file) {
  constexpr size_t revision_size = 17;
  try {
    EtcdKeys keys;
    for (const auto& [revision, value] : Pages(file).bucket("key")) {
      const Fields pair(value);
      if (!pair.ok()) return std::nullopt;
      if (revision.size() > revision_size) {
        keys.erase(pair.text(1));
      } else {
        keys[pair.text(1)].assign(pair.bytes(5).begin(), pair.bytes(5).end());
      }
    }
    return keys;
  } catch (const Pages::Damaged&) {
    return std::nullopt;
  }
}

// The database is read first, so that whatever a running etcd adds to it meanwhile is found in the log.
Salvage read_etcd_data(const fs::path& data) {
  const std::optional<EtcdKeys> database = scan_database(read_or_nothing(data / "member/snap/db", max_database_bytes));
  const EtcdKeys none;
  const EtcdKeys& keys = database ? *database : none;
  const std::vector<Bytes> records = records_in(keys);
  Ledger ledger;
  for (const Bytes& record : std::span(records).first(sound_records(records, head_in(keys)))) ledger.append(record);
  std::optional<Founding> cluster = decode_checked<Founding>(value_in(keys, etcd_founding_key));
  bool intact = database && ledger.head() == head_in(keys) && (records.empty() || ledger.head() != Head{}) &&
                (cluster || !keys.contains(etcd_founding_key));

  WriteAheadLog log;
  const std::vector<fs::path> files = wal_files(data);
  // The newest file may have no entry yet.
  for (const fs::path& path : std::span(files).last(std::min<size_t>(files.size(), 2))) {
    std::ifstream file(path, std::ios::binary);
    if (!file && is_shortage(errno)) fail("open " + path.string());
    scan_wal(file, ledger.head().sequence, log);
  }
  for (const auto& [index, puts] : log.writes) {
    if (!cluster) cluster = decode_checked<Founding>(value_in(puts, etcd_founding_key));
    const std::vector<Bytes> written = records_in(puts);
    if (sound_records(written, head_in(puts)) != written.size()) continue;
    // Whoever wrote a record had seen the one before it committed. Of those that follow the same one, the first won.
    // Without a database, the chain starts at the first whole record.
    for (const Bytes& record : written) {
      if (read_record(record).follows == ledger.head() || (!intact && ledger.head() == Head{})) ledger.append(record);
    }
  }

  Salvage salvage{{cluster.value_or(Founding{}), ledger.head().sequence, log.end}, intact};
  if (ledger.head() != Head{}) salvage.record.bytes = encode(ledger.whole());
  return salvage;
}

}  // namespace hover
