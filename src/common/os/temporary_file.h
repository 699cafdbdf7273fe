// Files without a name in $TMPDIR.
#pragma once

#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

std::string get_temporary_directory();
// Returns UINT64_MAX if the free size is unknown or has no limit.
uint64_t get_free_temporary_size();
// `error_context` starts the message of a failure.
Result<FileDescriptor> create_temporary_file(std::string_view error_context);

}  // namespace poolfs
