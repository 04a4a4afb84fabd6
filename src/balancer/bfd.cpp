#include "balancer/bfd.hpp"

#include <array>

#include "fleet/build_packet.hpp"

namespace hover {
namespace {

constexpr uint16_t bfd_port = 3784;
constexpr uint16_t source_port = 49152;
constexpr uint8_t neighbours_ttl = 255;
constexpr size_t ip_size = 20, udp_size = 8, control_size = 24;

constexpr uint8_t version = 1;
constexpr uint8_t poll_flag = 0x20, final_flag = 0x10, authenticated_flag = 0x04, multipoint_flag = 0x01;
constexpr uint8_t path_down = 5;  // A diagnostic code.
constexpr uint32_t discriminator = 1;
constexpr uint32_t interval_us = 50'000;
constexpr uint8_t missed_answers_allowed = 6;

enum class State : uint8_t { admin_down, down, init, up };

State state_in(const uint8_t* control) { return static_cast<State>(control[1] >> 6); }

// RFC 5880, section 6.8.6.
bool must_discard(ByteView control) {
  const uint32_t ours = load32(&control[8]);
  return control[0] >> 5 != version || (control[1] & (authenticated_flag | multipoint_flag)) != 0 || control[2] == 0 ||
         control[3] < control_size || control[3] > control.size() || load32(&control[4]) == 0 ||
         (ours == 0 ? state_in(control.data()) > State::down : ours != discriminator);
}

bool is_control_packet(ByteView packet) {
  if (packet.size() < ip_size + udp_size + control_size) return false;
  return packet[0] == 0x45 && packet[8] == neighbours_ttl && packet[9] == protocol::udp &&
         load16(&packet[ip_size + 2]) == bfd_port && !must_discard(packet.subspan(ip_size + udp_size));
}

// "Administratively down" would be wrong for a balancer that is not ready: it asks the other end to keep its routes.
State state_after(State theirs, bool ready) {
  if (!ready || theirs == State::admin_down) return State::down;
  return theirs == State::down ? State::init : State::up;
}

}  // namespace

std::optional<Bytes> answer_bfd(ByteView packet, bool ready) {
  if (!is_control_packet(packet)) return std::nullopt;
  const uint8_t* heard = &packet[ip_size + udp_size];

  std::array<uint8_t, udp_size + control_size> datagram{};
  store16(datagram.data(), source_port);
  store16(&datagram[2], bfd_port);
  store16(&datagram[4], datagram.size());
  uint8_t* control = &datagram[udp_size];
  const State state = state_after(state_in(heard), ready);
  control[0] = version << 5 | (ready ? 0 : path_down);
  control[1] = static_cast<uint8_t>(state) << 6 | ((heard[1] & poll_flag) != 0 ? final_flag : 0);
  control[2] = missed_answers_allowed;
  control[3] = control_size;
  store32(control + 4, discriminator);
  store32(control + 8, load32(heard + 4));
  store32(control + 12, interval_us);
  store32(control + 16, interval_us);
  return build_ip(Address::from_ipv4(&packet[16]), Address::from_ipv4(&packet[12]), protocol::udp, datagram,
                  neighbours_ttl);
}

}  // namespace hover
