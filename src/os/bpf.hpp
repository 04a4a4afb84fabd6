#pragma once

#include <cstring>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "fleet/base/codec.hpp"
#include "os/fd.hpp"

struct bpf_object;
struct btf;
struct ring_buffer;

namespace hover {

// Lets through only libbpf's warnings, which hold the verifier's reasons.
void quieten_libbpf();

// The text with which the kernel last refused one of this thread's netlink requests through libbpf. It is given once.
[[nodiscard]] std::string take_kernels_reason();

// The running kernel's description of itself.
class KernelTypes {
 public:
  KernelTypes();  // Throws Error if it has none.

  [[nodiscard]] bool has_function(const char* name) const;
  [[nodiscard]] bool has_field(const char* structure, std::string_view field) const;

 private:
  std::unique_ptr<btf, void (*)(btf*)> types_;
};

// Empty without CAP_SYS_ADMIN.
[[nodiscard]] std::string program_name(uint32_t id);
[[nodiscard]] uint32_t program_id(int program_fd);

// A map that is in the kernel already.
struct LoadedMap {
  Fd fd;
  uint32_t value_size = 0;
};

// The map of this name that a loaded program uses, if there is one. It takes CAP_SYS_ADMIN.
[[nodiscard]] std::optional<LoadedMap> map_of_program(uint32_t program_id, std::string_view name);

// Makes a map last for as long as a loaded program does, which need not use it.
void leave_with_program(int program_fd, int map_fd);
// The same for a new map that holds only these bytes.
void leave_with_program(int program_fd, const char* name, ByteView bytes);
// Empty if the kernel has no memory to copy them.
[[nodiscard]] Bytes bytes_left_in(const LoadedMap& map);

// A new array of one zeroed value, which can be mapped.
[[nodiscard]] Fd make_mapped_value(size_t size, const char* name = "hover_value");
// The same with `count` values. Any two with values of one size fit the same slot.
[[nodiscard]] Fd make_mapped_array(size_t value_size, size_t count);
// Puts a map into the only slot of an array of maps, or empties that. It waits until no program uses the old one.
void fill_slot(int slot_fd, const Fd& map);
// None if the slot is empty. Otherwise it takes CAP_SYS_ADMIN.
[[nodiscard]] Fd map_in_slot(int slot_fd);

struct MapShape;

// One BPF ELF object: open it, size its maps, load it, and use its descriptors. Failures throw Error.
class BpfObject {
 public:
  explicit BpfObject(std::string_view elf);

  void set_value_size(const char* map, size_t size);
  void set_capacity(const char* map, size_t entries);
  // For an array of maps, each of which will be like this one. Keep that open until load().
  void set_model(const char* map, const Fd& model);
  void set_ring_size(const char* map, size_t bytes) { set_capacity(map, bytes); }
  void reuse(const char* map, int loaded_fd);
  void reuse(const char* map, const LoadedMap& loaded) { reuse(map, loaded.fd.get()); }
  void set_constants(ByteView rodata);
  // Uses every map of `loaded`, which was opened from the same ELF, but for its constants.
  void share_maps_of(const BpfObject& loaded);
  // Makes load() pass over the other programs.
  void keep_only(std::string_view program);
  void leave_out(const char* program);
  // For a program in the section `netfilter`, which Debian 12's libbpf does not know.
  void make_netfilter_hook(const char* program);
  void load();

  // Runs a program at the tracepoint that its section names, for as long as the descriptor is open.
  [[nodiscard]] Fd trace_with(const char* program) const;

  // By name, as they are or will be made. Constants are left out.
  [[nodiscard]] std::map<std::string, MapShape> shapes() const;
  // Runs such a program on each packet of the family that this namespace sends, likewise.
  [[nodiscard]] Fd hook_output(const char* program, bool ipv4, int priority) const;

  [[nodiscard]] int map_fd(const char* map) const;
  [[nodiscard]] int program_fd(const char* program) const;
  [[nodiscard]] uint32_t program_id(const char* program) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

// Opens an object, has `prepare` set it up, and loads it. The verifier gives up whenever the process is stopped or
// frozen, as a CPU limiter does many times a second, and then this begins again.
[[nodiscard]] BpfObject load_object(std::string_view elf, const std::function<void(BpfObject&)>& prepare);

// Makes the folder, and mounts a BPF file system there unless it is in one. It hides no files. Throws Error.
void make_pin_folder(const std::filesystem::path& folder);

// Keeps an attachment in force after its descriptor is closed, in place of any other that is pinned at `path`. That
// must be in a BPF file system.
void pin_link(const Fd& link, const std::filesystem::path& path);

// Runs a traffic-control program so many `times` on `frame`, which it may change, as if on `device`, or else on the
// loopback. Returns false if there is no such device.
bool run_program(int program_fd, std::span<uint8_t> frame, unsigned device = 0, int times = 1);

// The reading end of a BPF ring buffer.
class RingReader {
 public:
  using Visitor = std::function<void(ByteView record)>;

  RingReader(int map_fd, Visitor visit);
  RingReader(const RingReader&) = delete;
  RingReader& operator=(const RingReader&) = delete;

  // Shows the visitor each record that is waiting. Makes no system call.
  void read();

 private:
  Visitor visit_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
};

// For a hash map with keys of eight bytes. Erasing a key that is not there is no error.
[[nodiscard]] std::vector<uint64_t> list_keys(int map_fd);
void put_key(int map_fd, uint64_t key, uint32_t value);
void erase_key(int map_fd, uint64_t key);

// Every CPU's copy of the first value of a per-CPU array, end to end.
[[nodiscard]] Bytes read_per_cpu(int map_fd, size_t value_size);

template <typename Counts>
[[nodiscard]] Counts sum_per_cpu(int map_fd) {
  const Bytes per_cpu = read_per_cpu(map_fd, sizeof(Counts));
  Counts total;
  for (size_t at = 0; at < per_cpu.size(); at += sizeof(Counts)) {
    Counts one;
    std::memcpy(&one, &per_cpu[at], sizeof one);
    total += one;
  }
  return total;
}

}  // namespace hover
