#include "cli/api_command.hpp"

#include <iostream>

#include "cli/views/text_table.hpp"

namespace hover {

CLI::App& add_api_command(CLI::App& parent, const std::string& name, const std::string& purpose, View view,
                          ApiCall call) {
  CLI::App& command = *parent.add_subcommand(name, purpose)->group("Operate the fleet");
  const auto config = std::make_shared<std::string>();
  add_config_option(command, *config);
  const CLI::Option* json = command.add_flag("--json")->description("Print the API's answer");
  command.callback([config, json, view, call = std::move(call)] {
    ApiClient api(find_api(*config));
    const auto print = [&](const boost::json::object& answer) {
      std::cout << (*json ? boost::json::serialize(answer) + "\n" : printable(view(answer))) << std::flush;
    };
    try {
      print(call(api));
    } catch (const PartlyDone& failure) {
      print(failure.answer());
      throw;
    }
  });
  return command;
}

}  // namespace hover
