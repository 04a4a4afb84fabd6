#include <unistd.h>

#include <iostream>

#include "cli/api_command.hpp"
#include "fleet/base/some_of.hpp"
#include "fleet/channel/crypto.hpp"
#include "fleet/messages/traffic.hpp"
#include "os/http/base64.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr Duration poll_interval = 100ms;

struct CaptureOptions {
  std::string client;
  std::string file;
  uint32_t for_s = 30;
  uint32_t max_mib = 64;
};

// Each node's packets come in order, but the nodes take turns.
std::vector<ByteView> by_time(ByteView stream) {
  std::vector<ByteView> packets;
  for (ByteView packet; !(packet = CapturedPacket::take_from(stream)).empty();) packets.push_back(packet);
  std::ranges::sort(packets, {}, [](ByteView packet) {
    CapturedPacket header;
    std::memcpy(&header, packet.data(), sizeof header);
    return std::tuple(header.unix_s, header.nanoseconds, packet.data());
  });
  return packets;
}

void write_pcap(const std::string& file, const std::vector<ByteView>& packets) {
  constexpr uint32_t with_nanoseconds = 0xa1b23c4d;
  constexpr uint32_t version_2_4 = 4 << 16 | 2;
  constexpr uint32_t longest_packet = 1 << 16;
  constexpr uint32_t bare_ip = 101;
  constexpr std::array<uint32_t, 6> header = {with_nanoseconds, version_2_4, 0, 0, longest_packet, bare_ip};
  std::string text(reinterpret_cast<const char*>(header.data()), sizeof header);
  for (const ByteView packet : packets) text.append(packet.begin(), packet.end());
  write_private_file(file, text);
}

// Adds the packets to `stream` as they come, and leaves the controller's last answer in `answer`.
void collect(ApiClient& api, const CaptureOptions& options, Bytes& stream, json::object& answer) {
  const Signals signals;
  json::object request{{"request_id", fmt::format("{:016x}", random_seed())}, {"client", options.client}};
  std::ignore = api.get("/v1/settings");  // Finds a working controller, so that only one starts the capture.
  std::optional<Instant> ends_at;
  for (bool stops = false;;) {
    answer = api.post("/v1/capture", json::serialize(request));
    const Bytes packets = from_base64(std::string(answer.at("packets").as_string())).value();
    stream.insert(stream.end(), packets.begin(), packets.end());
    if (answer.at("state") == "ended") return;
    if (answer.at("state") == "running" && !ends_at) {
      ends_at = now() + options.for_s * 1s;
      std::cerr << fmt::format("Capturing for {} s. Press Ctrl-C to stop sooner.\n", options.for_s);
    }
    const bool is_interrupted =
        wait_readable({signals.fd()}, ends_at && !stops ? poll_interval : 10ms) != 0 && signals.take();
    stops = stops || is_interrupted || (ends_at && now() >= *ends_at) || stream.size() >> 20 >= options.max_mib;
    request["stop"] = stops;
    request["received"] = stream.size();
  }
}

// If the capture fails, the packets that have come are saved all the same.
json::object capture(ApiClient& api, const CaptureOptions& options) {
  const std::filesystem::path path = std::filesystem::absolute(options.file);
  if (access(path.parent_path().c_str(), W_OK) != 0) fail("write " + options.file);
  if (exists(path) && !is_regular_file(path)) throw Error("cannot write {}: it is not a regular file", options.file);

  Bytes stream;
  json::object answer;
  const auto save = [&] {
    const std::vector<ByteView> packets = by_time(stream);
    write_pcap(options.file, packets);
    answer["file"] = options.file;
    answer["packets"] = packets.size();
    return answer;
  };
  try {
    collect(api, options, stream, answer);
  } catch (const Error& error) {
    if (stream.empty()) throw;
    throw PartlyDone(error, save());
  }
  return save();
}

std::string capture_view(const json::object& answer) {
  std::string text = fmt::format("Saved {} packets to {}.\n", json::serialize(answer.at("packets")),
                                 answer.at("file").as_string().c_str());
  if (answer.at("lost") != 0)
    text += fmt::format("{} more came too fast to be kept.\n", json::serialize(answer.at("lost")));
  if (const auto silent = json::value_to<std::vector<std::string>>(answer.at("silent_nodes")); !silent.empty())
    text += fmt::format("Packets may be missing from {}, which gave no answer or restarted.\n", some_of(silent));
  return text;
}

}  // namespace

void add_capture_command(CLI::App& app) {
  const auto options = std::make_shared<CaptureOptions>();
  CLI::App& command = add_api_command(app, "capture", "Save one phone's packets, both ways, as a pcap file",
                                      capture_view, [options](ApiClient& api) { return capture(api, *options); });
  command
      .add_option("CLIENT", options->client,
                  "The phone's address, or with its port: 203.0.113.9:51724 or [2001:db8::9]:51724")
      ->required();
  command.add_option("-w,--write", options->file, "Where to write them")->type_name("FILE")->required();
  command.add_option("--for-s", options->for_s, "Stop after this many seconds")
      ->transform(whole_number(1, 3600))
      ->capture_default_str();
  command.add_option("--max-mib", options->max_mib, "Stop once about this much has come")
      ->transform(whole_number(1, 1024))
      ->capture_default_str();
}

}  // namespace hover
