#include "cli/command.h"

#include <sys/statvfs.h>

#include <cstdio>
#include <sstream>
#include <utility>

#include "common/units.h"

namespace poolfs {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& target,
                               Result<T> (*parse)(std::string_view),
                               const std::string& description) {
  const auto store_value = [name, parse, &target](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) throw CLI::ValidationError(name, describe_error(value.error()));
    target = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

Result<std::optional<std::chrono::milliseconds>> parse_reconnect_timeout(std::string_view text) {
  if (CLI::detail::to_lower(std::string(text)) == "never") return std::nullopt;
  const Result<std::chrono::milliseconds> timeout = parse_duration(text);
  // 0 could mean either extreme, and a shorter timeout than this expires on one lost packet.
  if (timeout && *timeout >= std::chrono::seconds(1)) return *timeout;
  return make_error(EINVAL, "{:?} is neither a duration of at least 1s nor \"never\"", text);
}

}  // namespace

CommandRegistration::CommandRegistration(Definition definition) noexcept {
  get_definitions().push_back(definition);
}

std::vector<CommandRegistration::Definition>& CommandRegistration::get_definitions() {
  static std::vector<Definition> definitions;
  return definitions;
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::string& example) {
  std::string footer = "Example:";
  std::istringstream lines(example);
  for (std::string line; std::getline(lines, line);) footer += "\n  " + line;
  return *parent.add_subcommand(name, description)->footer(footer);
}

void set_action(CLI::App& command, std::function<Result<int>()> action) {
  command.callback([action = std::move(action)] {
    Result<int> exit_status = action();
    if (exit_status && std::fflush(stdout) != 0) {
      exit_status = make_system_error("cannot write to standard output");
    }
    if (!exit_status) fmt::print(stderr, "poolfs: {}\n", describe_error(exit_status.error()));
    throw CLI::RuntimeError(exit_status.value_or(kExitFailure));
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description) {
  return add_parsed_option(command, name, byte_count, parse_size, description)
      ->type_name("SIZE")
      ->default_str(byte_count == 0 ? "" : format_size(byte_count));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::chrono::milliseconds& duration,
                                 const std::string& description) {
  const double seconds = std::chrono::duration<double>(duration).count();
  return add_parsed_option(command, name, duration, parse_duration, description)
      ->type_name("DURATION")
      ->default_str(duration.count() == 0 ? "" : fmt::format("{}s", seconds));
}

uint64_t parse_count_argument(const std::string& name, const std::string& text, CountRange range) {
  const Result<uint64_t> count = parse_count(text);
  if (!count) throw CLI::ValidationError(name, describe_error(count.error()));
  if (*count < range.minimum || *count > range.maximum) {
    throw CLI::ValidationError(
        name, fmt::format("{} is not between {} and {}", text, range.minimum, range.maximum));
  }
  return *count;
}

void add_metrics_option(CLI::App& command, std::string& address) {
  command
      .add_option("--metrics-listen", address,
                  "Serve Prometheus metrics at http://HOST:PORT/metrics")
      ->type_name("HOST:PORT");
}

CLI::Option* add_token_option(CLI::App& command, PoolOptions& options) {
  return command
      .add_option("--token-file", options.token_file,
                  "File with the token that the memory server requires")
      ->type_name("FILE");
}

void add_pool_arguments(CLI::App& command, PoolArguments& arguments) {
  command.add_option("POOL", arguments.location, "Pool file, DAX device or tcp:// URL")->required();
  add_token_option(command, arguments.options);
}

void add_pool_option(CLI::App& command, PoolArguments& arguments) {
  CLI::Option* pool =
      command
          .add_option("--pool", arguments.location,
                      "Join this pool file, DAX device or tcp:// URL in place of using a mount")
          ->type_name("POOL");
  add_token_option(command, arguments.options)->needs(pool);
}

void add_reconnect_timeout_option(CLI::App& command, PoolOptions& options) {
  add_parsed_option(
      command, "--reconnect-timeout", options.reconnect_timeout, parse_reconnect_timeout,
      "How long calls wait for an unreachable server before they fail with EIO, or \"never\"")
      ->type_name("DURATION")
      ->default_str(fmt::format("{}s", kDefaultReconnectTimeout.count()));
}

Result<std::shared_ptr<Pool>> open_pool_with_timeout(const PoolArguments& arguments) {
  PoolOptions options = arguments.options;
  options.reconnect_timeout = kCommandReconnectTimeout;
  return open_pool(arguments.location, options);
}

Result<void> check_mount_writable(const std::filesystem::path& path) {
  struct statvfs status {};
  if (statvfs(path.c_str(), &status) != 0) return make_system_error(path.native());
  if ((status.f_flag & ST_RDONLY) == 0) return {};
  return make_error(EROFS, "{}: the mount is read-only", path.native());
}

}  // namespace poolfs
