// A *side file* of the pool file NAME is `.NAME.SUFFIX` in the same directory.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

inline constexpr std::string_view kLogSuffix = "log";
inline constexpr std::string_view kSumsSuffix = "sums";

Result<std::string> get_side_file_path(const MappedPool& pool, std::string_view suffix);
// Opens `path` for reading and writing, with further `flags`. Fails with EPERM if another user may
// have supplied the file.
Result<FileDescriptor> open_side_file(const MappedPool& pool, const std::string& path, int flags);
// Makes the names in the directory of `path` durable.
Result<void> sync_directory_of(const std::filesystem::path& path);

}  // namespace poolfs
