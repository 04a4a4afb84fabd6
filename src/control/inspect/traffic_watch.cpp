#include "control/inspect/traffic_watch.hpp"

#include "fleet/base/error.hpp"

namespace hover {
namespace {

// A summary takes a balancer's control thread a few milliseconds, and any viewer may ask for one.
constexpr Duration rest_between_surveys = 200ms;
constexpr Duration capture_lease = 5s;
constexpr size_t max_waiting = size_t{8} << 20;

[[noreturn]] void refuse_as_busy() {
  throw Error("another capture is running, and the fleet makes one at a time; stop it, or wait for its end");
}

}  // namespace

void TrafficWatch::survey(std::span<const Ipv4> balancers, Surveyed done) {
  if (!survey_) survey_.emplace(channel_, key_, ++next_stream_, Flow{}).include(balancers);
  surveyors_.push_back(std::move(done));
}

void TrafficWatch::finish_survey(Instant now) {
  const auto traffic = std::make_shared<FleetTraffic>(FleetTraffic{.silent = survey_->silent_nodes()});
  for (const auto& [address, node] : survey_->nodes()) {
    if (node.has_ended()) traffic->tally.add(tagged::decode<TrafficSummary>(node.bytes).value_or(TrafficSummary{}));
  }
  survey_.reset();
  next_survey_at_ = now + rest_between_surveys;
  for (const Surveyed& done : std::exchange(surveyors_, {})) done(traffic);
}

CaptureProgress TrafficWatch::capture(const CaptureRequest& request, std::span<const Ipv4> nodes, Instant now) {
  if (!capture_ || capture_->id != request.id) {
    if (request.received) throw Error("the capture has lapsed, or its controller has failed");
    if (capture_ && !capture_->reader.have_all_ended()) refuse_as_busy();
    capture_.emplace(Capture{request.id, {channel_, key_, ++next_stream_, request.flow}});
  }
  Capture& capture = *capture_;
  capture.asked_at = now;
  request.stops ? capture.reader.stop() : capture.reader.include(nodes);
  const uint64_t taken = request.received.value_or(0) - capture.received;
  if (taken > capture.packets.size()) throw Error("received: must count the bytes of all the answers so far");
  capture.packets.erase(capture.packets.begin(), capture.packets.begin() + taken);
  capture.received += taken;

  CaptureProgress progress{.packets = capture.packets, .lost = capture.lost, .silent = capture.reader.silent_nodes()};
  for (const auto& [address, node] : capture.reader.nodes()) {
    progress.lost += node.lost;
    if (node.state != TapReport::State::busy) continue;
    capture.reader.stop();
    refuse_as_busy();
  }
  if (capture.reader.have_all_answered()) progress.state = CaptureProgress::State::running;
  if (request.stops && capture.reader.have_all_ended()) progress.state = CaptureProgress::State::ended;
  return progress;
}

void TrafficWatch::handle(Ipv4 from, const TapReport& report) {
  if (survey_) survey_->handle(from, report);
  if (!capture_ || !capture_->reader.nodes().contains(from)) return;
  capture_->reader.handle(from, report);
  collect_packets(capture_->reader.nodes()[from].bytes);
}

void TrafficWatch::collect_packets(Bytes& from_node) {
  Bytes& packets = capture_->packets;
  ByteView rest = from_node;
  for (ByteView packet; !(packet = CapturedPacket::take_from(rest)).empty();) {
    if (packets.size() < max_waiting) {
      packets.insert(packets.end(), packet.begin(), packet.end());
    } else {
      ++capture_->lost;
    }
  }
  from_node.erase(from_node.begin(), from_node.end() - rest.size());
}

void TrafficWatch::tick(Instant now) {
  if (survey_ && now >= next_survey_at_) {
    survey_->tick(now);
    if (survey_->have_all_ended()) finish_survey(now);
  }
  if (!capture_) return;
  const bool has_lapsed = now >= capture_->asked_at + capture_lease;
  if (has_lapsed) capture_->reader.stop();
  capture_->reader.tick(now);
  if (has_lapsed && capture_->reader.have_all_ended()) capture_.reset();
}

}  // namespace hover
