#include "lab/traffic/light_tcp.hpp"

#include "lab/traffic/pf.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t segment_bytes = 1200;  // Fits any IPv6 path, so the server's MSS need not be read.
constexpr uint32_t congestion_window = 10 * segment_bytes;
constexpr uint16_t own_window = 65535;
constexpr uint16_t own_mss = 1440;
constexpr Micros least_timeout = 200 * one_millisecond;
constexpr Micros longest_timeout = 120 * one_second;
constexpr Micros keepalive_time = 10 * one_second;
constexpr uint8_t most_retries = 15;

}  // namespace

LightTcp::LightTcp(Handset handset, uint32_t first_seq, Micros now, Output& out)
    : handset_(handset), acknowledged_(first_seq), next_(first_seq + 1), dialed_at_(now) {
  out.push_back(segment_from(first_seq, now));
  restart_timer(now);
}

Segment LightTcp::segment(uint32_t seq, uint8_t flags, Micros now) const {
  Segment made{.seq = seq, .ack = expected_, .flags = flags, .window = own_window};
  if (handset_.timestamps) made.timestamp = Segment::Timestamp{static_cast<uint32_t>(now / one_millisecond), echo_};
  return made;
}

// The SYN, data or FIN that has this number. A repeat holds no new byte.
Segment LightTcp::segment_from(uint32_t seq, Micros now) const {
  if (!open_) {
    Segment syn = segment(seq, tcp::syn, now);
    syn.options = Bytes{2, 4, own_mss >> 8U, own_mss & 0xffU};
    return syn;
  }
  const uint32_t most = seq == next_ ? segment_bytes : std::min(segment_bytes, next_ - seq);
  const std::string_view bytes = std::string_view(queue_).substr(seq - acknowledged_, most);
  Segment made = segment(seq, tcp::ack | (bytes.empty() ? tcp::fin : tcp::psh), now);
  made.payload = Bytes(bytes.begin(), bytes.end());
  return made;
}

void LightTcp::restart_timer(Micros now) {
  if (next_ != acknowledged_) {
    due_ = now + std::min(timeout_ << retries_, longest_timeout);
  } else {
    due_ = handset_.keepalive ? now + keepalive_time : end_of_time;
  }
}

// One segment may always be in flight, and so probes a closed window.
void LightTcp::transmit(Micros now, Output& out) {
  while (next_ - acknowledged_ < queue_.size() + (owes_fin_ ? 1 : 0)) {
    const uint32_t in_flight = next_ - acknowledged_;
    if (in_flight > 0 && in_flight + segment_bytes > std::min<uint32_t>(window_, congestion_window)) return;
    out.push_back(segment_from(next_, now));
    next_ += std::max<uint32_t>(out.back().payload.size(), 1);
    if (in_flight == 0) restart_timer(now);
  }
}

void LightTcp::send(std::string_view bytes, Micros now, Output& out) {
  queue_ += bytes;
  transmit(now, out);
}

void LightTcp::hang_up(Micros now, Output& out) {
  owes_fin_ = true;
  transmit(now, out);
}

void LightTcp::abort(Micros now, Output& out) const {
  if (open_) out.push_back(segment(next_, tcp::rst | tcp::ack, now));
}

LightTcp::News LightTcp::tick(Micros now, Output& out) {
  if (now < due_) return {};
  if (next_ == acknowledged_) {
    out.push_back(segment(next_ - 1, tcp::ack, now));
  } else if (retries_++ < most_retries) {
    out.push_back(segment_from(acknowledged_, now));
  } else {
    return {.ending = open_ ? Ending::gave_up : Ending::never_connected};
  }
  restart_timer(now);
  return {};
}

LightTcp::News LightTcp::finish_handshake(const Packet& packet, Micros now, Output& out) {
  if (!packet.has(tcp::ack)) return {};
  if (packet.ack != next_) {  // The server still holds an earlier connection on this 5-tuple.
    if (!packet.has(tcp::rst)) out.push_back({.seq = packet.ack, .flags = tcp::rst});
    return {};
  }
  if (packet.has(tcp::rst)) return {.ending = Ending::never_connected};
  if (!packet.has(tcp::syn)) return {};
  open_ = true;
  handset_.timestamps &= packet.timestamp_at != 0;
  echo_ = packet.timestamp;
  echo_at_ = now;
  expected_ = packet.seq + 1;
  if (retries_ == 0) timeout_ = now - dialed_at_ + least_timeout;
  take_ack(packet, now);
  out.push_back(segment(next_, tcp::ack, now));
  return {.connected = true};
}

void LightTcp::take_ack(const Packet& packet, Micros now) {
  window_ = packet.window;
  const bool advances = after(packet.ack, acknowledged_);
  if (advances) {
    if (packet.ack - acknowledged_ > queue_.size()) owes_fin_ = false;
    queue_.erase(0, packet.ack - acknowledged_);
    if (queue_.empty()) queue_.shrink_to_fit();
    acknowledged_ = packet.ack;
    retries_ = 0;
  }
  if (advances || next_ == acknowledged_) restart_timer(now);
}

bool LightTcp::is_dropped_by_pf(const Packet& packet, Micros now) const {
  return handset_.timestamps && packet.timestamp_at != 0 &&
         is_too_far_for_pf(echo_, packet.timestamp, std::chrono::microseconds(now - echo_at_));
}

LightTcp::News LightTcp::receive(const Packet& packet, std::string_view payload, Micros now, Output& out) {
  if (!open_) return finish_handshake(packet, now, out);
  const bool in_window = packet.seq - expected_ < own_window;
  if (packet.has(tcp::rst)) {
    if (packet.seq == expected_) return {.ending = Ending::reset};
    if (in_window) out.push_back(segment(next_, tcp::ack, now));  // The challenge of RFC 5961.
    return {};
  }
  const bool timed = handset_.timestamps && packet.timestamp_at != 0;
  if (is_dropped_by_pf(packet, now)) return {};
  const bool is_next = between(packet.seq, expected_, packet.end_seq());
  if (packet.has(tcp::syn) || (timed && after(echo_, packet.timestamp)) || (!in_window && !is_next)) {
    out.push_back(segment(next_, tcp::ack, now));
    return {};
  }
  if (!packet.has(tcp::ack) || after(packet.ack, next_)) return {};
  if (timed && is_next) echo_ = packet.timestamp, echo_at_ = now;
  const bool recovers = retries_ > 0 && after(packet.ack, acknowledged_);
  take_ack(packet, now);

  News news;
  if (is_next && packet.end_seq() != expected_) {
    news.bytes = payload.substr(expected_ - packet.seq);
    if (packet.has(tcp::fin)) news.ending = Ending::closed_by_server;
    expected_ = packet.end_seq();
  }
  const size_t before = out.size();
  // After a timeout, all that is still in flight counts as lost.
  for (uint32_t seq = acknowledged_; recovers && after(next_, seq);) {
    out.push_back(segment_from(seq, now));
    seq += std::max<uint32_t>(out.back().payload.size(), 1);
  }
  transmit(now, out);
  if (out.size() == before && packet.end_seq() != packet.seq) out.push_back(segment(next_, tcp::ack, now));
  return news;
}

}  // namespace hover::lab
