#pragma once

#include <sys/ioctl.h>

#include <array>
#include <string_view>

#include "common/result.h"
#include "poolfs/types.h"

// Requests that a mount accepts on a directory descriptor. Other file systems answer ENOTTY.
namespace poolfs::fuse {

struct ConditionalUnlinkArguments {
  UnlinkCondition condition;  // `serial_number` and the times are those of stat(2).
  std::array<char, kMaxNameLength + 1> name{};  // NUL-terminated.
};

inline constexpr unsigned kIoctlType = 0xB9;
inline constexpr unsigned kPinIoctl = _IO(kIoctlType, 1);
inline constexpr unsigned kConditionalUnlinkIoctl = _IOW(kIoctlType, 2, ConditionalUnlinkArguments);
inline constexpr unsigned kSpaceUsageIoctl = _IOR(kIoctlType, 3, SpaceUsage);
inline constexpr unsigned kReclaimIoctl = _IO(kIoctlType, 4);
inline constexpr unsigned kReclaimOrphansIoctl = _IO(kIoctlType, 5);

// FileSystem::pin_directory() for the directory that `directory_fd` refers to.
inline Result<void> pin_directory(int directory_fd) {
  if (::ioctl(directory_fd, kPinIoctl) != 0) return make_error(errno);
  return {};
}

// FileSystem::unlink() with a condition: ECANCELED if `name` was replaced or touched.
inline Result<void> unlink_if_unchanged(int directory_fd, std::string_view name,
                                        const UnlinkCondition& condition) {
  if (name.size() > kMaxNameLength) return make_error(ENAMETOOLONG);
  ConditionalUnlinkArguments arguments{.condition = condition};
  name.copy(arguments.name.data(), name.size());
  if (::ioctl(directory_fd, kConditionalUnlinkIoctl, &arguments) != 0) return make_error(errno);
  return {};
}

// FileSystem::get_space_usage() for the pool that holds `directory_fd`.
inline Result<SpaceUsage> get_space_usage(int directory_fd) {
  SpaceUsage usage;
  if (::ioctl(directory_fd, kSpaceUsageIoctl, &usage) != 0) return make_error(errno);
  return usage;
}

// FileSystem::reclaim_space() on the host that serves `directory_fd`.
inline Result<void> reclaim_space(int directory_fd,
                                  ReclaimScope scope = ReclaimScope::kEverything) {
  const unsigned request = scope == ReclaimScope::kOrphans ? kReclaimOrphansIoctl : kReclaimIoctl;
  if (::ioctl(directory_fd, request) != 0) return make_error(errno);
  return {};
}

}  // namespace poolfs::fuse
