#include "daemon/gate/folder.hpp"

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "daemon/alarm.hpp"
#include "fleet/base/time.hpp"
#include "os/files.hpp"

namespace hover {
namespace {

constexpr size_t max_stored_size = 128 << 20;
constexpr size_t max_tail_size = 1 << 20;  // Of what waits to be added to one file.
constexpr Duration patience_at_start = 3s;
constexpr Duration patience_at_end = 2s;
constexpr Duration retry_interval = 200ms;

}  // namespace

class GateFolder::Clerk {
 public:
  explicit Clerk(std::filesystem::path path) : path_(std::move(path)) {}

  std::map<std::string, Bytes> read(const std::vector<std::string>& names) {
    std::map<std::string, Bytes> stored;
    try {
      claim_ = claim_folder(path_);
    } catch (const SystemError& error) {
      spdlog::warn("starting without the state folder: {}", error.what());
      return stored;
    }
    for (const std::string& name : names) {
      try {
        stored[name] = read_file(path_ / name, max_stored_size).value_or(Bytes());
      } catch (const Error& error) {
        spdlog::warn("starting without it: {}", error.what());
      }
    }
    return stored;
  }

  // Until stop(), and then once more.
  void keep_writing() {
    std::unique_lock lock(mutex_);
    for (bool last = false; !last;) {
      changed_.wait(lock, [&] { return stopping_ || !drafts_.empty() || !tails_.empty(); });
      last = stopping_;
      const Drafts drafts = drafts_;
      const Tails tails = std::exchange(tails_, {});
      lock.unlock();
      const bool written = drafts.empty() || alarm_.attempt([&] { write_all(drafts); });
      if (written) append_all(tails);
      lock.lock();
      if (!written) changed_.wait_for(lock, retry_interval, [&] { return stopping_; });
    }
    claim_ = {};
    stopped_ = true;
    changed_.notify_all();
  }

  void add(const std::string& name, Bytes bytes, Haste haste) {
    const std::scoped_lock lock(mutex_);
    drafts_[name] = std::make_shared<const Draft>(Draft{std::move(bytes), haste});
    tails_.erase(name);
    changed_.notify_all();
  }

  void add_tail(const std::string& name, ByteView bytes) {
    const std::scoped_lock lock(mutex_);
    Bytes& tail = tails_[name];
    if (tail.size() < max_tail_size) tail.insert(tail.end(), bytes.begin(), bytes.end());
    changed_.notify_all();
  }

  bool has(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return drafts_.contains(name);
  }

  void stop() {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
    changed_.wait_for(lock, patience_at_end, [&] { return stopped_; });
  }

 private:
  struct Draft {
    Bytes bytes;
    Haste haste;
  };
  using Drafts = std::map<std::string, std::shared_ptr<const Draft>>;
  using Tails = std::map<std::string, Bytes>;

  // One that fails keeps no other from the disk.
  void write_all(const Drafts& drafts) {
    if (!claim_) claim_ = claim_folder(path_);
    std::string fault;
    for (const auto& [name, draft] : drafts) {
      try {
        draft->haste == Haste::durably ? replace_file(path_ / name, draft->bytes)
                                       : replace_file_lazily(path_ / name, draft->bytes);
        const std::scoped_lock lock(mutex_);
        if (drafts_.at(name) == draft) drafts_.erase(name);
      } catch (const Error& error) {
        fault = error.what();
      }
    }
    if (!fault.empty()) throw Error("{}; no drain is confirmed until it is on disk", fault);
  }

  void append_all(const Tails& tails) const {
    try {
      for (const auto& [name, tail] : tails) append_to_file(path_ / name, tail);
    } catch (const Error& error) {
      spdlog::debug("left for the next whole write: {}", error.what());
    }
  }

  std::filesystem::path path_;
  Fd claim_;
  Alarm alarm_{"the state folder can be written again"};
  std::mutex mutex_;
  std::condition_variable changed_;
  Drafts drafts_;
  Tails tails_;
  bool stopping_ = false;
  bool stopped_ = false;
};

GateFolder::GateFolder(const std::filesystem::path& path, const std::vector<std::string>& names)
    : clerk_(std::make_shared<Clerk>(path)) {
  std::promise<std::map<std::string, Bytes>> reading;
  auto stored = reading.get_future();
  std::thread([clerk = clerk_, names, reading = std::move(reading)]() mutable {
    try {
      reading.set_value(clerk->read(names));
    } catch (const Error&) {
      return reading.set_exception(std::current_exception());
    }
    clerk->keep_writing();
  }).detach();
  if (stored.wait_for(patience_at_start) == std::future_status::ready) {
    stored_ = stored.get();
  } else {
    spdlog::warn("starting without the state folder: {} does not answer", path.string());
  }
}

GateFolder::~GateFolder() { clerk_->stop(); }

void GateFolder::write(const std::string& name, Bytes bytes, Haste haste) {
  clerk_->add(name, std::move(bytes), haste);
}

void GateFolder::append(const std::string& name, ByteView bytes) {
  if (!bytes.empty()) clerk_->add_tail(name, bytes);
}

bool GateFolder::is_writing(const std::string& name) const { return clerk_->has(name); }

}  // namespace hover
