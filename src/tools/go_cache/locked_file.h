// The files of a LocalStore. A process reads one under a shared flock, and removes it under an
// exclusive one.
#pragma once

#include <sys/stat.h>

#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "tools/go_cache/entry.h"

namespace poolfs::go_cache {

// `operation` is that of flock(). Fails with ENOENT unless `path` still names `file` afterwards.
Result<struct stat> lock_file(const FileDescriptor& file, int operation, const std::string& path);

// Fails if the file is locked, or has a second link.
Result<void> remove_unused_file(const std::string& path);

// Fails with EBADMSG if the digest differs from that of `entry`, and with EMSGSIZE if only the size
// does.
Result<FileDescriptor> open_verified_output(const std::string& path, const Entry& entry);

}  // namespace poolfs::go_cache
