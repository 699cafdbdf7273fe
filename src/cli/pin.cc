#include <fcntl.h>

#include "cli/command.h"
#include "common/file_descriptor.h"
#include "fuse/ioctl.h"

namespace poolfs {
namespace {

Result<void> pin_path(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(path);
  TRY(check_mount_writable(path));
  const Result<void> result = fuse::DirectoryControl(directory.get()).pin_directory();
  if (result) return {};
  const int code = result.error().code;
  if (code == ENOTTY || code == ENOSYS) return make_error(code, "{}: not on a poolfs mount", path);
  if (code == EPERM) {
    return make_error(code,
                      "{}: only root can pin it, or the mount daemon's user if it owns the "
                      "directory and each unpinned ancestor",
                      path);
  }
  return make_error(code, "cannot pin {}: {}", path, describe_error(result.error()));
}

void define_pin(CLI::App& program) {
  auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = add_command(
      program, "pin",
      "Permanently fix the name, mode and owner of a directory and its ancestors, so that the "
      "kernel can cache its path. Its content stays writable. Only for root and the user of the "
      "mount daemon",
      "poolfs pin /mnt/pool/cache");
  command.add_option("DIR", *paths, "A directory on a poolfs mount")->required();
  set_action(command, [paths]() -> Result<int> {
    for (const std::string& path : *paths) TRY(pin_path(path));
    return kExitSuccess;
  });
}

const CommandRegistration kRegistration(define_pin);

}  // namespace
}  // namespace poolfs
