#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstdint>

namespace poolfs {

// Returns the result of statx(2) for that of stat(2). A `birth_time` of 0 is unknown.
inline struct statx make_extended_status(const struct stat& basic, const timespec& birth_time) {
  const auto convert_time = [](const timespec& time) {
    return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec), {}};
  };
  struct statx status {};
  status.stx_mask = STATX_BASIC_STATS | (birth_time.tv_sec != 0 ? STATX_BTIME : 0);
  status.stx_btime = convert_time(birth_time);
  status.stx_blksize = basic.st_blksize;
  status.stx_nlink = basic.st_nlink;
  status.stx_uid = basic.st_uid;
  status.stx_gid = basic.st_gid;
  status.stx_mode = basic.st_mode;
  status.stx_ino = basic.st_ino;
  status.stx_size = basic.st_size;
  status.stx_blocks = basic.st_blocks;
  status.stx_atime = convert_time(basic.st_atim);
  status.stx_ctime = convert_time(basic.st_ctim);
  status.stx_mtime = convert_time(basic.st_mtim);
  status.stx_rdev_major = major(basic.st_rdev);
  status.stx_rdev_minor = minor(basic.st_rdev);
  status.stx_dev_major = major(basic.st_dev);
  status.stx_dev_minor = minor(basic.st_dev);
  return status;
}

}  // namespace poolfs
