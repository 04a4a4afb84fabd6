#pragma once

#include <memory>

#include "os/http.hpp"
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

  // Of the last start, such as "3.4.23".
  [[nodiscard]] const std::string& version() const { return version_; }

 private:
  Ipv4 address_;
  TlsFiles tls_;
  std::string path_;
  std::string version_;
};

}  // namespace hover
