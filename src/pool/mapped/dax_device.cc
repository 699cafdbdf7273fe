#include "pool/mapped/dax_device.h"

#include <bit>
#include <fstream>

namespace poolfs {
namespace {

Result<uint64_t> read_attribute(const std::filesystem::path& path) {
  uint64_t value = 0;
  if (!(std::ifstream(path) >> value)) {
    return make_error(EIO, "cannot read a number from {}", path.string());
  }
  return value;
}

}  // namespace

Result<DaxGeometry> read_dax_geometry(const std::filesystem::path& sysfs_directory) {
  std::error_code error;
  if (std::filesystem::read_symlink(sysfs_directory / "subsystem", error).filename() != "dax") {
    return make_error(ENODEV, "the character device is not a DAX device");
  }
  const uint64_t size = TRY(read_attribute(sysfs_directory / "size"));
  const uint64_t alignment = TRY(read_attribute(sysfs_directory / "align"));
  if (!std::has_single_bit(alignment) || size < alignment) {
    return make_error(EINVAL,
                      "the DAX device has size {} and alignment {}; configure it with daxctl", size,
                      alignment);
  }
  return DaxGeometry{.size = size - size % alignment, .alignment = alignment};
}

}  // namespace poolfs
