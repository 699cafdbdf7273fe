// One read or write through each of the kernel's interfaces. Each call waits for its completion.
#pragma once

#include <sys/uio.h>

#include <array>
#include <span>
#include <string_view>

#include "common/os/file_descriptor.h"

namespace poolfs::test {

enum class IoInterface { kSystemCall, kAio, kIoUring };
inline constexpr std::array kIoInterfaces = {IoInterface::kSystemCall, IoInterface::kAio,
                                             IoInterface::kIoUring};
const char* get_interface_name(IoInterface interface);

// RWF_NOAPPEND of Linux 6.9, which Debian 12's headers lack.
inline constexpr int kRwfNoAppend = 0x20;

// These return the byte count or the negated errno. `flags` holds RWF_* values.
int64_t read_through(IoInterface interface, const FileDescriptor& file, off_t offset,
                     std::span<char> buffer);
int64_t write_through(IoInterface interface, const FileDescriptor& file, off_t offset,
                      std::string_view data, int flags = 0);

}  // namespace poolfs::test
