#include "tools/replicas/stored_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "common/os/file_descriptor.h"
#include "pool/protocol/replica_protocol.h"

namespace poolfs {

std::filesystem::path get_replica_path(const std::filesystem::path& path, uint32_t file_index) {
  return file_index == 0 ? path.string() : fmt::format("{}.{}", path.string(), file_index);
}

std::optional<Superblock> read_stored_superblock(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK));
  Superblock superblock;
  if (pread(file.get(), &superblock, sizeof(superblock), 0) != sizeof(superblock) ||
      !has_valid_checksum(superblock)) {
    return std::nullopt;
  }
  return superblock;
}

std::map<uint32_t, std::optional<Superblock>> read_stored_superblocks(
    const std::filesystem::path& path) {
  std::map<uint32_t, std::optional<Superblock>> superblocks;
  for (uint32_t file_index = 0; file_index < kNoFileIndex; ++file_index) {
    const std::filesystem::path file_path = get_replica_path(path, file_index);
    if (std::error_code error; exists(file_path, error))
      superblocks[file_index] = read_stored_superblock(file_path);
  }
  return superblocks;
}

Result<void> remove_replica_files(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path real_path = weakly_canonical(path, error);
  for (const char* suffix : {".sums", ".start", ".start2", ".log"})
    remove(real_path.parent_path() / ("." + real_path.filename().string() + suffix), error);
  remove(real_path, error);
  if (!error) return {};
  return make_error(error.value(), "{}: cannot be removed: {}", path.string(), error.message());
}

}  // namespace poolfs
