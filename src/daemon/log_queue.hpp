#pragma once

namespace hover {

// From its construction on, the log is written by a thread of its own, so a log that blocks holds up no other. If too
// many lines wait, the oldest are lost. It blocks the signals that Signals does.
class LogQueue {
 public:
  LogQueue();
  LogQueue(const LogQueue&) = delete;
  LogQueue& operator=(const LogQueue&) = delete;
  // Gives the last lines a second to be written.
  ~LogQueue();
};

}  // namespace hover
