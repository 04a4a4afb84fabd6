#include "os/net/tun.hpp"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace hover {

TunQueue::TunQueue(const std::string& device, Lifetime lifetime)
    : fd_(checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun")) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
  checked(ioctl(fd(), TUNSETIFF, &request), fmt::format("attach to TUN device {}, which takes CAP_NET_ADMIN", device));
  checked(ioctl(fd(), TUNSETPERSIST, lifetime == Lifetime::persistent ? 1 : 0), "set the TUN device's lifetime");
}

std::span<uint8_t> TunQueue::read(std::span<uint8_t> buffer) const {
  return buffer.first(std::max<ssize_t>(0, ::read(fd(), buffer.data(), buffer.size())));
}

bool TunQueue::write(ByteView packet) const { return ::write(fd(), packet.data(), packet.size()) >= 0; }

}  // namespace hover
