#include "fleet/channel/message_body.hpp"

#include <boost/mp11/algorithm.hpp>
#include <protozero/pbf_reader.hpp>

namespace hover {
namespace {

// The others have fixed layouts: BPF programs read a knock, and 0.6.1 a request for news.
template <typename Body>
concept HasTags = requires(Body& body, tagged::Writer& writer) { Body::fields(body, writer); };

template <typename Body>
concept Divisible = Body::is_divisible;

}  // namespace

uint8_t type_of(const Message& message) {
  return std::visit([]<typename Body>(const Body& /*body*/) { return Body::type; }, message);
}

void append_body(Bytes& out, const Message& message) {
  std::visit(Match{[&]<HasTags Body>(const Body& body) { tagged::append(out, body); },
                   [&]<typename Body>(const Body& body) { Writer(out).write(body); }},
             message);
}

size_t next_share(const Message& message, ByteView body, size_t room) {
  if (body.size() <= room || !std::visit([]<typename Body>(const Body& /*body*/) { return Divisible<Body>; }, message))
    return body.size();
  size_t share = 0;
  for (protozero::pbf_reader fields(reinterpret_cast<const char*>(body.data()), body.size()); fields.next();) {
    fields.skip();
    const size_t end = body.size() - fields.length();
    if (end > room && share != 0) break;
    share = end;
  }
  return share;
}

std::optional<Message> read_body(uint8_t type, ByteView body) {
  std::optional<Message> message;
  using Types = boost::mp11::mp_transform<std::type_identity, Message>;
  boost::mp11::mp_for_each<Types>([&]<typename Body>(std::type_identity<Body> /*tag*/) {
    if (type != Body::type) return;
    if constexpr (HasTags<Body>) {
      if (!tagged::Reader::read_struct(body, message.emplace().emplace<Body>())) message.reset();
    } else {
      message = decode<Body>(body);
    }
  });
  return message;
}

}  // namespace hover
