#include "common/os/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <cstdlib>

namespace poolfs {

std::string get_temporary_directory() {
  const char* variable = secure_getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/tmp";
}

uint64_t get_free_temporary_size() {
  struct statvfs status {};
  // A tmpfs without a limit reports no blocks.
  if (statvfs(get_temporary_directory().c_str(), &status) != 0 || status.f_blocks == 0)
    return UINT64_MAX;
  return status.f_bavail * status.f_frsize;
}

Result<FileDescriptor> create_temporary_file(std::string_view error_context) {
  std::string path = get_temporary_directory() + "/poolfs-XXXXXX";
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_valid() || unlink(path.c_str()) != 0) return make_system_error(error_context);
  return file;
}

}  // namespace poolfs
