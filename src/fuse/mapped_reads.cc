#include "fuse/mapped_reads.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <fstream>

#include "common/file_descriptor.h"
#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

// A thread that runs this long after its READ has not been waiting for the reply.
constexpr std::chrono::milliseconds kMaxRunTime{20};
constexpr int kMaxStoreAttemptCount = 10'000;

// The bytes of a reply from `start` on that go to `address`.
struct BufferPart {
  uint64_t address = 0;
  size_t start = 0;
  size_t size = 0;

  bool operator==(const BufferPart&) const = default;
};

// Includes read-only mappings, which mprotect() can make writable without a request.
std::vector<ByteRange> read_shared_mappings(uint32_t thread_id, dev_t device_number) {
  std::vector<ByteRange> ranges;
  for (const MemoryMapping& mapping : find_memory_mappings(
           thread_id, fmt::format(" {:02x}:{:02x} ", major(device_number), minor(device_number)))) {
    if (mapping.is_shared) ranges.push_back({mapping.start, mapping.end - mapping.start});
  }
  return ranges;
}

bool is_mapping_unchanged(uint32_t thread_id, ByteRange range) {
  struct stat status {};
  return lstat(fmt::format("/proc/{}/map_files/{:x}-{:x}", thread_id, range.offset, range.get_end())
                   .c_str(),
               &status) == 0;
}

std::vector<ByteRange> get_read_buffers(uint32_t thread_id, const SystemCall& call) {
  const uint64_t address = call.arguments[1];
  const uint64_t count = call.arguments[2];
  if (call.may_be_32_bit) return {};
  if (call.number == SYS_read || call.number == SYS_pread64) return {{address, count}};
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2)
    return {};
  static_assert(sizeof(ByteRange) == sizeof(iovec));
  std::vector<ByteRange> buffers(std::min<uint64_t>(count, UIO_MAXIOV));
  if (!read_thread_memory(thread_id, address, std::as_writable_bytes(std::span(buffers))))
    return {};
  return buffers;
}

// Returns nothing if `call` reads another file. The position advances only as the call returns.
std::optional<uint64_t> find_start_offset(const MappedReads::Read& read, const SystemCall& call,
                                          dev_t device_number) {
  const auto descriptor = static_cast<int>(call.arguments[0]);
  struct statx status {};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", read.thread_id, descriptor).c_str(),
            AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device_number ||
      status.stx_ino != read.serial_number) {
    return std::nullopt;
  }
  if (call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX) {
    return call.arguments[3];
  }
  std::string label;
  uint64_t position = 0;
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", read.thread_id, descriptor));
  return fields >> label >> position ? std::optional(position) : std::nullopt;
}

// Returns the parts of a reply of `size` bytes that `call` receives inside `mappings`.
std::vector<BufferPart> find_mapped_parts(const MappedReads::Read& read, size_t size,
                                          const SystemCall& call,
                                          const std::vector<ByteRange>& mappings,
                                          dev_t device_number) {
  std::vector<BufferPart> parts;  // At first, `start` counts from the start of the call.
  size_t buffer_start = 0;
  for (const ByteRange buffer : get_read_buffers(read.thread_id, call)) {
    for (const ByteRange mapping : mappings) {
      const uint64_t first = std::max(buffer.offset, mapping.offset);
      const uint64_t end = std::min(buffer.get_end(), mapping.get_end());
      if (first < end) parts.push_back({first, buffer_start + first - buffer.offset, end - first});
    }
    buffer_start += buffer.size;
  }
  if (parts.empty()) return {};
  const std::optional<uint64_t> start_offset = find_start_offset(read, call, device_number);
  if (!start_offset || *start_offset > read.offset) return {};
  const size_t reply_start = read.offset - *start_offset;
  for (BufferPart& part : parts) {
    const size_t first = std::clamp(part.start, reply_start, reply_start + size);
    const size_t end = std::clamp(part.start + part.size, reply_start, reply_start + size);
    part = {part.address + first - part.start, first - reply_start, end - first};
  }
  std::erase_if(parts, [](const BufferPart& part) { return part.size == 0; });
  return parts;
}

