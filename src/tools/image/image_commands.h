// The logic of `poolfs image`. A `path` starts at the root of the pool, and has no symbolic link.
#pragma once

#include <filesystem>

#include "fs/images/image_attachment.h"

namespace poolfs {

// Receives a line of text. Called from any thread, but by one at a time.
using ReportProgress = std::function<void(const std::string& text)>;

struct ImageStatus {
  std::string path;
  ImageRecord record;
  std::vector<ImageUser> users;
  std::vector<std::string> holder_names;  // The machine of each holder.
};

struct ImageRemovalOptions {
  std::chrono::milliseconds idle_time = std::chrono::minutes(10);
  std::chrono::milliseconds timeout = std::chrono::hours(1);
  bool are_lost_mounts_gone = false;
};

// `source` is a directory, a tar file, or "-" for a tar stream on standard input.
Result<ImageRecord> add_image_at_path(FileSystem& file_system, std::string_view path,
                                      const std::filesystem::path& source,
                                      const ReportProgress& report_progress);
// Sorted by path.
Result<std::vector<ImageStatus>> list_image_statuses(FileSystem& file_system);
// Returns the machines of the lost holders, for which the name stays. Fails with EBUSY after the
// timeout.
Result<std::vector<std::string>> remove_image_at_path(FileSystem& file_system,
                                                      std::string_view path,
                                                      const ImageRemovalOptions& options,
                                                      const ReportProgress& report_progress);

}  // namespace poolfs
