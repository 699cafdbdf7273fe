#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <exception>
#include <span>

#include "cli/command.h"
#include "common/os/standard_streams.h"

namespace poolfs {
namespace {

// CLI11 reports a missing argument first, although a mistyped one is usually its cause.
void print_usage_error(const CLI::App& program, const CLI::ParseError& error) {
  std::string command_name = program.get_name();
  for (const CLI::App* command = &program; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  const std::vector<std::string> unexpected_arguments = program.remaining(true);
  const bool is_mistyped = !unexpected_arguments.empty() && (error.get_name() == "RequiredError" ||
                                                             error.get_name() == "ExtrasError");
  const std::string cause =
      is_mistyped ? fmt::format("unexpected argument '{}'", unexpected_arguments[0]) : error.what();
  fmt::print(stderr, "{0}: {1}\nRun '{0} --help' for usage.\n", command_name, cause);
}

// An unset shell variable must not turn --token-file off, or make --seal cover the root.
// The arguments of `run` belong to another program.
void reject_empty_arguments(std::span<char*> arguments) {
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (*arguments[index] != '\0' || (index > 2 && arguments[1] == std::string_view("run")))
      continue;
    throw CLI::ValidationError(
        fmt::format("the argument after '{}' is empty", arguments[index - 1]));
  }
}

int run_program(int argument_count, char** arguments) {
  if (const Result<void> result = reserve_standard_streams(); !result) {
    throw std::runtime_error(describe_error(result.error()));
  }
  spdlog::set_default_logger(spdlog::stderr_color_mt("poolfs"));
  spdlog::cfg::load_env_levels();

  CLI::App program("A file system that many hosts mount from one shared memory pool", "poolfs");
  program.set_version_flag("--version", "poolfs " POOLFS_VERSION);
  program.require_subcommand(1);
  program.footer("Example:\n  poolfs cluster up /dev/shm/farm --hosts 4");
  for (const auto define_command : CommandRegistration::get_definitions()) define_command(program);
  try {
    reject_empty_arguments({arguments, static_cast<size_t>(argument_count)});
    program.parse(argument_count, arguments);
    return kExitSuccess;
  } catch (const CLI::RuntimeError& outcome) {
    return outcome.get_exit_code();
  } catch (const CLI::Success& request) {
    return program.exit(request);
  } catch (const CLI::ParseError& error) {
    print_usage_error(program, error);
    return kExitUsage;
  }
}

}  // namespace
}  // namespace poolfs

int main(int argc, char** argv) {
  try {
    return poolfs::run_program(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "poolfs: %s\n", error.what());
    return poolfs::kExitFailure;
  }
}
