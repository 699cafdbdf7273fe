// Requests that list a directory.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "frontend/fuse/pool_handler.h"

namespace poolfs::fuse {
namespace {

// Returns the size of the record, or 0 if it does not fit in `buffer`.
size_t encode_directory_entry(const DirectoryEntryView& entry, uint64_t next_offset,
                              std::span<std::byte> buffer) {
  const size_t size = FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
  if (size > buffer.size()) return 0;
  fuse_dirent header{};
  header.ino = entry.serial_number;
  header.off = next_offset;
  header.namelen = entry.name.size();
  header.type = IFTODT(entry.type);
  std::memset(buffer.data(), 0, size);
  std::memcpy(buffer.data(), &header, FUSE_NAME_OFFSET);
  std::memcpy(&buffer[FUSE_NAME_OFFSET], entry.name.data(), entry.name.size());
  return size;
}

}  // namespace

Reply PoolHandler::open_directory(const RequestContext& context) {
  fuse_open_out reply{};
  reply.open_flags = context.node.is_sealed ? FOPEN_CACHE_DIR | FOPEN_KEEP_CACHE : 0;
  if (is_own_request(context)) {
    reply.fh = HandleTable::kNoHandleId;
    return context.request.write_reply(reply);
  }
  auto handle = std::make_shared<Handle>(
      TRY(file_system_.open(context.caller, context.node.inode, O_RDONLY)));
  if (!context.node.is_sealed) {
    TRY(repair_path(context));
    TRY(directory_locks_.add_handle(context.request.header.nodeid, context.node.inode,
                                    context.request.header.pid, context.caller,
                                    context.request.prepare_wait));
    handle->has_directory_lock = true;
  }
  reply.fh = handles_.add_handle(std::move(handle));
  return context.request.write_reply(reply);
}

// An offset is an index into the snapshot, which is taken anew at offset 0.
Reply PoolHandler::read_directory(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_read_in>();
  // During the daemon's open by handle, the kernel can search a parent for the directory's name.
  std::optional<DirectorySnapshot> own_snapshot;
  std::optional<DirectorySnapshot>& snapshot = arguments.fh == HandleTable::kNoHandleId
                                                   ? own_snapshot
                                                   : HandleTable::get_handle(arguments.fh).snapshot;
  if (arguments.offset == 0 || !snapshot) {
    snapshot = TRY(file_system_.take_directory_snapshot(context.caller, context.node.inode));
  }
  const DotEntries& dots = snapshot->get_dot_entries();
  const std::array<DirectoryEntryView, 2> dot_entries = {
      {{".", context.node.inode, S_IFDIR, dots.serial_number},
       {"..", dots.parent, S_IFDIR, dots.parent_serial_number}}};
  const std::span<std::byte> buffer = context.request.reply_buffer.first(arguments.size);
  size_t reply_size = 0;
  uint64_t offset = arguments.offset;
  const auto append_entry = [&](const DirectoryEntryView& entry) {
    const size_t size = encode_directory_entry(entry, ++offset, buffer.subspan(reply_size));
    reply_size += size;
    return size != 0;
  };
  while (offset < dot_entries.size()) {
    if (!append_entry(dot_entries[offset])) return reply_size;
  }
  snapshot->visit_entries(offset - dot_entries.size(), append_entry);
  return reply_size;
}

}  // namespace poolfs::fuse
