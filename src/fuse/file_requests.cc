// Requests that open a regular file, or use its content.
#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/pool_handler.h"
#include "fuse/reply_encoding.h"

namespace poolfs::fuse {
namespace {

// The kernel marks an open by execve() with the bit that kOpenForExecution has.
constexpr uint32_t kOpenFlagMask = O_ACCMODE | O_TRUNC | O_NOATIME | FileSystem::kOpenForExecution;
// Bounds the time of one request. copy_file_range() may copy less than it is asked to.
constexpr uint64_t kMaxCopySize = uint64_t{64} << 20;

File& get_file(uint64_t handle_id) { return HandleTable::get_handle(handle_id).file; }

size_t reply_with_size(Request& request, size_t size) {
  return request.write_reply(fuse_write_out{.size = static_cast<uint32_t>(size), .padding = 0});
}

}  // namespace

Reply PoolHandler::open_file(const Call& call) {
  const uint32_t flags = call.request.take_arguments<fuse_open_in>().flags;
  File file =
      TRY(file_system_.open(call.caller, call.node.inode, static_cast<int>(flags & kOpenFlagMask)));
  return call.request.write_reply(add_file_handle(std::move(file)));
}

// The kernel found no such name, but another host may have created it since. Without O_EXCL that
// file is opened, and truncated if asked. Anything but a regular file gives ESTALE, which makes
// the kernel look the name up again, and follow a symbolic link or open a FIFO itself.
Reply PoolHandler::create_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_create_in>();
  const BindingKey key = call.take_name();
  const auto flags = static_cast<int>(O_CREAT | (arguments.flags & (kOpenFlagMask | O_EXCL)));
  Result<File> file = file_system_.open_at(call.caller, call.node.inode, key.name, flags,
                                           arguments.mode & ALLPERMS);
  if (!file) {
    const bool is_other_type = file.error().code == ELOOP || file.error().code == ENXIO;
    return is_other_type ? make_error(ESTALE) : tl::make_unexpected(file.error());
  }
  const Attributes attributes = file->get_initial_attributes();
  if (!S_ISREG(attributes.mode)) return make_error(ESTALE);
  return call.request.write_reply(
      encode_entry(nodes_.bind_name(key, attributes), attributes, false),
      add_file_handle(std::move(*file)));
}

fuse_open_out PoolHandler::add_file_handle(File file) {
  fuse_open_out reply{};
  reply.open_flags = choose_open_flags(file.get_initial_attributes().is_sealed);
  reply.fh = handles_.add_handle({std::move(file)});
  return reply;
}

Reply PoolHandler::read_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_read_in>();
  get_file(arguments.fh).set_no_access_time((arguments.flags & O_NOATIME) != 0);
  return get_file(arguments.fh)
      .read(call.caller, arguments.offset, call.request.reply_buffer.first(arguments.size));
}

Reply PoolHandler::write_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_write_in>();
  const std::span<const std::byte> data = call.request.payload.first(arguments.size);
  File& file = get_file(arguments.fh);
  // The kernel computes an append's offset from its cached size, which other hosts do not update.
  const bool is_append =
      (arguments.flags & O_APPEND) != 0 && (arguments.write_flags & FUSE_WRITE_CACHE) == 0;
  return reply_with_size(call.request,
                         TRY(is_append ? file.append(call.caller, data)
                                       : file.write(call.caller, arguments.offset, data)));
}

Reply PoolHandler::allocate_range(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_fallocate_in>();
  return make_empty_reply(get_file(arguments.fh)
                              .allocate(call.caller, static_cast<int>(arguments.mode),
                                        arguments.offset, arguments.length));
}

Reply PoolHandler::seek_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_lseek_in>();
  return call.request.write_reply(fuse_lseek_out{
      TRY(get_file(arguments.fh)
              .seek(call.caller, arguments.offset, static_cast<int>(arguments.whence)))});
}

// The kernel's own fallback would read the source through the page cache, which can be stale.
Reply PoolHandler::copy_range(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_copy_file_range_in>();
  const uint64_t total_size = std::min(arguments.len, kMaxCopySize);
  const auto copy_part = [&](uint64_t offset) -> Result<size_t> {
    const auto buffer =
        call.request.reply_buffer.first(std::min(total_size - offset, kMaxPayloadSize));
    const size_t size =
        TRY(get_file(arguments.fh_in).read(call.caller, arguments.off_in + offset, buffer));
    if (size == 0) return 0;
    return get_file(arguments.fh_out)
        .write(call.caller, arguments.off_out + offset, buffer.first(size));
  };
  uint64_t copied_size = 0;
  while (copied_size < total_size) {
    Result<size_t> size = copy_part(copied_size);
    if (!size && copied_size == 0) return size;
    copied_size += size.value_or(0);
    if (size.value_or(0) < kMaxPayloadSize) break;
  }
  return reply_with_size(call.request, copied_size);
}

// RELEASE arrives after close() has returned, even after a later rename, so it publishes nothing.
Reply PoolHandler::release_handle(const Call& call) {
  const uint64_t handle_id = call.request.take_arguments<fuse_release_in>().fh;
  lock_owners_.remove_handle(call.node.inode, handle_id);
  handles_.remove_handle(handle_id);
  return 0;
}

}  // namespace poolfs::fuse
