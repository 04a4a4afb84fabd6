#include "os/bpf.hpp"

#include <bpf/bpf.h>
#include <bpf/btf.h>
#include <bpf/libbpf.h>
#include <linux/magic.h>
#include <linux/netfilter.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdio>

#include "os/bpf_slots.hpp"
#include "os/capabilities.hpp"
#include "os/fd.hpp"

namespace hover {

namespace {

// Of Linux 6.4, and so not in Debian 12's headers.
constexpr uint32_t netfilter_program = 32;
constexpr uint32_t netfilter_attachment = 45;

thread_local std::string kernels_reason;

bpf_object* open_quietly(std::string_view elf) {
  quieten_libbpf();
  return bpf_object__open_mem(elf.data(), elf.size(), nullptr);
}

// A later kernel has fields where these structs have padding, and refuses the call unless that is zero too.
template <typename Info>
Info info_of(int fd, const std::function<void(Info&)>& ask = [](Info&) {}) {
  Info info;
  std::memset(&info, 0, sizeof info);
  ask(info);
  uint32_t size = sizeof info;
  checked(bpf_obj_get_info_by_fd(fd, &info, &size), "ask about a BPF object");
  return info;
}

struct Interrupted : SystemError {
  Interrupted() : SystemError("load a BPF program", EINTR) {}
};

int visit_record(void* visit, void* record, size_t size) {
  (*static_cast<RingReader::Visitor*>(visit))({static_cast<const uint8_t*>(record), size});
  return 0;
}

}  // namespace

// It also warns of each refusal by netlink, such as that of a question about a filter that is not there.
void quieten_libbpf() {
  libbpf_set_print([](libbpf_print_level level, const char* format, va_list args) {
    constexpr std::string_view preface = "Kernel error message: ";
    if (level != LIBBPF_WARN) return 0;
    const size_t at = std::string_view(format).find(preface);
    if (at == std::string_view::npos) return std::vfprintf(stderr, format, args);
    std::array<char, 512> line{};
    std::ignore = std::vsnprintf(line.data(), line.size(), format, args);
    const std::string_view reason = std::string_view(line.data()).substr(at + preface.size());
    kernels_reason = reason.substr(0, reason.find('\n'));
    return 0;
  });
}

std::string take_kernels_reason() { return std::exchange(kernels_reason, {}); }

KernelTypes::KernelTypes() : types_(btf__parse_raw("/sys/kernel/btf/vmlinux"), btf__free) {
  if (!types_) fail("read /sys/kernel/btf/vmlinux");
}

bool KernelTypes::has_function(const char* name) const {
  return btf__find_by_name_kind(types_.get(), name, BTF_KIND_FUNC) > 0;
}

bool KernelTypes::has_field(const char* structure, std::string_view field) const {
  const int id = btf__find_by_name_kind(types_.get(), structure, BTF_KIND_STRUCT);
  if (id <= 0) return false;
  const btf_type* type = btf__type_by_id(types_.get(), id);
  return std::ranges::any_of(std::span(btf_members(type), btf_vlen(type)), [&](const btf_member& member) {
    return btf__name_by_offset(types_.get(), member.name_off) == field;
  });
}

std::string program_name(uint32_t id) {
  const Fd program(bpf_prog_get_fd_by_id(id));
  return program ? info_of<bpf_prog_info>(program.get()).name : "";
}

uint32_t program_id(int program_fd) { return info_of<bpf_prog_info>(program_fd).id; }

std::optional<LoadedMap> map_of_program(uint32_t program_id, std::string_view name) {
  constexpr std::string_view what = "take over a BPF program's maps, which takes CAP_SYS_ADMIN";
  const Fd program(checked(bpf_prog_get_fd_by_id(program_id), what));
  std::array<uint32_t, 64> ids{};  // The most that a program may use.
  info_of<bpf_prog_info>(program.get(), [&](bpf_prog_info& info) {
    info.nr_map_ids = ids.size();
    info.map_ids = reinterpret_cast<uintptr_t>(ids.data());
  });
  for (const uint32_t id : ids) {
    if (id == 0) break;
    Fd map(checked(bpf_map_get_fd_by_id(id), what));
    if (const auto info = info_of<bpf_map_info>(map.get()); info.name == name)
      return LoadedMap{std::move(map), info.value_size};
  }
  return std::nullopt;
}

void leave_with_program(int program_fd, int map_fd) {
  checked(bpf_prog_bind_map(program_fd, map_fd, nullptr), "leave a map with a BPF program");
}

void leave_with_program(int program_fd, const char* name, ByteView bytes) {
  constexpr std::string_view what = "leave a map with a BPF program";
  const uint32_t key = 0;
  const Fd map(checked(bpf_map_create(BPF_MAP_TYPE_ARRAY, name, sizeof key, bytes.size(), 1, nullptr), what));
  checked(bpf_map_update_elem(map.get(), &key, bytes.data(), BPF_ANY), what);
  leave_with_program(program_fd, map.get());
}

Bytes bytes_left_in(const LoadedMap& map) {
  const uint32_t key = 0;
  Bytes bytes(map.value_size);
  if (bpf_map_lookup_elem(map.fd.get(), &key, bytes.data()) != 0) bytes.clear();
  return bytes;
}

Fd make_mapped_value(size_t size, const char* name) {
  const bpf_map_create_opts options{.sz = offsetof(bpf_map_create_opts, map_extra), .map_flags = BPF_F_MMAPABLE};
  return Fd(checked(bpf_map_create(BPF_MAP_TYPE_ARRAY, name, sizeof(uint32_t), size, 1, &options),
                    "make a BPF map, which takes CAP_BPF"));
}

Fd make_mapped_array(size_t value_size, size_t count) {
  const bpf_map_create_opts options{.sz = offsetof(bpf_map_create_opts, map_extra),
                                    .map_flags = BPF_F_MMAPABLE | BPF_F_INNER_MAP};
  return Fd(checked(bpf_map_create(BPF_MAP_TYPE_ARRAY, "hover_array", sizeof(uint32_t), value_size, count, &options),
                    "make a BPF map, which takes CAP_BPF"));
}

Fd map_in_slot(int slot_fd) {
  const uint32_t key = 0;
  uint32_t id = 0;
  if (bpf_map_lookup_elem(slot_fd, &key, &id) != 0 && errno != ENOENT) fail("find a BPF map");
  return id != 0 ? Fd(checked(bpf_map_get_fd_by_id(id), "open a BPF map")) : Fd();
}

void fill_slot(int slot_fd, const Fd& map) { map ? put_in_slot(slot_fd, 0, map) : clear_slot(slot_fd, 0); }

BpfObject::BpfObject(std::string_view elf) : object_(open_quietly(elf), bpf_object__close) {
  if (!object_) fail("open a BPF program");
}

void BpfObject::set_value_size(const char* map, size_t size) {
  checked(bpf_map__set_value_size(bpf_object__find_map_by_name(object_.get(), map), size), "size a BPF map");
}

void BpfObject::set_capacity(const char* map, size_t entries) {
  checked(bpf_map__set_max_entries(bpf_object__find_map_by_name(object_.get(), map), entries), "size a BPF map");
}

void BpfObject::set_model(const char* map, const Fd& model) {
  checked(bpf_map__set_inner_map_fd(bpf_object__find_map_by_name(object_.get(), map), model.get()), "shape a BPF map");
}

void BpfObject::reuse(const char* map, int loaded_fd) {
  checked(bpf_map__reuse_fd(bpf_object__find_map_by_name(object_.get(), map), loaded_fd), "reuse a BPF map");
}

void BpfObject::set_constants(ByteView rodata) {
  bpf_map* map = bpf_object__find_map_by_name(object_.get(), ".rodata");
  checked(bpf_map__set_initial_value(map, rodata.data(), rodata.size()), "set a BPF program's constants");
}

void BpfObject::share_maps_of(const BpfObject& loaded) {
  for (bpf_map* map = nullptr; (map = bpf_object__next_map(object_.get(), map)) != nullptr;) {
    if (bpf_map__is_internal(map)) continue;
    checked(bpf_map__reuse_fd(map, loaded.map_fd(bpf_map__name(map))), "share a BPF map");
  }
}

void BpfObject::keep_only(std::string_view program) {
  for (bpf_program* one = nullptr; (one = bpf_object__next_program(object_.get(), one)) != nullptr;)
    checked(bpf_program__set_autoload(one, bpf_program__name(one) == program), "choose a BPF program");
}

void BpfObject::leave_out(const char* program) {
  checked(bpf_program__set_autoload(bpf_object__find_program_by_name(object_.get(), program), false),
          "choose a BPF program");
}

void BpfObject::make_netfilter_hook(const char* program) {
  bpf_program* hook = bpf_object__find_program_by_name(object_.get(), program);
  checked(bpf_program__set_type(hook, static_cast<bpf_prog_type>(netfilter_program)), "choose a BPF program's type");
  checked(bpf_program__set_expected_attach_type(hook, static_cast<bpf_attach_type>(netfilter_attachment)),
          "choose a BPF program's type");
}

Fd BpfObject::hook_output(const char* program, bool ipv4, int priority) const {
  const struct {
    int program, target;
    uint32_t type, flags, family, hook;
    int priority;
    uint32_t hook_flags;
  } request{program_fd(program),
            0,
            netfilter_attachment,
            0,
            ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6,
            NF_INET_LOCAL_OUT,
            priority,
            0};
  return Fd(checked(static_cast<int>(syscall(SYS_bpf, BPF_LINK_CREATE, &request, sizeof request)),
                    "attach a BPF program to netfilter"));
}

void BpfObject::load() {
  // The verifier too says "permission denied", of a program that it finds unsafe.
  const bool may_load = has_capability(CAP_NET_ADMIN) &&
                        (has_capability(CAP_SYS_ADMIN) || (has_capability(CAP_BPF) && has_capability(CAP_PERFMON)));
  const int result = bpf_object__load(object_.get());
  if (result == -EAGAIN) throw Interrupted();
  checked(result, may_load ? "load a BPF program: the kernel refuses it, for the reason logged above"
                           : "load a BPF program, which takes CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
}

BpfObject load_object(std::string_view elf, const std::function<void(BpfObject&)>& prepare) {
  for (int tries_left = 10'000;; --tries_left) {
    BpfObject object(elf);
    prepare(object);
    try {
      object.load();
      return object;
    } catch (const Interrupted&) {
      if (tries_left == 0) throw;
    }
  }
}

Fd BpfObject::trace_with(const char* program) const {
  return Fd(checked(bpf_raw_tracepoint_open(nullptr, program_fd(program)), "attach a BPF program to a tracepoint"));
}

void make_pin_folder(const std::filesystem::path& folder) {
  std::error_code error;
  if (std::filesystem::create_directories(folder, error); error) fail("make " + folder.string(), error.value());
  struct statfs system{};
  checked(statfs(folder.c_str(), &system), "examine " + folder.string());
  if (system.f_type == BPF_FS_MAGIC) return;
  if (!std::filesystem::is_empty(folder, error))
    throw Error("{} is neither empty nor in a BPF file system", folder.string());
  checked(mount("bpf", folder.c_str(), "bpf", MS_NOSUID | MS_NODEV | MS_NOEXEC, "mode=0700"),
          "mount a BPF file system on " + folder.string());
}

void pin_link(const Fd& link, const std::filesystem::path& path) {
  std::error_code ignored;  // Pinning says what is wrong.
  std::filesystem::create_directories(path.parent_path(), ignored);
  std::filesystem::remove(path, ignored);
  checked(bpf_obj_pin(link.get(), path.c_str()), "pin a BPF program at " + path.string());
}

std::map<std::string, MapShape> BpfObject::shapes() const {
  std::map<std::string, MapShape> shapes;
  for (bpf_map* map = nullptr; (map = bpf_object__next_map(object_.get(), map)) != nullptr;) {
    if (bpf_map__is_internal(map)) continue;
    shapes[bpf_map__name(map)] = {bpf_map__type(map), bpf_map__key_size(map), bpf_map__value_size(map),
                                  bpf_map__max_entries(map), bpf_map__map_flags(map)};
  }
  return shapes;
}

int BpfObject::map_fd(const char* map) const {
  return checked(bpf_object__find_map_fd_by_name(object_.get(), map), "find a BPF map");
}

int BpfObject::program_fd(const char* program) const {
  return checked(bpf_program__fd(bpf_object__find_program_by_name(object_.get(), program)), "find a BPF program");
}

uint32_t BpfObject::program_id(const char* program) const { return hover::program_id(program_fd(program)); }

bool run_program(int program_fd, std::span<uint8_t> frame, unsigned device, int times) {
  const __sk_buff context{.ifindex = device};
  bpf_test_run_opts run{.sz = offsetof(bpf_test_run_opts, duration),
                        .data_in = frame.data(),
                        .data_out = frame.data(),
                        .data_size_in = static_cast<uint32_t>(frame.size()),
                        .data_size_out = static_cast<uint32_t>(frame.size()),
                        .ctx_in = &context,
                        .ctx_size_in = sizeof context,
                        .repeat = times};
  // A signal that stops the process interrupts the call.
  int result = 0;
  while ((result = bpf_prog_test_run_opts(program_fd, &run)) == -EINTR) {
  }
  return result != -ENODEV && checked(result, "run a BPF program") == 0;
}

RingReader::RingReader(int map_fd, Visitor visit)
    : visit_(std::move(visit)), ring_(ring_buffer__new(map_fd, visit_record, &visit_, nullptr), ring_buffer__free) {
  if (!ring_) fail("map a BPF ring");
}

void RingReader::read() { checked(ring_buffer__consume(ring_.get()), "read a BPF ring"); }

std::vector<uint64_t> list_keys(int map_fd) {
  constexpr uint32_t batch = 4096;
  Bytes values(size_t{batch} * info_of<bpf_map_info>(map_fd).value_size);
  std::vector<uint64_t> keys;
  uint32_t bucket = 0;
  for (int result = 0; result != -ENOENT;) {
    const size_t had = keys.size();
    uint32_t count = batch;
    keys.resize(had + batch);
    result = bpf_map_lookup_batch(map_fd, &bucket, &bucket, &keys[had], values.data(), &count, nullptr);
    if (result != -ENOENT) checked(result, "list a BPF map");
    keys.resize(had + count);
  }
  return keys;
}

void put_key(int map_fd, uint64_t key, uint32_t value) {
  checked(bpf_map_update_elem(map_fd, &key, &value, BPF_ANY), "write to a BPF map");
}

void erase_key(int map_fd, uint64_t key) {
  if (const int result = bpf_map_delete_elem(map_fd, &key); result != -ENOENT) checked(result, "erase from a BPF map");
}

Bytes read_per_cpu(int map_fd, size_t value_size) {
  assert(value_size % 8 == 0);
  Bytes values(value_size * checked(libbpf_num_possible_cpus(), "count the CPUs"));
  const uint32_t key = 0;
  checked(bpf_map_lookup_elem(map_fd, &key, values.data()), "read a BPF map");
  return values;
}

}  // namespace hover
