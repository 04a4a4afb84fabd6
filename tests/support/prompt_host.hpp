#pragma once

#include <utility>

#include "gate/host.hpp"

namespace hover {

// A modelled host, which closes sockets as soon as it is asked to.
class PromptHost : public Host {
 public:
  // Returns false if it had gone.
  virtual bool destroy_socket(const Address& service, const Flow& flow) = 0;

  std::unique_ptr<Closer> make_closer() override { return std::make_unique<PromptCloser>(*this); }

 private:
  class PromptCloser final : public Closer {
   public:
    explicit PromptCloser(PromptHost& host) : host_(host) {}

    void close(const HeldAddresses& held, std::span<const SocketEntry> sockets, Instant /*until*/) override {
      for (const SocketEntry& socket : sockets) {
        if (host_.destroy_socket(held.address_for(socket.flow), socket.flow)) closed_.push_back(socket.flow);
      }
    }
    void stop() override {}
    std::vector<Flow> take_closed() override { return std::exchange(closed_, {}); }
    [[nodiscard]] size_t pending() const override { return closed_.size(); }

   private:
    PromptHost& host_;
    std::vector<Flow> closed_;
  };
};

}  // namespace hover
