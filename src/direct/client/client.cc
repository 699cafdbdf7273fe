#include "direct/client/client.h"

#include <fcntl.h>

namespace poolfs::direct {
namespace {

std::span<std::byte> get_status_bytes(struct stat& status) {
  return std::as_writable_bytes(std::span(&status, 1));
}

std::array<timespec, 2> copy_times(const timespec* times) {
  if (times == nullptr) return {{{0, UTIME_NOW}, {0, UTIME_NOW}}};
  return {times[0], times[1]};
}

// Calls `transfer` with the start and the size of each part that fits into a slot.
long transfer_in_slots(size_t size, const auto& transfer) {
  for (size_t start = 0;;) {
    const int64_t result = transfer(start, std::min(size - start, kMaxDataSize));
    // After these two errors the part may have been written, which a short count would deny.
    if (result < 0 && (start == 0 || result == -EIO || result == -ECONNABORTED)) return result;
    start += std::max<int64_t>(result, 0);
    if (result != kMaxDataSize || start == size) return static_cast<long>(start);
  }
}

}  // namespace

int64_t Client::run_call(Call& call, Path path, bool follows_link) {
  if (std::max(path.text.size(), call.paths[1].size()) > kMaxPathSize) return kDeclined;
  call.paths[0] = path.text;
  call.request.directory_ids[0] = path.node_id;
  call.request.follows_last_link = follows_link;
  return connection_.run_call(call);
}

int64_t Client::run_call(Call call, Handle& handle) {
  call.request.handle_id = handle.id;
  if (call.request.operation == Operation::kRead && handle.is_immutable) {
    const int64_t result = connection_.read_slot_content(call, handle.initial_size);
    if (result != kDeclined) return result;
  }
  return connection_.run_call(call);
}

int Client::get_status(Path path, bool follows_link, struct stat& status) {
  Call call{.request = {Operation::kGetStatus}, .output = get_status_bytes(status)};
  return std::min<int64_t>(run_call(call, path, follows_link), 0);
}

int Client::check_access(Path path, int mask) {
  Call call{{.operation = Operation::kCheckAccess, .flags = static_cast<uint32_t>(mask)}};
  return run_call(call, path, true);
}

int Client::check_link_free_path(Path path) {
  Call call{{.operation = Operation::kCheckAccess, .declines_links = 1}};
  return run_call(call, path, true);
}

long Client::read_link(Path path, std::span<char> target) {
  target = target.first(std::min(target.size(), kMaxPathSize));
  Call call{.request = {Operation::kReadLink}, .output = std::as_writable_bytes(target)};
  return run_call(call, path, false);
}

int Client::set_times(Path path, bool follows_link, const timespec* times) {
  Call call{{.operation = Operation::kSetTimes, .times = copy_times(times)}};
  return run_call(call, path, follows_link);
}

int Client::make_directory(Path path, mode_t mode) {
  Call call{{.operation = Operation::kMakeDirectory, .mode = mode}};
  return run_call(call, path, false);
}

int Client::unlink_file(Path path) {
  Call call{{Operation::kUnlink}};
  return run_call(call, path, false);
}

int Client::rename_file(Path source, Path target, unsigned flags) {
  Call call{{.operation = Operation::kRename, .flags = flags, .directory_ids = {0, target.node_id}},
            {"", target.text}};
  return run_call(call, source, false);
}

int Client::open_file(Path path, int flags, mode_t mode, Handle& handle) {
  Call call{{.operation = Operation::kOpen, .flags = static_cast<uint32_t>(flags), .mode = mode}};
  const int64_t result = run_call(call, path, (flags & (O_NOFOLLOW | O_EXCL)) == 0);
  handle.id = call.reply.handle_id;
  handle.node_id = call.reply.node_id;
  handle.initial_size = call.reply.file_size;
  handle.is_immutable = call.reply.is_immutable != 0;
  handle.has_unsaved_access = (flags & O_ACCMODE) != O_WRONLY;
  return result;
}

long Client::read_file(Handle& handle, uint64_t offset, std::span<std::byte> buffer) {
  handle.has_unsaved_access = true;
  return transfer_in_slots(buffer.size(), [&](size_t start, size_t size) {
    return run_call({.request = {.operation = Operation::kRead, .offset = offset + start},
                     .output = buffer.subspan(start, size)},
                    handle);
  });
}

long Client::write_file(Handle& handle, uint64_t offset, std::span<const std::byte> data) {
  return transfer_in_slots(data.size(), [&](size_t start, size_t size) {
    return run_call({.request = {.operation = Operation::kWrite, .offset = offset + start},
                     .input = data.subspan(start, size)},
                    handle);
  });
}

int Client::get_status(Handle& handle, struct stat& status) {
  const Call call{.request = {Operation::kGetFileStatus}, .output = get_status_bytes(status)};
  return std::min<int64_t>(run_call(call, handle), 0);
}

int Client::set_times(Handle& handle, const timespec* times) {
  const int result =
      run_call({{.operation = Operation::kSetFileTimes, .times = copy_times(times)}}, handle);
  if (result == 0) handle.has_unsaved_access = false;
  return result;
}

int Client::set_mode(Handle& handle, mode_t mode) {
  return run_call({{.operation = Operation::kSetFileMode, .mode = mode}}, handle);
}

// As on the mount, other hosts of a mapped pool see the access time once close() has returned.
void Client::close_file(Handle& handle) {
  const SharedMemory* memory = connection_.get_memory();
  if (memory == nullptr) return;
  run_call({.request = {Operation::kClose},
            .should_wait = handle.has_unsaved_access && memory->is_pool_remote == 0},
           handle);
}

int Client::reopen_file(Handle& handle, int directory_fd, int flags) {
  const int64_t secret = run_call({{Operation::kPrepareReopen}}, handle);
  if (secret < 0) return secret;
  const auto name = make_control_name(
      ControlKind::kReopen, {connection_.get_session_id(), static_cast<uint64_t>(secret)});
  const long descriptor = syscall(SYS_openat, directory_fd, name.data(),
                                  (flags & ~(O_CREAT | O_EXCL | O_TRUNC)) | O_CLOEXEC, 0);
  return descriptor >= 0 ? descriptor : -errno;
}

}  // namespace poolfs::direct
