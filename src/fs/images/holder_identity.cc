#include "fs/images/holder_identity.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include "common/os/boot_id.h"
#include "host/host_name.h"

namespace poolfs {
namespace {

// A FUSE superblock has an entry here for as long as it exists. A later superblock can reuse the
// device number, but not the inode number of that entry.
constexpr const char* kBackingDeviceDirectory = "/sys/class/bdi";

uint64_t compute_text_hash(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// Returns 0 if `device` has no superblock, and nothing if sysfs does not tell.
std::optional<uint64_t> read_superblock_id(dev_t device) {
  struct stat status {};
  const std::string path =
      fmt::format("{}/{}:{}", kBackingDeviceDirectory, major(device), minor(device));
  if (stat(path.c_str(), &status) == 0) return status.st_ino;
  if (errno == ENOENT && stat(kBackingDeviceDirectory, &status) == 0) return 0;
  return std::nullopt;
}

}  // namespace

Result<ImageHolder> identify_machine() {
  const std::string host_name = get_own_host_name();
  std::string machine_id;
  std::getline(std::ifstream("/etc/machine-id"), machine_id);
  return ImageHolder{
      .boot_id = compute_text_hash(TRY(read_boot_id())),
      .machine_id = machine_id.empty() ? 0 : compute_text_hash(machine_id + host_name),
      .host_id = compute_host_id(host_name)};
}

Result<ImageHolder> identify_superblock(dev_t device) {
  ImageHolder holder = TRY(identify_machine());
  holder.superblock_id = read_superblock_id(device).value_or(0);
  holder.device = static_cast<uint32_t>(device);
  return holder;
}

bool is_holder_gone(const ImageHolder& holder, const ImageHolder& observer) {
  if (holder.boot_id != observer.boot_id)
    return holder.machine_id != 0 && holder.machine_id == observer.machine_id;
  return holder.superblock_id != 0 &&
         read_superblock_id(holder.device).value_or(holder.superblock_id) != holder.superblock_id;
}

}  // namespace poolfs
