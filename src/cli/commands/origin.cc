#include <fcntl.h>

#include "cli/command.h"
#include "cli/report_output.h"
#include "common/os/file_descriptor.h"
#include "frontend/mount_api/ioctl.h"
#include "tools/prune/origin_filter.h"

namespace poolfs {
namespace {

Result<std::string> describe_origin(const std::filesystem::path& path) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(open(path.c_str(), kFlags | O_NOFOLLOW));
  std::string name = ".";
  if (!directory.is_valid()) {
    directory.reset(open((path.parent_path() / ".").c_str(), kFlags));
    if (!directory.is_valid()) return make_error(errno);
    name = path.filename();
  }
  const Result<fuse::EntryState> state = fuse::get_entry_state(directory.get(), name);
  if (!state && state.error().code == ENOTTY)
    return make_error(ENOTTY, "not on a poolfs mount of this version");
  const Origin origin = TRY(state).origin;
  if (!origin.is_known()) return "- - -";
  const std::string host = TRY(fuse::find_host_name(directory.get(), origin.host_id));
  return fmt::format(
      "{} {} {}", prune::format_birth_time(origin.birth_time),
      host.empty() ? prune::format_host_id(origin.host_id) : escape_control_characters(host),
      origin.uid);
}

Result<int> print_origins(const std::vector<std::string>& paths) {
  int exit_status = kExitSuccess;
  for (const std::string& path : paths) {
    if (const Result<std::string> origin = describe_origin(path)) {
      fmt::print("{} {}\n", *origin, escape_control_characters(path));
    } else {
      fmt::print(stderr, "poolfs: {}: {}\n", escape_control_characters(path),
                 describe_error(origin.error()));
      exit_status = kExitFailure;
    }
  }
  return exit_status;
}

void define_origin(CLI::App& program) {
  auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = add_command(program, "origin",
                                  "Print when, on which host and by which user files were created",
                                  "poolfs origin /mnt/pool/cache/ac/*");
  command.add_option("FILE", *paths, "Files on a poolfs mount")->required();
  set_action(command, [paths] { return print_origins(*paths); });
}

const CommandRegistration kRegistration(define_origin);

}  // namespace
}  // namespace poolfs
