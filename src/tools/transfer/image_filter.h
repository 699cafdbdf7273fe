#pragma once

#include <map>

#include "tools/transfer/archive_entry.h"

namespace poolfs {

// Removes the entries from an import whose paths belong to images of the target pool.
class ImageFilter {
 public:
  static Result<ImageFilter> create(FileSystem& file_system);

  // Call it for each entry, in the order of the stream. Returns the entry to import, if any. The
  // first hard link outside the images replaces an omitted file.
  std::optional<ArchiveEntry> filter_entry(ArchiveEntry entry);
  // Returns one message for each image that has caused an omission.
  std::vector<std::string> list_omissions() const;

 private:
  bool count_omission(const ArchiveEntry& entry);

  std::map<std::string, uint64_t, std::less<>> omission_counts_;  // By the path of the image.
  std::optional<ArchiveEntry> omitted_file_;
};

}  // namespace poolfs
