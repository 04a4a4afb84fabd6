#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cli/api_client.hpp"
#include "cli/commands/commands.hpp"

namespace hover {

// A failure that comes with an answer, which is printed all the same.
class PartlyDone : public Error {
 public:
  PartlyDone(const Error& error, boost::json::object answer)
      : Error(error), answer_(std::make_shared<const boost::json::object>(std::move(answer))) {}
  [[nodiscard]] const boost::json::object& answer() const { return *answer_; }

 private:
  std::shared_ptr<const boost::json::object> answer_;
};

using ApiCall = std::function<boost::json::object(ApiClient&)>;
using View = std::string (*)(const boost::json::object&);

// Adds a subcommand that makes `call` and prints the answer: through `view`, or as it is with --json.
CLI::App& add_api_command(CLI::App& parent, const std::string& name, const std::string& purpose, View view,
                          ApiCall call);

}  // namespace hover
