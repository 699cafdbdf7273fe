#include "frontend/caller/borrowed_descriptors.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "common/text.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kTimeout{5};

std::vector<int> list_numeric_names(const std::string& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const int number = parse_integer<int>(entry->path().filename().native());
    if (number >= 0) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace

Result<BorrowedDescriptors> BorrowedDescriptors::open(
    std::function<std::vector<FileDescriptor>()> open_files) {
  BorrowedDescriptors result;
  const auto promise = std::make_shared<std::promise<std::vector<std::string>>>();
  auto future = promise->get_future();
  TRY(InspectionTask::start(
      [promise, open_files = std::move(open_files), end = result.end_.get_future().share()] {
        const std::vector<FileDescriptor> files = open_files();
        std::vector<std::string> links;
        links.reserve(files.size());
        for (const FileDescriptor& file : files) {
          links.push_back(fmt::format("/proc/self/task/{}/fd/{}", gettid(), file.get()));
        }
        promise->set_value(std::move(links));
        end.wait();
      }));
  if (future.wait_for(kTimeout) != std::future_status::ready) {
    return make_error(ETIMEDOUT, "cannot read the descriptors of a process within {} s",
                      kTimeout.count());
  }
  result.links_ = future.get();
  return result;
}

Result<BorrowedDescriptors> BorrowedDescriptors::search_processes(uint32_t stat_inode_number,
                                                                  OpenLink open_link) {
  return open([stat_inode_number, open_link = std::move(open_link)] {
    std::vector<FileDescriptor> files;
    for (const int process_id : list_numeric_names("/proc")) {
      for (const int descriptor : list_numeric_names(fmt::format("/proc/{}/fd", process_id))) {
        // Unlike statx(), this calls no file system, which might not answer.
        const auto status = read_descriptor_status(process_id, descriptor);
        if (!status ||
            (status->stat_inode_number != 0 && status->stat_inode_number != stat_inode_number)) {
          continue;
        }
        if (auto file = open_link(fmt::format("/proc/{}/fd/{}", process_id, descriptor))) {
          files.push_back(std::move(*file));
          return files;
        }
      }
    }
    return files;
  });
}

}  // namespace poolfs
