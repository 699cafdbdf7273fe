#pragma once

#include <cstdint>
#include <filesystem>

#include "common/result.h"

namespace poolfs {

struct DaxGeometry {
  uint64_t size = 0;
  uint64_t alignment = 0;  // The kernel refuses a mapping whose address or length is no multiple.
};

// `sysfs_directory` is /sys/dev/char/MAJOR:MINOR. Fails with ENODEV for another kind of device.
Result<DaxGeometry> read_dax_geometry(const std::filesystem::path& sysfs_directory);

}  // namespace poolfs