// A write to `memory` also pins a page before it copies, so it is repeated until a read shows it.
// The bytes are then in a page that was marked dirty after the copy, or in the pool.
Result<void> store_bytes(const FileDescriptor& memory, uint64_t address,
                         std::span<const std::byte> bytes) {
  std::array<std::byte, kBlockSize> loaded{};
  for (int attempt_count = 0; !bytes.empty();) {
    const size_t size = std::min(bytes.size(), kBlockSize - address % kBlockSize);
    const auto position = static_cast<off_t>(address);
    if (++attempt_count > kMaxStoreAttemptCount ||
        pwrite(memory.get(), bytes.data(), size, position) <= 0 ||
        pread(memory.get(), loaded.data(), size, position) <= 0) {
      return make_error(EFAULT);
    }
    if (std::memcmp(loaded.data(), bytes.data(), size) != 0) continue;
    address += size;
    bytes = bytes.subspan(size);
    attempt_count = 0;
  }
  return {};
}

}  // namespace

// mmap() drops the file's pages, so a new mapping has pinned pages only after a further fault.
MappedReads::ThreadMappings MappedReads::find_mappings(uint32_t thread_id, uint64_t fault_count,
                                                       const PrepareWait& prepare_wait) {
  std::unique_lock lock(mutex_);
  ThreadMappings mappings = threads_[thread_id];
  lock.unlock();
  if (mappings.fault_count == fault_count && mappings.address_ranges.empty()) return mappings;
  prepare_wait();
  if (mappings.fault_count == fault_count &&
      std::ranges::all_of(mappings.address_ranges,
                          std::bind_front(is_mapping_unchanged, thread_id))) {
    return mappings;
  }
  mappings.fault_count = fault_count;
  mappings.address_ranges = read_shared_mappings(thread_id, device_number_);
  lock.lock();
  return threads_[thread_id] = mappings;
}

Result<void> MappedReads::store_data(const Read& read, std::span<const std::byte> data,
                                     uint64_t fault_count, const Request& request) {
  if (data.empty()) return {};
  const ThreadMappings mappings = find_mappings(read.thread_id, fault_count, request.prepare_wait);
  if (mappings.address_ranges.empty()) return {};
  const std::optional<SystemCall> call = read_system_call(
      read.thread_id, mappings.has_asynchronous_reads ? std::chrono::milliseconds(0) : kMaxRunTime);
  if (!call) {
    const std::scoped_lock lock(mutex_);
    threads_[read.thread_id].has_asynchronous_reads = true;
    return {};
  }
  const auto find_parts = [read, size = data.size(), ranges = mappings.address_ranges,
                           device_number = device_number_](const SystemCall& current_call) {
    return find_mapped_parts(read, size, current_call, ranges, device_number);
  };
  const std::vector<BufferPart> parts = find_parts(*call);
  if (parts.empty()) return {};
  auto store_parts = [=, bytes = std::vector(data.begin(), data.end())]() -> Result<void> {
    // The descriptor stays bound to this address space, so the repeated check excludes a write into
    // a program that the process has executed since.
    const FileDescriptor memory(open(fmt::format("/proc/{}/mem", read.thread_id).c_str(), O_RDWR));
    if (!memory.is_valid()) return make_error(EFAULT);
    const std::optional<SystemCall> current_call = read_system_call(read.thread_id, kMaxRunTime);
    if (!current_call || find_parts(*current_call) != parts) return {};
    for (const BufferPart& part : parts) {
      TRY(store_bytes(memory, part.address, std::span(bytes).subspan(part.start, part.size)));
    }
    return {};
  };
  // No store may follow the reply, so an interrupt must not end this wait.
  return thread_.run_task(std::move(store_parts), request.session_stop_source->get_token());
}

void MappedReads::advance_tick() {
  const std::scoped_lock lock(mutex_);
  threads_.clear();
}

}  // namespace poolfs::fuse
