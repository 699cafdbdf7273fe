#include "pool/durable/disk_file.h"

#include <fcntl.h>
#include <unistd.h>

namespace poolfs {
namespace {

class SystemFile final : public DiskFile {
 public:
  SystemFile(FileDescriptor file, std::string path, uint64_t base_offset)
      : file_(std::move(file)), path_(std::move(path)), base_offset_(base_offset) {}

  Result<uint64_t> load_size() override {
    const off_t size = lseek(file_.get(), 0, SEEK_END);
    if (size < 0) return make_system_error(fmt::format("cannot read the size of {}", path_));
    return size - std::min<uint64_t>(size, base_offset_);
  }
  Result<void> read_bytes(uint64_t offset, std::span<std::byte> output) override {
    return transfer_bytes(pread, "read", offset, output);
  }
  Result<void> write_bytes(uint64_t offset, std::span<const std::byte> bytes) override {
    return transfer_bytes(pwrite, "write", offset, bytes);
  }
  Result<void> sync_file() override {
    if (fdatasync(file_.get()) == 0) return {};
    return make_system_error(fmt::format("cannot synchronize {}", path_));
  }
  Result<void> write_back() override {
    constexpr unsigned kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(file_.get(), 0, 0, kFlags) == 0) return {};
    return make_system_error(fmt::format("cannot write {} back", path_));
  }

 private:
  Result<void> transfer_bytes(auto* transfer, const char* verb, uint64_t offset, auto bytes) const {
    for (offset += base_offset_; !bytes.empty();) {
      const ssize_t size = TEMP_FAILURE_RETRY(
          transfer(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (size == 0) return make_error(ENODATA, "{} ends before offset {}", path_, offset);
      if (size < 0)
        return make_system_error(fmt::format("cannot {} {} at offset {}", verb, path_, offset));
      bytes = bytes.subspan(size);
      offset += size;
    }
    return {};
  }

  const FileDescriptor file_;
  const std::string path_;
  const uint64_t base_offset_;
};

}  // namespace

std::unique_ptr<DiskFile> make_disk_file(FileDescriptor file, std::string path,
                                         uint64_t base_offset) {
  return std::make_unique<SystemFile>(std::move(file), std::move(path), base_offset);
}

}  // namespace poolfs
