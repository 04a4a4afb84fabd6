#pragma once

#include <cerrno>
#include <string_view>
#include <utility>

#include "fleet/base/error.hpp"

namespace hover {

[[nodiscard]] bool is_shortage(int error_number);

// A system call's failure.
class SystemError : public Error {
 public:
  SystemError(std::string_view what, int number);

  // The host or the process lacked something for the moment, so the failure says nothing of what was asked about.
  [[nodiscard]] bool is_shortage() const { return hover::is_shortage(number_); }

 private:
  int number_;
};

[[nodiscard]] inline bool is_shortage(const Error& error) {
  const auto* failure = dynamic_cast<const SystemError*>(&error);
  return failure != nullptr && failure->is_shortage();
}

// Throws a SystemError that reads "cannot <what>: <reason>".
[[noreturn]] void fail(std::string_view what, int error_number = errno);

// Passes on a system call's result, or throws if it is negative.
template <typename Result>
Result checked(Result result, std::string_view what) {
  if (result < 0) fail(what);
  return result;
}

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  Fd(const Fd&) = delete;
  Fd& operator=(const Fd&) = delete;
  ~Fd();

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

}  // namespace hover
