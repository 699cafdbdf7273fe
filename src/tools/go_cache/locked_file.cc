#include "tools/go_cache/locked_file.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/file.h>

namespace poolfs::go_cache {

Result<struct stat> lock_file(const FileDescriptor& file, int operation, const std::string& path) {
  struct stat status {};
  struct stat path_status {};
  if (!file.is_valid() || flock(file.get(), operation) != 0 || fstat(file.get(), &status) != 0 ||
      stat(path.c_str(), &path_status) != 0) {
    return make_system_error(path);
  }
  if (status.st_ino != path_status.st_ino) return make_error(ENOENT);
  return status;
}

Result<void> remove_unused_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (TRY(lock_file(file, LOCK_EX | LOCK_NB, path)).st_nlink > 1) return make_error(EBUSY);
  if (unlink(path.c_str()) != 0) return make_system_error(path);
  return {};
}

Result<std::vector<std::byte>> read_verified_output(const std::string& path, const Entry& entry) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_valid() || fstat(file.get(), &status) != 0) return make_system_error(path);
  std::vector<std::byte> content(status.st_size);
  for (size_t offset = 0; offset < content.size();) {
    const ssize_t read_size = read(file.get(), &content[offset], content.size() - offset);
    if (read_size < 0) return make_system_error(path);
    if (read_size == 0) content.resize(offset);
    offset += read_size;
  }
  Digest digest{};
  if (SHA256(reinterpret_cast<const uint8_t*>(content.data()), content.size(), digest.data()) ==
      nullptr) {
    return make_error(ENOTSUP, "OpenSSL cannot compute SHA-256");
  }
  if (digest != entry.output_id) {
    return make_error(EBADMSG, "the output {} has the SHA-256 {}", format_hex(entry.output_id),
                      format_hex(digest));
  }
  if (content.size() != entry.output_size) {
    return make_error(EMSGSIZE, "the output {} has {} bytes instead of {}", format_hex(digest),
                      content.size(), entry.output_size);
  }
  return content;
}

}  // namespace poolfs::go_cache
