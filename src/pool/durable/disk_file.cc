#include "pool/durable/disk_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>

#include "common/bits.h"
#include "common/os/mapped_memory.h"

namespace poolfs {
namespace {

// A drive can take seconds for each failed read.
constexpr size_t kMaxUnreadableBlockCount = 1024;
// The last word of an image is its trailer, which must not be split.
constexpr size_t kTailSize = 16;
constexpr const char* kStampName = "user.poolfs.stamp";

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
  // Only a write of the last byte could restore the size.
  Result<void> overwrite_bytes(uint64_t offset, std::span<const std::byte> bytes) override {
    const uint64_t size = TRY(load_size());
    TRY(check_size(size, offset + bytes.size()));
    if (offset + bytes.size() < size) return write_bytes(offset, bytes);
    const auto tail = bytes.last(std::min(bytes.size(), kTailSize));
    TRY(write_bytes(offset, bytes.first(bytes.size() - tail.size())));
    Result<void> result = store_through_mapping(base_offset_ + size - tail.size(), tail);
    if (!result) TRY(check_size(TRY(load_size()), size));
    return result;
  }
  Result<void> sync_file() override {
    if (fdatasync(file_.get()) == 0) return {};
    return make_system_error(fmt::format("cannot synchronize {}", path_));
  }
  void drop_cache(uint64_t offset, uint64_t size) override {
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
    posix_fadvise(file_.get(), static_cast<off_t>(base_offset_ + offset), static_cast<off_t>(size),
                  POSIX_FADV_DONTNEED);
  }
  uint64_t load_stamp() override {
    uint64_t stamp = 0;
    fgetxattr(file_.get(), kStampName, &stamp, sizeof(stamp));
    return stamp;
  }
  void raise_stamp(uint64_t stamp) override {
    if (stamp > load_stamp()) fsetxattr(file_.get(), kStampName, &stamp, sizeof(stamp), 0);
  }
  Result<void> write_back() override {
    constexpr unsigned kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(file_.get(), 0, 0, kFlags) == 0) return {};
    return make_system_error(fmt::format("cannot write {} back", path_));
  }

 private:
  Result<void> check_size(uint64_t size, uint64_t min_size) const {
    if (size >= min_size) return {};
    return make_error(ENODATA, "{} is truncated: it has {} of at least {} bytes", path_, size,
                      min_size);
  }

  // A store to a mapping extends no file. The kernel performs it, so it gives EFAULT for SIGBUS.
  Result<void> store_through_mapping(uint64_t offset, std::span<const std::byte> bytes) const {
    const uint64_t size = offset + bytes.size();
    const MappedMemory mapping =
        TRY(MappedMemory::create(size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), path_));
    madvise(mapping.get_address(), size, MADV_RANDOM);
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(path_);
    const FileDescriptor reader(ends[0]);
    const FileDescriptor writer(ends[1]);
    std::byte* const target = mapping.get_address<std::byte>() + offset;
    if (write(writer.get(), bytes.data(), bytes.size()) == std::ssize(bytes) &&
        read(reader.get(), target, bytes.size()) == std::ssize(bytes)) {
      return {};
    }
    return make_error(EIO, "cannot write {} at offset {}", path_, offset);
  }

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

Result<void> read_or_bisect(DiskFile& file, uint64_t offset, std::span<std::byte> output,
                            std::vector<uint64_t>& unreadable_offsets) {
  Result<void> result = file.read_bytes(offset, output);
  if (result || result.error().code != EIO) return result;
  if (output.size() > kDiskBlockSize) {
    const uint64_t half_size = round_up(output.size() / 2, kDiskBlockSize);
    TRY(read_or_bisect(file, offset, output.first(half_size), unreadable_offsets));
    return read_or_bisect(file, offset + half_size, output.subspan(half_size), unreadable_offsets);
  }
  if (unreadable_offsets.size() == kMaxUnreadableBlockCount) return result;
  std::ranges::fill(output, std::byte{});
  unreadable_offsets.push_back(offset);
  return {};
}

}  // namespace

Result<std::vector<uint64_t>> read_available_blocks(DiskFile& file, uint64_t offset,
                                                    std::span<std::byte> output) {
  std::vector<uint64_t> unreadable_offsets;
  TRY(read_or_bisect(file, offset, output, unreadable_offsets));
  return unreadable_offsets;
}

std::unique_ptr<DiskFile> make_disk_file(FileDescriptor file, std::string path,
                                         uint64_t base_offset) {
  return std::make_unique<SystemFile>(std::move(file), std::move(path), base_offset);
}

}  // namespace poolfs
