// Requests that open, read and close a regular file.
#include <fcntl.h>
#include <sys/stat.h>

#include "frontend/caller/path_inspection.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/lock/running_programs.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// The kernel marks an open by execve() with the bit that kOpenForExecution has.
constexpr uint32_t kOpenFlagMask = O_ACCMODE | O_TRUNC | O_NOATIME | FileSystem::kOpenForExecution;

// An O_RDWR open that has preceded the rename may still be in progress. It raises the count and
// then loads `is_immutable`, so at least one of the two sees the other.
bool enable_immutable_pages(FileNode& node, const File& file) {
  if (!file.get_initial_attributes().is_immutable) return false;
  node.is_immutable = true;
  if (node.read_write_handle_count == 0 && !node.was_paged) node.has_immutable_pages = true;
  return node.has_immutable_pages;
}

}  // namespace

// The flags never have O_TRUNC: the kernel applies it by a SETATTR that follows.
Reply PoolHandler::open_file(const RequestContext& context) {
  const uint32_t flags = context.request.take_arguments<fuse_open_in>().flags;
  if ((flags & O_ACCMODE) != O_RDONLY) TRY(check_sticky_protection(context, "regular"));
  const std::shared_ptr<FileNode> node = nodes_.find_file(context.request.header.nodeid);
  TRY(refuse_rename_alias(context, node.get()));
  const auto open_flags = static_cast<int>(flags & kOpenFlagMask);
  // The mark precedes the open, whose attributes are then those after the last write.
  const bool needs_execution_mark =
      node && (flags & FileSystem::kOpenForExecution) != 0 && !node->copy_attributes().is_immutable;
  std::shared_ptr<File> mark;
  File file = TRY(retry_while_running(context.request.prepare_wait, [&]() -> Result<File> {
    if (needs_execution_mark) mark = TRY(mark_running(file_system_, *node, context.caller));
    return file_system_.open(context.caller, context.node.inode, open_flags);
  }));
  auto writer_mark = WriterMark::create(file_system_, file, flags);
  if (is_own_request(context)) {
    fuse_open_out reply = TRY(add_file_handle(std::move(file), nullptr, flags));
    reply.open_flags = client_.get_open_flags(context.request.header.pid);
    return context.request.write_reply(reply);
  }
  if (node) {
    // Only the LOOKUP of an immutable file gives the kernel a new size. An open through
    // /proc/self/fd has had none, but no transfer of an O_WRONLY handle is limited by that size.
    const bool needs_size = context.follows_lookup ? !file.get_initial_attributes().is_immutable
                                                   : (flags & O_ACCMODE) != O_WRONLY;
    if (!TRY(file_cache_.refresh_attributes(*node, file.get_initial_attributes(),
                                            context.request.prepare_wait)) &&
        needs_size && !node->copy_size().is_exactly(file.get_initial_attributes().size)) {
      context.request.prepare_wait();
      // The reply to the truncation gives the kernel the size.
      if (!is_thread_opening_with_truncation(context.request.header.pid))
        return make_error(ESTALE, "cannot give the kernel a file's new size: no path leads to it");
    }
  }
  if (node && (flags & O_DIRECT) == 0 && enable_immutable_pages(*node, file)) {
    fuse_open_out reply = TRY(add_file_handle(std::move(file), nullptr, flags));
    reply.open_flags = FOPEN_KEEP_CACHE;
    return context.request.write_reply(reply);
  }
  fuse_open_out reply = TRY(add_file_handle(std::move(file), node, flags));
  if (node && file_cache_.prepare_pages_for_open(HandleTable::get_handle(reply.fh),
                                                 context.request.prepare_wait)) {
    reply.open_flags |= FOPEN_KEEP_CACHE;
  }
  HandleTable::get_handle(reply.fh).program_mark = std::move(mark);
  if (node) register_writer(*node, context.request.header.pid, writer_mark, context.caller);
  HandleTable::get_handle(reply.fh).writer_mark = std::move(writer_mark);
  return context.request.write_reply(reply);
}

