#include "daemon/controller/store/etcd_program.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <charconv>
#include <cstdio>

#include "control/commits/archive.hpp"
#include "os/store/etcd_gateway.hpp"

namespace hover {
namespace {

std::vector<std::string> etcd_environment() {
  std::vector<std::string> variables = {"GOMAXPROCS=2"};  // More threads only spin.
#ifdef __aarch64__
  variables.emplace_back("ETCD_UNSUPPORTED_ARCH=arm64");  // Without it, upstream's 3.4 refuses even --version.
#endif
  return variables;
}

std::string installed_version() {
  const std::string command = fmt::format("{} etcd --version", fmt::join(etcd_environment(), " "));
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "re"), pclose);  // NOLINT(cert-env33-c)
  std::string text(512, '\0');
  text.resize(output ? fread(text.data(), 1, text.size(), output.get()) : 0);
  constexpr std::string_view label = "etcd Version: ";
  const size_t at = text.find(label);
  if (at == std::string::npos) throw Error("`etcd --version` named no version");
  text.erase(0, at + label.size());
  return text.substr(0, text.find('\n'));
}

}  // namespace

EtcdProgram::EtcdProgram(Ipv4 address, TlsFiles tls)
    : address_(address), tls_(std::move(tls)), path_(find_program("etcd")) {
  if (path_.empty()) throw Error("etcd is not on the PATH; install the package etcd-server");
}

void EtcdProgram::read_version() {
  uint32_t minor = 0;
  const absl::Cleanup publish = [&] { minor_ = minor; };
  version_ = installed_version();
  if (version_.starts_with("3.")) std::from_chars(version_.data() + 2, version_.data() + version_.size(), minor);
}

std::unique_ptr<ChildProcess> EtcdProgram::start(const std::filesystem::path& data,
                                                 const std::vector<std::string>& peer_urls,
                                                 std::vector<std::string> flags) {
  read_version();
  const bool before_3_6 = version_.starts_with("3.4.") || version_.starts_with("3.5.");
  const std::string client_url = etcd_url(address_, etcd_client_port);
  const std::string peer_url = etcd_url(address_, etcd_peer_port);
  std::vector<std::string> members = peer_urls;
  for (std::string& url : members) url = fmt::format("{0}={0}", url);  // The URL is the name too.

  flags.insert(
      flags.begin(),
      {path_, "--name=" + peer_url, "--data-dir=" + data.string(), "--listen-client-urls=" + client_url,
       "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
       "--initial-advertise-peer-urls=" + peer_url, fmt::format("--initial-cluster={}", fmt::join(members, ",")),
       // A new leader in about 0.6 s, and no election when a member returns from a cut.
       "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote",
       // Room for a record that holds everything; and few Raft entries kept in memory.
       fmt::format("--max-request-bytes={}", Archive::max_bytes), "--snapshot-count=4096",
       // Only controllers have a certificate, and a host may dial from another of its addresses.
       fmt::format("--{}peer-skip-client-san-verification", before_3_6 ? "experimental-" : ""), "--logger=zap",
       "--log-level=error", "--log-outputs=stderr"});
  for (const std::string prefix : {"--", "--peer-"}) {
    flags.insert(flags.end(),
                 {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + tls_.authority.string(),
                  prefix + "cert-file=" + tls_.certificate.string(), prefix + "key-file=" + tls_.key.string()});
  }
  return std::make_unique<ChildProcess>(std::move(flags), etcd_environment());
}

}  // namespace hover
