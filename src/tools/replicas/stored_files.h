// The files of one machine of `serve --machines`.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "format/superblock.h"

namespace poolfs {

// `path` is that of file 0.
std::filesystem::path get_replica_path(const std::filesystem::path& path, uint32_t file_index);

// Returns nothing unless the file has an intact superblock. Unlike MappedPool::open_path(), it
// replays no log, and so takes no longer for a large pool.
std::optional<Superblock> read_stored_superblock(const std::filesystem::path& path);
// The same for each existing file, by its index. `path` is that of file 0.
std::map<uint32_t, std::optional<Superblock>> read_stored_superblocks(
    const std::filesystem::path& path);

// Also removes the files that a server keeps beside the replica's.
Result<void> remove_replica_files(const std::filesystem::path& path);

}  // namespace poolfs
