#include "tools/transfer/image_filter.h"

#include <sys/stat.h>

#include "tools/image/image_commands.h"

namespace poolfs {

Result<ImageFilter> ImageFilter::create(FileSystem& file_system) {
  ImageFilter filter;
  for (const ImageStatus& image : TRY(list_image_statuses(file_system)))
    filter.omission_counts_[fmt::format("{}/{}", kRootEntryPath, image.path)] = 0;
  return filter;
}

bool ImageFilter::count_omission(const ArchiveEntry& entry) {
  // import_image() compares two images of one path.
  std::string_view path = entry.path;
  if (entry.is_image) path = get_entry_parent(path);
  for (; path.size() > kRootEntryPath.size(); path = get_entry_parent(path)) {
    if (const auto image = omission_counts_.find(path); image != omission_counts_.end()) {
      ++image->second;
      return true;
    }
  }
  return false;
}

std::optional<ArchiveEntry> ImageFilter::filter_entry(ArchiveEntry entry) {
  if (!entry.is_hard_link) omitted_file_.reset();
  if (count_omission(entry)) {
    if (!entry.is_hard_link && !S_ISDIR(entry.attributes.mode)) omitted_file_ = std::move(entry);
    return std::nullopt;
  }
  if (!omitted_file_) return entry;
  omitted_file_->path = std::move(entry.path);
  omitted_file_->is_published = false;
  return std::exchange(omitted_file_, std::nullopt);
}

std::vector<std::string> ImageFilter::list_omissions() const {
  std::vector<std::string> omissions;
  for (const auto& [path, count] : omission_counts_) {
    if (count == 0) continue;
    omissions.push_back(fmt::format("{}{}: this pool has an image of that name", path,
                                    count > 1 ? " and the entries below it" : ""));
  }
  return omissions;
}

}  // namespace poolfs
