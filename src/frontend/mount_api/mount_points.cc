#include "frontend/mount_api/mount_points.h"

#include <mntent.h>

#include <climits>
#include <filesystem>
#include <vector>

namespace poolfs {

Result<std::filesystem::path> get_absolute_path(int descriptor) {
  std::error_code error;
  auto path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
  if (error) return make_error(error.value(), "cannot read /proc/self/fd; mount /proc");
  return path;
}

Result<std::set<std::string>> find_mount_points(int root_fd) {
  const std::string root = TRY(get_absolute_path(root_fd)) / "";
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  if (!table) return make_error(ENOENT, "cannot read the mount table; mount /proc");
  std::set<std::string> paths;
  mntent entry{};
  std::vector<char> line(size_t{8} * PATH_MAX);
  while (getmntent_r(table.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr) {
    const std::string_view path = entry.mnt_dir;
    if (path.starts_with(root)) paths.emplace(path.substr(root.size()));
  }
  return paths;
}

}  // namespace poolfs
