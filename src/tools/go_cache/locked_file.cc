#include "tools/go_cache/locked_file.h"

#include <fcntl.h>
#include <openssl/evp.h>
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

Result<FileDescriptor> open_verified_output(const std::string& path, const Entry& entry) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(path);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> sha(EVP_MD_CTX_new(),
                                                                    EVP_MD_CTX_free);
  bool is_valid = sha && EVP_DigestInit_ex(sha.get(), EVP_sha256(), nullptr) == 1;
  std::vector<std::byte> buffer(std::clamp<uint64_t>(entry.output_size, 4 << 10, 256 << 10));
  uint64_t size = 0;
  while (const ssize_t read_size = read(file.get(), buffer.data(), buffer.size())) {
    if (read_size < 0) return make_system_error(path);
    is_valid = is_valid && EVP_DigestUpdate(sha.get(), buffer.data(), read_size) == 1;
    size += read_size;
  }
  Digest digest{};
  if (!is_valid || EVP_DigestFinal_ex(sha.get(), digest.data(), nullptr) != 1)
    return make_error(ENOTSUP, "OpenSSL cannot compute SHA-256");
  if (digest != entry.output_id) {
    return make_error(EBADMSG, "the output {} has the SHA-256 {}", format_hex(entry.output_id),
                      format_hex(digest));
  }
  if (size != entry.output_size) {
    return make_error(EMSGSIZE, "the output {} has {} bytes instead of {}", format_hex(digest),
                      size, entry.output_size);
  }
  return file;
}

}  // namespace poolfs::go_cache
