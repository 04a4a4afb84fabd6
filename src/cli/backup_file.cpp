#include "cli/backup_file.hpp"

#include "control/commits/archive.hpp"
#include "os/http/base64.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

// Empty if the document is no intact backup.
Commit store_in(const boost::json::value& document) try {
  std::error_code error;
  const boost::json::value* data = document.find_pointer("/data", error);
  if (data == nullptr || !data->is_string()) return {};
  return read_commit(from_base64(data->get_string()).value_or(Bytes{}));
} catch (const Error&) {
  return {};
}

// After a loss of the store, the file may be all that is left of the set.
void check_replaces_no_later_backup(const std::string& file, const boost::json::object& backup) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(file, error) || std::filesystem::file_size(file, error) > max_backup_mib << 20)
    return;
  const boost::json::value former = boost::json::parse(read_text(file, max_backup_mib), error);
  const auto field = [&](const boost::json::value& document, const char* name) {
    const boost::json::value* found = document.find_pointer(fmt::format("/version/{}", name), error);
    return found != nullptr ? *found : boost::json::value();
  };
  const auto version = [&](const boost::json::value& document) {
    return std::pair(field(document, "epoch").to_number<uint64_t>(error),
                     field(document, "counter").to_number<uint64_t>(error));
  };
  const boost::json::value latest = backup;
  const bool is_stranger = field(former, "fleet").is_string() && field(former, "fleet") != field(latest, "fleet");
  if (is_stranger) return;
  if (version(former) > version(latest)) {
    throw Error(
        "{} is a backup of version {}.{}, and the controllers have only {}.{}; restore it, or save to another file",
        file, version(former).first, version(former).second, version(latest).first, version(latest).second);
  }
  // A recovery opens a later epoch.
  const Commit store = store_in(latest);
  if (has_lost_changes(store.log, store_in(former).log, store.refusals.size()))
    throw Error("{} logs changes that the controllers have lost; restore it, or save to another file", file);
}

}  // namespace

boost::json::object save_backup(ApiClient& api, const std::string& file) {
  boost::json::object answer = api.get_newest("/v1/backup");
  const bool stale = answer.erase("stale") > 0;
  const std::string document = boost::json::serialize(answer);
  check_replaces_no_later_backup(file, answer);
  write_private_file(file, document);
  return {{"file", file}, {"bytes", document.size()}, {"stale", stale}};
}

}  // namespace hover
