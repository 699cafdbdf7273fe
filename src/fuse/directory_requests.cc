// Requests that list a directory.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/pool_handler.h"

namespace poolfs::fuse {
namespace {

// Returns the size of the record, or 0 if it does not fit in `buffer`.
size_t encode_directory_entry(const DirectoryEntry& entry, uint64_t next_offset,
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

Reply PoolHandler::open_directory(const Call& call) {
  fuse_open_out reply{};
  reply.open_flags = call.node.is_sealed ? FOPEN_CACHE_DIR | FOPEN_KEEP_CACHE : 0;
  auto handle =
      std::make_shared<Handle>(TRY(file_system_.open(call.caller, call.node.inode, O_RDONLY)));
  if (!call.node.is_sealed && !is_own_request(call)) {
    TRY(repair_path(call));
    TRY(directory_locks_.add_handle(call.request.header.nodeid, call.node.inode, call.caller,
                                    call.request.prepare_wait));
    handle->has_directory_lock = true;
  }
  reply.fh = handles_.add_handle(std::move(handle));
  return call.request.write_reply(reply);
}

// An offset is an index into the snapshot, which is taken anew at offset 0.
Reply PoolHandler::read_directory(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_read_in>();
  std::optional<Listing>& listing = HandleTable::get_handle(arguments.fh).listing;
  if (arguments.offset == 0 || !listing) {
    listing = TRY(file_system_.list_directory(call.caller, call.node.inode));
    listing->entries.insert(listing->entries.begin(),
                            {{".", call.node.inode, S_IFDIR, listing->serial_number},
                             {"..", listing->parent, S_IFDIR, listing->parent_serial_number}});
  }
  const std::span<std::byte> buffer = call.request.reply_buffer.first(arguments.size);
  size_t reply_size = 0;
  for (uint64_t index = arguments.offset; index < listing->entries.size(); ++index) {
    const size_t size =
        encode_directory_entry(listing->entries[index], index + 1, buffer.subspan(reply_size));
    if (size == 0) break;
    reply_size += size;
  }
  return reply_size;
}

}  // namespace poolfs::fuse
