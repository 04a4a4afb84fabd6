#pragma once

#include <deque>
#include <set>

#include "fleet/channel/channel.hpp"
#include "fleet/records/shelf.hpp"

namespace hover {

// Sends the copies on a node's shelf to other nodes.
class CopyServer {
 public:
  CopyServer(Channel& channel, const Shelf& shelf) : channel_(channel), shelf_(shelf) {}

  // Call it when the shelf has a new newest copy.
  void follow();

  void serve(const Received& message, const CopyRequest& request);
  // Sends the newest copy's head, and the pages in which it differs from the one before.
  void push(Ipv4 to);
  // Answers with just that head.
  void announce(const Received& message);
  // Sends the head of each kept copy.
  void offer(Ipv4 to);

 private:
  void send(Ipv4 to, Ipv4 via, std::vector<Bytes> pages, CopyPart last);
  void note_recent(const SharedCopy& copy);
  [[nodiscard]] SharedCopy find(const CopyRequest& request) const;

  Channel& channel_;
  const Shelf& shelf_;
  std::deque<SharedCopy> recent_;  // Others may be part of the way through fetching these.
  Records followed_;
  Records previous_;
  std::optional<std::vector<Bytes>> pushed_;
};

}  // namespace hover
