#include "frontend/caller/thread_directories.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "common/os/file_descriptor.h"

namespace poolfs {
namespace {

std::vector<FileDescriptor> open_directories(uint32_t thread_id, dev_t device_number) {
  const std::string prefix = fmt::format("/proc/{}/", thread_id);
  std::vector<std::string> links{prefix + "cwd", prefix + "root"};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(prefix + "fd", error), end; !error && entry != end;
       entry.increment(error)) {
    links.push_back(entry->path());
  }
  std::vector<FileDescriptor> directories;
  for (const std::string& link : links) {
    FileDescriptor directory(open(link.c_str(), O_PATH | O_DIRECTORY));
    struct statx status {};
    if (directory.is_valid() &&
        statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) {
      directories.push_back(std::move(directory));
    }
  }
  return directories;
}

}  // namespace

Result<ThreadDirectories> ThreadDirectories::open(uint32_t thread_id, dev_t device_number) {
  return ThreadDirectories(
      TRY(BorrowedDescriptors::open([=] { return open_directories(thread_id, device_number); })));
}

}  // namespace poolfs
