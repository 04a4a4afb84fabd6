#include "lab/traffic/pace.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <sstream>
#include <string>

#include "lab/traffic/dialer.hpp"

namespace hover::lab {
namespace {

// A first guess: the segments of a message of the mean size, and the ACK of its answer.
double packets_for(Between<int> message_bytes) {
  constexpr double segment_bytes = 1400;
  return std::ceil((message_bytes.low + message_bytes.high) / 2.0 / segment_bytes) + 1;
}

// The file has a line of names and then a line of values for each protocol.
int64_t segments_in(std::string_view snmp) {
  const size_t names_at = snmp.find("Tcp:");
  std::istringstream names{std::string(snmp.substr(names_at))};
  std::istringstream values{std::string(snmp.substr(snmp.find("Tcp:", names_at + 1)))};
  int64_t segments = 0;
  for (std::string name, value; names >> name && values >> value && name != "OutRsts";) {
    if (name == "OutSegs" || name == "RetransSegs") segments += std::stoll(value);
  }
  return segments;
}

// A device's line has eight counts of what came in, and then the bytes, packets, errors and drops that went out.
int64_t drops_in(std::string_view devices) {
  constexpr std::string_view name = "wan0:";
  std::istringstream counts{std::string(devices.substr(devices.find(name) + name.size()))};
  int64_t count = 0;
  for (int column = 0; column < 12; ++column) counts >> count;
  return count;
}

int64_t sum_over(std::span<const Fd> files, int64_t (*count_in)(std::string_view)) {
  int64_t total = 0;
  for (const Fd& file : files) {
    std::string text(8192, '\0');
    text.resize(checked(pread(file.get(), text.data(), text.size(), 0), "read the phones' counters"));
    total += count_in(text);
  }
  return total;
}

}  // namespace

PacketMeter::PacketMeter() {
  for (const bool timestamps : {false, true}) {
    enter_client_namespace(timestamps);
    counters_.at(timestamps) = Fd(checked(open("/proc/thread-self/net/snmp", O_RDONLY), "open the TCP counters"));
    devices_.at(timestamps) = Fd(checked(open("/proc/thread-self/net/dev", O_RDONLY), "open the devices' counters"));
  }
}

int64_t PacketMeter::sent() const { return sum_over(counters_, segments_in); }

int64_t PacketMeter::dropped() const { return sum_over(devices_, drops_in); }

Pace::Pace(double packets_per_s, Between<int> message_bytes, Micros now, int64_t packets_sent)
    : target_(packets_per_s),
      packets_per_message_(packets_for(message_bytes)),
      messages_per_s_(packets_per_s / packets_per_message_),
      adjusted_at_(now),
      packets_sent_(packets_sent) {}

// A shortfall is made up over the next second or two. A burst, such as a surge's handshakes, earns almost no rest, and
// never silences the messages.
void Pace::adjust(Micros now, int64_t packets_sent) {
  const double seconds = static_cast<double>(now - std::exchange(adjusted_at_, now)) / one_second;
  const auto sent = static_cast<double>(packets_sent - std::exchange(packets_sent_, packets_sent));
  packets_owed_ = std::clamp(packets_owed_ + (target_ * seconds) - sent, -target_ / 10, target_);
  const double wanted = target_ + (packets_owed_ / 2);
  const double gain = std::min(3 * seconds, 1.0);
  messages_per_s_ += gain * (wanted - sent / seconds) / packets_per_message_;
  messages_per_s_ = std::clamp(messages_per_s_, target_ / packets_per_message_ / 5, target_ * 1.5);
}

// One machine of a hundred makes a hundredth of the answers late. The news of that is half a second old, so the pace
// rises slowly.
void CheckPace::adjust(int64_t answers, int64_t late_answers) {
  const bool queued = late_answers * 250 > answers;
  round_s_ = std::max(round_s() * (queued ? 1.25 : 0.97), shortest_round_s_);
}

}  // namespace hover::lab
