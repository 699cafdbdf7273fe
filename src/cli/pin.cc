#include <fcntl.h>

#include "cli/command.h"
#include "common/file_descriptor.h"
#include "fuse/ioctl.h"

namespace poolfs {
namespace {

Result<void> set_pin(const std::string& path, bool is_pinned) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(path);
  TRY(check_mount_writable(path));
  fuse::DirectoryControl control(directory.get());
  const Result<void> result = is_pinned ? control.pin_directory() : control.unpin_directory();
  if (result) return {};
  const int code = result.error().code;
  const char* verb = is_pinned ? "pin" : "unpin";
  if (code == ENOTTY || code == ENOSYS) return make_error(code, "{}: not on a poolfs mount", path);
  if (code == EPERM) {
    return make_error(code,
                      "{}: only root can {} it, or the mount daemon's user if it owns the "
                      "directory and each {}",
                      path, verb, is_pinned ? "unpinned ancestor" : "pinned one below it");
  }
  if (code == EBUSY) {
    return make_error(code, "cannot unpin {}: it is sealed, or a sealed directory is below it",
                      path);
  }
  return make_error(code, "cannot {} {}: {}", verb, path, describe_error(result.error()));
}

void add_pin_action(CLI::App& command, bool is_pinned) {
  auto paths = std::make_shared<std::vector<std::string>>();
  command.add_option("DIR", *paths, "A directory on a poolfs mount")->required();
  set_action(command, [paths, is_pinned]() -> Result<int> {
    for (const std::string& path : *paths) TRY(set_pin(path, is_pinned));
    return kExitSuccess;
  });
}

void define_pin(CLI::App& program) {
  add_pin_action(add_command(program, "pin",
                             "Fix the name, mode and owner of a directory and its ancestors, so "
                             "that the kernel can cache "
                             "its path. Its content stays writable. A cache tree needs no pin. "
                             "Only for root and the user "
                             "of the mount daemon",
                             "poolfs pin /mnt/pool/shared"),
                 true);
}

void define_unpin(CLI::App& program) {
  add_pin_action(add_command(program, "unpin",
                             "Remove the pins of a directory and of the directories below it. Its "
                             "ancestors stay pinned",
                             "poolfs unpin /mnt/pool/shared"),
                 false);
}

const CommandRegistration kUnpinRegistration(define_unpin);
const CommandRegistration kRegistration(define_pin);

}  // namespace
}  // namespace poolfs