// The kernel found no such name, but another host may have created it since. Without O_EXCL that
// file is opened, and truncated if asked. Anything but a regular file gives ESTALE, which makes
// the kernel look the name up again, and follow a symbolic link or open a FIFO itself.
Reply PoolHandler::create_file(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_create_in>();
  const BindingKey key = context.take_name();
  const auto flags = static_cast<int>(O_CREAT | (arguments.flags & (kOpenFlagMask | O_EXCL)));
  const Caller creator = context.make_creator(arguments.umask);
  const bool is_unnamed = context.request.header.opcode == FUSE_TMPFILE;
  const PrepareWait& prepare_wait = context.request.prepare_wait;
  // The truncation follows every step that can refuse the call.
  Result<File> file = retry_while_running(prepare_wait, [&] {
    return is_unnamed
               ? file_system_.create_unnamed_file(creator, context.node.inode, arguments.mode)
               : file_system_.open_at(creator, context.node.inode, key.name, flags & ~O_TRUNC,
                                      arguments.mode & ALLPERMS);
  });
  if (!file) {
    const bool is_other_type = file.error().code == ELOOP || file.error().code == ENXIO;
    return is_other_type ? make_error(ESTALE) : tl::make_unexpected(file.error());
  }
  Attributes attributes = file->get_initial_attributes();
  if (!S_ISREG(attributes.mode)) return make_error(ESTALE);
  const uint64_t node_id = nodes_.choose_file_id(attributes);
  // The kernel would apply this reply's size to a file that is open under another name, however old
  // it is by then, and truncate the pages at a new one. After a lookup it sends an OPEN.
  if (const auto node = (flags & O_EXCL) == 0 ? nodes_.find_file(node_id) : nullptr;
      node &&
      (node->handle_count > 0 ||
       !node->copy_size().is_exactly((flags & O_TRUNC) != 0 ? 0 : attributes.size)) &&
      !retry_inode_references_.is_retrying(context.request.header.pid)) {
    return make_error(ESTALE);
  }
  const bool is_new = is_unnamed || file->was_created();
  const bool is_truncation = !is_new && (flags & O_TRUNC) != 0;
  auto writer_mark = WriterMark::create(file_system_, *file, arguments.flags);
  if (is_new || is_truncation) TRY(mark_writing(writer_mark.get(), context.caller, prepare_wait));
  if (is_truncation) {
    file = TRY(file_system_.open(context.caller, attributes.inode, flags));
    attributes = file->get_initial_attributes();
  }
  const std::shared_ptr<FileNode> node = add_lookup(context, node_id, attributes);
  if (node) register_writer(*node, context.request.header.pid, writer_mark, context.caller);
  const Result<fuse_open_out> handle = add_file_handle(std::move(*file), node, arguments.flags);
  if (!handle) nodes_.forget_node(node_id, 1);
  if (handle) HandleTable::get_handle(handle->fh).writer_mark = std::move(writer_mark);
  if (handle && !is_unnamed) shortcuts_.record_creation(key, node_id);
  fuse_entry_out entry = encode_entry(node_id, attributes);
  // With this count, the kernel refuses to link a file of O_TMPFILE | O_EXCL.
  if (is_unnamed) entry.attr.nlink = 0;
  return context.request.write_reply(entry, TRY(handle));
}

Result<fuse_open_out> PoolHandler::add_file_handle(File file, std::shared_ptr<FileNode> node,
                                                   uint32_t flags) {
  fuse_open_out reply{};
  reply.open_flags = choose_open_flags(file.get_initial_attributes().is_sealed);
  auto handle = std::make_shared<Handle>(std::move(file));
  handle->is_read_write = (flags & O_ACCMODE) == O_RDWR;
  if (node) {
    if ((flags & O_ACCMODE) != O_WRONLY) node->was_opened_for_reading = true;
    file_cache_.add_handle(*node, handle->is_read_write);
    if (handle->is_read_write && node->is_immutable) {
      file_cache_.remove_handle(*node, true);
      return make_error(EPERM);
    }
    handle->synced_error_count = node->reported_error_count.load();
    node->track_versions(handle->file);
    if ((flags & O_TRUNC) != 0) {
      std::ignore = file_cache_.take_lost_store_error(node->inode);
      const bool is_write_possible = node->handle_count > 1;
      node->update_size([&](CachedSize& size) { size.truncate_to(0, is_write_possible); });
    }
  }
  handle->node = std::move(node);
  reply.fh = handles_.add_handle(std::move(handle));
  return reply;
}

