#include "frontend/caller/thread_directories.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "common/os/file_descriptor.h"
#include "frontend/caller/caller_inspection.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kTimeout{5};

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
  ThreadDirectories result;
  const auto promise = std::make_shared<std::promise<std::vector<std::string>>>();
  auto future = promise->get_future();
  TRY(InspectionTask::start([=, end = result.end_.get_future().share()] {
    const std::vector<FileDescriptor> directories = open_directories(thread_id, device_number);
    std::vector<std::string> links;
    links.reserve(directories.size());
    for (const FileDescriptor& directory : directories) {
      links.push_back(fmt::format("/proc/self/task/{}/fd/{}", gettid(), directory.get()));
    }
    promise->set_value(std::move(links));
    end.wait();
  }));
  if (future.wait_for(kTimeout) != std::future_status::ready) {
    return make_error(ETIMEDOUT, "cannot read the descriptors of thread {} within {} s", thread_id,
                      kTimeout.count());
  }
  result.links_ = future.get();
  return result;
}

}  // namespace poolfs
