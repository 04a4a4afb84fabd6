#include "os/net/netlink.hpp"

#include <linux/netfilter/nfnetlink.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "os/sockets/fuse.hpp"
#include "os/wait.hpp"

namespace hover {

const nlattr* find_attribute(const void* attributes, size_t size, uint16_t type) {
  std::pair<uint16_t, const nlattr*> wanted{type, nullptr};
  const mnl_attr_cb_t match = [](const nlattr* attribute, void* data) {
    auto& [its_type, found] = *static_cast<decltype(wanted)*>(data);
    if (mnl_attr_get_type(attribute) == its_type) found = attribute;
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(attributes, size, match, &wanted);
  return wanted.second;
}

const nlattr* find_nested(const nlattr* nest, uint16_t type) {
  return nest == nullptr ? nullptr : find_attribute(mnl_attr_get_payload(nest), mnl_attr_get_payload_len(nest), type);
}

Address address_in(const nlattr* attribute, size_t from) {
  if (attribute == nullptr) return {};
  const uint8_t* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)) + from;
  return mnl_attr_get_payload_len(attribute) - from == 4 ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
}

Netlink::Netlink(int bus) : socket_(mnl_socket_open2(bus, SOCK_CLOEXEC), mnl_socket_close), buffer_(32'768) {
  if (!socket_) fail("open a netlink socket");
  checked(mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID), "bind a netlink socket");
}

int Netlink::finish(const Visitor& visit) {
  auto* request = reinterpret_cast<nlmsghdr*>(buffer_.data());
  request->nlmsg_seq = ++serial_;
  const bool many_answers = (request->nlmsg_flags & (NLM_F_DUMP | NLM_F_ACK)) != 0;
  checked(mnl_socket_sendto(socket_.get(), request, request->nlmsg_len), "send to netlink");

  const mnl_cb_t call = [](const nlmsghdr* answer, void* visitor) {
    (*static_cast<const Visitor*>(visitor))(*answer);
    return MNL_CB_OK;
  };
  int status = MNL_CB_OK;
  do {
    const auto size = checked(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()), "read from netlink");
    status = mnl_cb_run(buffer_.data(), size, serial_, 0, visit ? call : nullptr, const_cast<Visitor*>(&visit));
  } while (status == MNL_CB_OK && many_answers);
  return status == MNL_CB_ERROR ? errno : 0;
}

int Netlink::finish_as_batch(uint16_t subsystem) {
  struct Bracket {
    nlmsghdr header;
    nfgenmsg body;
  };
  const auto bracket = [&](uint16_t type) {
    return Bracket{{.nlmsg_len = sizeof(Bracket), .nlmsg_type = type, .nlmsg_flags = NLM_F_REQUEST},
                   {.res_id = htons(subsystem)}};
  };
  Bracket opening = bracket(NFNL_MSG_BATCH_BEGIN);
  Bracket closing = bracket(NFNL_MSG_BATCH_END);
  auto* message = reinterpret_cast<nlmsghdr*>(buffer_.data());
  const std::array parts{iovec{&opening, sizeof opening}, iovec{message, message->nlmsg_len},
                         iovec{&closing, sizeof closing}};
  checked(writev(mnl_socket_get_fd(socket_.get()), parts.data(), parts.size()), "send to netlink");
  checked(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()), "read from netlink");
  return -header_of<nlmsgerr>(*message).error;
}

bool Netlink::send_before(iovec bytes, Instant until) {
  const Fuse fuse(bytes, until);
  if (now() >= until) return false;
  const ssize_t sent = writev(mnl_socket_get_fd(socket_.get()), &bytes, 1);
  return checked(sent, "send to netlink") != 0;
}

std::vector<int> Netlink::read_errors(size_t requests) {
  std::vector<int> errors(requests);
  const auto& answer = *reinterpret_cast<const nlmsghdr*>(buffer_.data());
  do {
    checked(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()), "read from netlink");
    errors.at(answer.nlmsg_seq) = -header_of<nlmsgerr>(answer).error;
  } while (answer.nlmsg_seq != requests - 1);
  return errors;
}

}  // namespace hover
