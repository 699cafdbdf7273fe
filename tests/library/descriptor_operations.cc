#include "library/descriptor_operations.h"

#include <sys/sendfile.h>

#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using enum OperationKind;

// `transfer` returns a byte count or a negated errno.
Result<size_t> transfer_as(const Caller& caller, const std::function<int64_t()>& transfer) {
  return call_as(caller, [&] {
    const int64_t result = transfer();
    errno = static_cast<int>(-result);
    return result;
  });
}

Result<std::string> read_content(const Caller& caller, const Operation& operation,
                                 const SystemCallFile& file) {
  std::string content(operation.length, '\xAA');
  content.resize(TRY(transfer_as(caller, [&] {
    return read_through(operation.interface, file.get_descriptor(), operation.offset, content);
  })));
  return describe_bytes(content);
}

Result<std::string> write_content(const Caller& caller, const Operation& operation,
                                  const SystemCallFile& file) {
  const std::string content = generate_content(operation.seed, operation.length);
  const auto write = [&] {
    return write_through(operation.interface, file.get_descriptor(), operation.offset, content,
                         operation.flags);
  };
  file.set_append_flag(operation.has_append_flag);
  Result<size_t> size = transfer_as(caller, write);
  if (!size && size.error().code == EAGAIN && operation.may_fail_once) {
    size = transfer_as(caller, write);
  }
  file.set_append_flag(false);
  return std::to_string(TRY(size));
}

Result<std::string> append_and_tell(const Caller& caller, Operation operation,
                                    const SystemCallFile& file) {
  operation.interface = IoInterface::kSystemCall;
  operation.offset = -1;  // pwritev2() then uses and advances the descriptor's offset.
  operation.has_append_flag = operation.flags != RWF_APPEND;
  const std::string size = TRY(write_content(caller, operation, file));
  return fmt::format("{}, offset {}", size, lseek(file.get_descriptor().get(), 0, SEEK_CUR));
}

Result<std::string> copy_content(const Caller& caller, const Operation& operation, int source,
                                 int target) {
  auto source_offset = static_cast<off_t>(operation.source_offset);
  auto offset = static_cast<off_t>(operation.offset);
  return std::to_string(TRY(call_as(caller, [&] {
    if (operation.kind == kCopyRange) {
      return copy_file_range(source, &source_offset, target, &offset, operation.length, 0);
    }
    lseek(target, offset, SEEK_SET);
    return sendfile(target, source, &source_offset, operation.length);
  })));
}

// Describes the bytes as they were before the access, up to the first that raises SIGBUS.
Result<std::string> access_mapping(const Operation& operation, SystemCallFile& file) {
  const bool is_store = operation.kind == kStore;
  if (is_store && operation.flags == MAP_SHARED && file.get_access_mode() != O_RDWR) {
    return make_error(EACCES);
  }
  volatile char* const data = TRY(file.map_content(operation.flags)) + operation.offset;
  std::string content;
  const bool has_succeeded = try_access([&] {
    for (size_t index = 0; index < operation.length; ++index) {
      const char value = data[index];
      if (is_store) data[index] = static_cast<char>(value + 1);
      content.push_back(value);
    }
  });
  return describe_bytes(content) + (has_succeeded ? "" : ", SIGBUS");
}

// Only shared locks are taken, so none waits. Those of fcntl() require read access.
void change_lock(const Operation& operation, const SystemCallFile& file) {
  const LockKind kind = file.get_access_mode() == O_WRONLY
                            ? LockKind::kFlock
                            : kLockKinds[operation.flags % kLockKinds.size()];
  set_lock(file.get_descriptor(), kind, operation.kind == kLock ? F_RDLCK : F_UNLCK);
}

}  // namespace

Result<std::string> run_on_descriptor(const Caller& caller, const Operation& operation,
                                      SystemCallFiles& files) {
  SystemCallFile& file = files.at(operation.handle_index);
  const int descriptor = file.get_descriptor().get();
  switch (operation.kind) {
    case kReadThrough:
      return read_content(caller, operation, file);
    case kWriteThrough:
      return write_content(caller, operation, file);
    case kAppendAndTell:
      return append_and_tell(caller, operation, file);
    case kCopyRange:
    case kSendFile:
      return copy_content(caller, operation,
                          files.at(operation.source_handle_index).get_descriptor().get(),
                          descriptor);
    case kLoad:
    case kStore:
      return access_mapping(operation, file);
    case kSyncMapping: {
      char* const data = TRY(file.map_content(MAP_SHARED));
      TRY(call_as(caller, [&] { return msync(data, SystemCallFile::kMappingSize, MS_SYNC); }));
      return "";
    }
    case kUnmap:
      file.unmap_content(operation.flags);
      return "";
    case kGetHandleAttributes: {
      // The mtime may lag behind stores until they are saved.
      const struct stat status = get_status(file.get_descriptor());
      return fmt::format("mode {:o} links {} size {}", status.st_mode, status.st_nlink,
                         status.st_size);
    }
    case kSetHandleTime: {
      const std::array<timespec, 2> times = {
          {{0, UTIME_OMIT}, {0, static_cast<int64_t>(operation.offset)}}};
      TRY(call_as(caller, [&] { return futimens(descriptor, times.data()); }));
      return "";
    }
    case kReopen:
      return std::to_string(try_open(fmt::format("/proc/self/fd/{}", descriptor), O_RDONLY));
    case kCloseDuplicate:
      // Every close() reports a failed write-back until an fsync() has done so.
      if (operation.may_fail_write_back && fsync(descriptor) != 0 && errno != EIO)
        return make_error(errno);
      TRY(call_as(caller, [&] { return close(dup(descriptor)); }));
      return "";
    default:
      change_lock(operation, file);
      return "";
  }
}

}  // namespace poolfs::test
