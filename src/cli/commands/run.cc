#include <unistd.h>

#include <fstream>

#include "cli/command.h"
#include "common/os/module_path.h"
#include "common/os/mount_info.h"
#include "frontend/run/preload/confinement.h"
#include "frontend/run/preload/mounts/mount_filter.h"

namespace poolfs {
namespace {

// As from a shell.
constexpr int kExitNotExecutable = 126;
constexpr int kExitNotFound = 127;

Result<std::string> find_library() {
  std::string path = TRY(find_module_path("libpoolfs-preload.so"));
  if (path.find_first_of(" :") == std::string::npos) return path;
  return make_error(EINVAL, "{}: LD_PRELOAD cannot hold a path with a space or a colon", path);
}

std::string list_mount_points() {
  std::string mount_points;
  std::ifstream table(kMountInfoPath);
  for (std::string line; std::getline(table, line);) {
    const MountInfo mount(line);
    if (mount.is_poolfs) mount_points.append(mount.escaped_mount_point).push_back(' ');
  }
  return mount_points;
}

void append_to_variable(const char* name, const std::string& element) {
  const char* value = getenv(name);
  const std::string list = value != nullptr ? value : "";
  if (list.find(element) != std::string::npos) return;
  setenv(name, (list.empty() ? element : list + ":" + element).c_str(), 1);
}

// CLI11 would split an argument such as "[a,b]".
std::vector<std::string> read_command() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string text; std::getline(command_line, text, '\0');) arguments.push_back(text);
  const auto start = std::find(arguments.begin() + 1, arguments.end(), "run") + 1;
  return {*start == "--" ? start + 1 : start, arguments.end()};
}

// The command inherits every restriction of this process.
void warn_if_restricted() {
  if (const char* restriction = preload::find_restriction(preload::read_process_status())) {
    fmt::print(stderr, "poolfs: warning: this process has {}, so all calls will use FUSE\n",
               restriction);
  }
}

Result<int> execute_command() {
  warn_if_restricted();
  append_to_variable("LD_PRELOAD", TRY(find_library()));
  // AddressSanitizer otherwise refuses to start after any preloaded library.
  append_to_variable("ASAN_OPTIONS", "verify_asan_link_order=0");
  setenv(preload::kMountsVariable, list_mount_points().c_str(), 1);
  std::vector<std::string> command = read_command();
  std::vector<char*> arguments;
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  execvp(arguments[0], arguments.data());
  const int error = errno;
  fmt::print(stderr, "poolfs: cannot run {:?}: {}\n", command[0], strerror(error));
  return error == ENOENT ? kExitNotFound : kExitNotExecutable;
}

void define_run(CLI::App& program) {
  CLI::App& run = add_command(program, "run",
                              "Run a program and its children with a library that serves their "
                              "lookups on poolfs mounts without FUSE",
                              "poolfs run -- make -j32");
  run.add_option("COMMAND", "The program and its arguments")
      ->required()
      ->expected(-1)
      ->allow_extra_args()
      ->take_all();
  run.positionals_at_end();
  set_action(run, execute_command);
}

const CommandRegistration kRegistration(define_run);

}  // namespace
}  // namespace poolfs
