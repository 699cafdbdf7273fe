#include "common/os/boot_records.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <string>

#include "common/os/boot_id.h"

namespace poolfs {
namespace {

constexpr const char* kDirectory = "/var/lib/poolfs";
constexpr const char* kFirmwareUuidPath = "/sys/class/dmi/id/product_uuid";

std::string get_record_path(uint64_t incarnation) {
  return fmt::format("{}/host-{:016x}", kDirectory, incarnation);
}

Result<std::string> read_firmware_uuid() {
  std::string uuid;
  if (!(std::ifstream(kFirmwareUuidPath) >> uuid)) return make_system_error(kFirmwareUuidPath);
  return uuid;
}

}  // namespace

Result<FileDescriptor> write_boot_record(uint64_t incarnation) {
  const std::string uuid = TRY(read_firmware_uuid());
  // The UUID is last, so that a partly written record matches no machine.
  const std::string text = fmt::format("{} {}\n", TRY(read_boot_id()), uuid);
  if (mkdir(kDirectory, 0755) != 0 && errno != EEXIST) return make_system_error(kDirectory);
  const std::string path = get_record_path(incarnation);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid() || flock(file.get(), LOCK_EX) != 0 ||
      write(file.get(), text.data(), text.size()) != std::ssize(text) || fsync(file.get()) != 0) {
    return make_system_error(path);
  }
  return file;
}

bool has_rebooted_since(uint64_t incarnation) {
  const std::string path = get_record_path(incarnation);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // Containers of one machine can have different boot IDs, and share this directory.
  if (!file.is_valid() || flock(file.get(), LOCK_SH | LOCK_NB) != 0) return false;
  std::string recorded_boot_id;
  std::string recorded_uuid;
  std::ifstream(path) >> recorded_boot_id >> recorded_uuid;
  const Result<std::string> boot_id = read_boot_id();
  return read_firmware_uuid() == recorded_uuid && boot_id && *boot_id != recorded_boot_id;
}

void remove_boot_record(uint64_t incarnation) { unlink(get_record_path(incarnation).c_str()); }

}  // namespace poolfs
