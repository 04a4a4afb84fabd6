#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <iostream>

#include "cli/commands/commands.hpp"
#include "cli/views/text_table.hpp"

namespace {

constexpr int failed = 1;
constexpr int misused = 2;

int run(int argc, char** argv) {
  CLI::App app("Windhover keeps every connection on its backend while backends deploy and balancers fail.", "hover");
  app.set_version_flag("--version", "hover " HOVER_VERSION);
  app.require_subcommand(1);
  hover::add_fleet_commands(app);
  hover::add_backend_commands(app);
  hover::add_setup_commands(app);
  hover::add_node_commands(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RequiredError& error) {
    // A misspelt word explains a missing one, so it is the better thing to report.
    const std::vector<std::string> unknown = app.remaining(true);
    if (unknown.empty()) {
      std::cerr << error.what() << "\n\n" << app.help();
    } else {
      app.exit(CLI::ExtrasError(unknown));
    }
    return misused;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : misused;
  } catch (const std::exception& error) {
    std::cerr << "hover: " << hover::printable(error.what()) << '\n';
    return failed;
  }
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("hover"));
  const int code = run(argc, argv);
  // Threads may still be waiting for a controller that was overtaken, so nothing static is destroyed under them.
  std::quick_exit(std::cout.flush() ? code : failed);
}
