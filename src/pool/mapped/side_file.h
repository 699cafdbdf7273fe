// A *side file* of the pool file NAME is `.NAME.SUFFIX` in the same directory.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

inline constexpr std::string_view kLogSuffix = "log";
inline constexpr std::string_view kSumsSuffix = "sums";
inline constexpr std::string_view kStartSuffix = "start";
inline constexpr std::string_view kSecondStartSuffix = "start2";

// A server's file whose format is later than level 1 begins with the line "poolfs level N", and is
// written only once level N is active. Fails with EPROTONOSUPPORT if the file at `path`, which
// begins with `prefix`, has such a line. No level up to kHighestLevel changes those formats.
Result<void> check_file_version(const std::string& path, std::string_view prefix);
// The same for each side file that open_side_file() can read.
Result<void> check_side_file_versions(const MappedPool& pool);

// Returns the path of the pool's file, without symbolic links.
Result<std::filesystem::path> resolve_location(const MappedPool& pool);
Result<std::string> get_side_file_path(const MappedPool& pool, std::string_view suffix);
// Opens `path` for reading and writing, with further `flags`. Fails with EPERM if another user may
// have supplied the file.
Result<FileDescriptor> open_side_file(const MappedPool& pool, const std::string& path, int flags);
// Makes the names in the directory of `path` durable.
Result<void> sync_directory_of(const std::filesystem::path& path);

}  // namespace poolfs
