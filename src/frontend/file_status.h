#pragma once

#include <sys/stat.h>

#include "common/timestamp.h"
#include "poolfs/types.h"

namespace poolfs {

constexpr timespec make_timespec(Timestamp time) {
  const int64_t remainder = time % kNanosecondsPerSecond;
  return {time / kNanosecondsPerSecond - (remainder < 0 ? 1 : 0),
          remainder + (remainder < 0 ? kNanosecondsPerSecond : 0)};
}

// The result of stat(2), apart from st_dev.
inline struct stat make_file_status(const Attributes& attributes) {
  // Every read or write of a mutable file is a request, so programs should use large buffers.
  constexpr blksize_t kPreferredIoSize = 64 << 10;
  struct stat status {};
  status.st_ino = attributes.serial_number;
  status.st_nlink = attributes.link_count;
  status.st_mode = attributes.mode;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  // The kernel's 32-bit encoding equals the low half of the C library's dev_t.
  status.st_rdev = static_cast<uint32_t>(attributes.device);
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = kPreferredIoSize;
  status.st_blocks = static_cast<blkcnt_t>(attributes.block_count) * (kBlockSize / S_BLKSIZE);
  status.st_atim = make_timespec(attributes.access_time);
  status.st_mtim = make_timespec(attributes.modify_time);
  status.st_ctim = make_timespec(attributes.change_time);
  return status;
}

}  // namespace poolfs
