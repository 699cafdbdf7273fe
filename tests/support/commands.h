// Helpers that throw std::runtime_error, which fails the test, when they cannot do their job.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/os/child_process.h"

namespace poolfs {

inline constexpr std::chrono::seconds kCommandTimeout{300};

// `arguments` omits the program name.
std::unique_ptr<ChildProcess> spawn_poolfs(std::vector<std::string> arguments);
ProcessResult run_poolfs(std::vector<std::string> arguments);
// Also throws, with the error output, unless the exit status is 0. Returns the standard output.
std::string run_poolfs_checked(std::vector<std::string> arguments);

// Runs `script` with `bash -euo pipefail`, and `arguments` as $1, $2 and so on.
ProcessResult run_shell(const std::string& script, const std::vector<std::string>& arguments = {});
std::string run_shell_checked(const std::string& script,
                              const std::vector<std::string>& arguments = {});

std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view content);

// Polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition,
                              std::chrono::milliseconds timeout = std::chrono::seconds(60));
// Polls `read_text` until it contains the regular expression `pattern`. Returns the first group.
std::string wait_for_match(const std::function<std::string()>& read_text, const char* pattern);
// `server` runs `poolfs serve`.
std::string wait_for_server_url(const ChildProcess& server);

}  // namespace poolfs
