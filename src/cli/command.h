// What every subcommand uses to declare itself and its options.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "poolfs/open_pool.h"

namespace poolfs {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

// Each subcommand's file defines one of these at namespace scope.
class CommandRegistration {
 public:
  using Definition = void (*)(CLI::App& program);

  explicit CommandRegistration(Definition definition) noexcept;
  static std::vector<Definition>& get_definitions();
};

// `example` has one command line per line, and ends the subcommand's --help.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::string& example);

// `action` runs after parsing and returns the exit status. An error is printed to stderr, and gives
// kExitFailure.
void set_action(CLI::App& command, std::function<Result<int>()> action);

// The targets must outlive parsing. A target's nonzero initial value is shown as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::chrono::milliseconds& duration,
                                 const std::string& description);

struct CountRange {
  uint64_t minimum = 0;
  uint64_t maximum = 0;
};

// Throws CLI::ValidationError. CLI11's own conversion would read "010" as 8.
uint64_t parse_count_argument(const std::string& name, const std::string& text, CountRange range);

template <std::unsigned_integral Count>
CLI::Option* add_count_option(CLI::App& command, const std::string& name, Count& count,
                              CountRange range, const std::string& description) {
  const auto store_count = [name, range, &count](const std::string& text) {
    count = static_cast<Count>(parse_count_argument(name, text, range));
  };
  return command.add_option_function<std::string>(name, store_count, description)
      ->type_name("N")
      ->default_str(count == 0 ? "" : std::to_string(count));
}

void add_metrics_option(CLI::App& command, std::string& address);

struct PoolArguments {
  std::string location;
  PoolOptions options;
};

CLI::Option* add_token_option(CLI::App& command, PoolOptions& options);
// Adds the positional POOL and --token-file.
void add_pool_arguments(CLI::App& command, PoolArguments& arguments);
// Adds --pool, which replaces a mount, and --token-file.
void add_pool_option(CLI::App& command, PoolArguments& arguments);
void add_reconnect_timeout_option(CLI::App& command, PoolOptions& options);

inline constexpr std::chrono::seconds kCommandReconnectTimeout{10};
// Unlike a mount, the caller does not wait through a long outage of the memory server.
Result<std::shared_ptr<Pool>> open_pool_with_timeout(const PoolArguments& arguments);

// For a command that changes files by ioctl, which the kernel allows on a read-only bind mount.
Result<void> check_mount_writable(const std::filesystem::path& path);

}  // namespace poolfs