Reply PoolHandler::read_file(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_read_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  const std::span<std::byte> buffer = context.request.reply_buffer.first(arguments.size);
  if (is_own_request(context)) {
    return file_cache_.refuse_own_read(*nodes_.find_file(context.request.header.nodeid),
                                       {arguments.offset, arguments.size},
                                       context.request.prepare_wait);
  }
  MountSupport::set_no_access_time(handle.file, (arguments.flags & O_NOATIME) != 0);
  // Only a read into the page cache lacks a lock owner.
  if ((arguments.read_flags & FUSE_READ_LOCKOWNER) != 0) {
    const auto read_range = [&](uint64_t offset, std::span<std::byte> output) {
      return handle.file.read(context.caller, offset, output);
    };
    const auto fill_buffer = [&]() -> Result<size_t> {
      const size_t count = TRY(read_range(arguments.offset, buffer));
      TRY(check_owner_locks(handle, arguments.lock_owner, context.caller));
      return count;
    };
    Reply size = handle.node ? handle.file_position_check.run_transfer(
                                   {context.request.header.pid, arguments.flags, arguments.offset,
                                    handle.file, context.request.prepare_wait},
                                   fill_buffer)
                             : fill_buffer();
    if (!file_cache_.has_mappings()) return size;
    // The reply locks the buffer's pages, and the holder of such a lock may wait for a WRITE.
    context.request.prepare_wait();
    if (handle.node && size.value_or(0) > 0) {
      file_cache_.extend_mapped_size(*handle.node, arguments.offset + *size,
                                     context.request.prepare_wait);
    }
    return mapped_reads_.complete_read(
        {context.request.header.pid, handle.file.get_initial_attributes().serial_number,
         arguments.offset, arguments.size},
        std::move(size), read_range, file_cache_.get_fault_count(), context.request);
  }
  if (!handle.node) return handle.file.read(context.caller, arguments.offset, buffer);
  // A store may follow, but a load must succeed even if another host runs the program.
  if (handle.writer_mark) std::ignore = handle.writer_mark->record_fault(context.caller);
  Reply size = file_cache_.read_pages(*handle.node, handle.file, arguments.offset, buffer,
                                      context.request.prepare_wait);
  // The kernel takes a short read for the end of the file.
  if (size && *size < buffer.size()) {
    handle.node->update_size([&](CachedSize& cached_size) {
      const uint64_t end = arguments.offset + *size;
      if (end < cached_size.get_latest()) cached_size.add_report(end, context.start_time);
    });
  }
  return size;
}

Reply PoolHandler::seek_file(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_lseek_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  if (handle.node) TRY(file_cache_.flush_dirty_pages(*handle.node, context.request.prepare_wait));
  return context.request.write_reply(fuse_lseek_out{
      TRY(handle.file.seek(context.caller, arguments.offset, static_cast<int>(arguments.whence)))});
}

// RELEASE arrives after close() has returned, even after a later rename, so it publishes nothing.
Reply PoolHandler::release_handle(const RequestContext& context) {
  const uint64_t handle_id = context.request.take_arguments<fuse_release_in>().fh;
  if (handle_id == HandleTable::kNoHandleId) return 0;
  lock_owners_.remove_handle(context.node.inode, handle_id);
  const std::shared_ptr<Handle> handle = handles_.remove_handle(handle_id);
  image_holds_->record_use(context.node.inode);
  if (handle->has_set_lock && confirmed_locks_.remove_handle(context.node.inode, handle_id)) {
    handle->was_released_with_locks = true;
    file_cache_.save_or_discard_retained_stores(context.request.prepare_wait);
  }
  // A rename looks for marks only while has_mappings(), which ends before this mark is removed.
  if (handle->writer_mark && handle->writer_mark->record_close())
    std::ignore = handle->writer_mark->announce_close({});
  if (handle->node) file_cache_.release_handle(*handle, context.request.prepare_wait);
  handle->file.defer_release(handle->node ? handle->node->copy_size().get_upper_bound() : 0);
  if (handle->has_directory_lock) {
    directory_locks_.remove_handle(context.request.header.nodeid, context.request.prepare_wait);
  }
  // No FLUSH precedes this request if a mapping had the last reference.
  if (handle->has_set_lock && file_cache_.has_mappings())
    defer_lock_release(context.request, handle);
  return 0;
}

}  // namespace poolfs::fuse
