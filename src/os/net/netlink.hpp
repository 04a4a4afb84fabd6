#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <memory>
#include <vector>

#include "fleet/base/time.hpp"
#include "os/fd.hpp"
#include "packet/address.hpp"

namespace hover {

// The attribute of this type among those in `size` bytes, or null.
[[nodiscard]] const nlattr* find_attribute(const void* attributes, size_t size, uint16_t type);
[[nodiscard]] const nlattr* find_nested(const nlattr* nest, uint16_t type);

// The one that starts so many bytes into the attribute. None if that is null.
[[nodiscard]] Address address_in(const nlattr* attribute, size_t from = 0);

// Of a message whose fixed part is a `Header`.
template <typename Header>
[[nodiscard]] const Header& header_of(const nlmsghdr& message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(&message));
}

template <typename Header>
[[nodiscard]] const nlattr* find_attribute(const nlmsghdr& message, uint16_t type) {
  return find_attribute(&header_of<Header>(message) + 1, mnl_nlmsg_get_payload_len(&message) - sizeof(Header), type);
}

// A netlink socket that makes one request at a time. Not thread-safe.
class Netlink {
 public:
  using Visitor = std::function<void(const nlmsghdr&)>;

  explicit Netlink(int bus);

  // Begins a request whose fixed part is `header`. Add attributes to the result, then call finish().
  template <typename Header>
  nlmsghdr* begin(uint16_t type, uint16_t flags, const Header& header) {
    nlmsghdr* message = mnl_nlmsg_put_header(buffer_.data());
    message->nlmsg_type = type;
    message->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(message, sizeof header)) = header;
    return message;
  }

  // Sends the request and shows `visit` each answer. Returns 0 or the kernel's error number.
  [[nodiscard]] int finish(const Visitor& visit = {});

  // The same for a change that a part of netfilter takes only as a transaction. It must ask for an acknowledgement.
  [[nodiscard]] int finish_as_batch(uint16_t subsystem);

  // Sends requests that are numbered from zero, in one system call. Only the last may ask for an acknowledgement, and
  // it must. Returns 0 or the kernel's error number for each. None is sent from `until` on, however long this thread is
  // paused, and then the list is empty.
  template <typename Request>
  [[nodiscard]] std::vector<int> send_all(std::vector<Request>& requests, Instant until) {
    const bool is_sent = send_before({requests.data(), requests.size() * sizeof(Request)}, until);
    return is_sent ? read_errors(requests.size()) : std::vector<int>();
  }

 private:
  [[nodiscard]] bool send_before(iovec bytes, Instant until);
  [[nodiscard]] std::vector<int> read_errors(size_t requests);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  std::vector<char> buffer_;
  uint32_t serial_ = 0;
};

// Lists something of the host's network, with a `Netlink` that is given to `ask` to begin the request. `read` may add
// to the list for each answer. A listing that a change interrupts is begun again. Throws Error if it cannot be had.
template <typename Item>
[[nodiscard]] std::vector<Item> list_whole(std::string_view what, auto ask, auto read) {
  constexpr int most_tries = 50;
  for (int tries = 1;; ++tries) {
    Netlink netlink(NETLINK_ROUTE);  // The last may hold the rest of its listing.
    ask(netlink);
    std::vector<Item> items;
    const int error = netlink.finish([&](const nlmsghdr& answer) { read(answer, items); });
    if (error == 0) return items;
    if (error != EINTR || tries == most_tries) fail(what, error);
  }
}

}  // namespace hover
