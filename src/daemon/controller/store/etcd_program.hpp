#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "os/http/http.hpp"
#include "os/process.hpp"
#include "packet/address.hpp"

namespace hover {

// Starts the etcd that is on the PATH as this controller's member.
class EtcdProgram {
 public:
  // Throws Error if etcd is not installed.
  EtcdProgram(Ipv4 address, TlsFiles tls);

  // etcd heeds `peer_urls` only while `data` is empty. Throws Error if it cannot be run.
  [[nodiscard]] std::unique_ptr<ChildProcess> start(const std::filesystem::path& data,
                                                    const std::vector<std::string>& peer_urls,
                                                    std::vector<std::string> flags);

  // Asks the program for its version, as each start does. Throws Error if it names none.
  void read_version();
  // Any thread may call this. It is 4 for 3.4.23, zero if the program named none, and nothing until it has been asked.
  [[nodiscard]] std::optional<uint32_t> minor_version() const { return minor_; }
  // Such as "3.4.23".
  [[nodiscard]] const std::string& version() const { return version_; }

 private:
  Ipv4 address_;
  TlsFiles tls_;
  std::string path_;
  std::string version_;
  std::atomic<std::optional<uint32_t>> minor_;
};

}  // namespace hover
