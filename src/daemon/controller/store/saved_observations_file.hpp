#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "control/controller.hpp"

namespace hover {

// Keeps a controller's Saved observations in a file, on a thread of its own.
class SavedObservationsFile {
 public:
  // Gives the controller what the file holds. One that cannot be used is passed over.
  SavedObservationsFile(std::filesystem::path path, Controller& controller);

  // Call it often. It writes only what is new, and not in every call.
  void tend(Instant now);

 private:
  void write(const Bytes& bytes);

  std::filesystem::path path_;
  Controller& controller_;
  Instant due_at_;
  Bytes written_;
  std::atomic<bool> writing_ = false;
  std::atomic<bool> failed_ = false;
  boost::asio::thread_pool thread_{1};
};

}  // namespace hover
