// Requests that change the content of a regular file.
#include <fcntl.h>

#include "common/thread/interruptible_sleep.h"
#include "frontend/caller/write_inspection.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/session/async_probe.h"

namespace poolfs::fuse {
namespace {

// Bounds the time of one request. copy_file_range() may copy less than it is asked to.
constexpr uint64_t kMaxCopySize = uint64_t{64} << 20;
// Of each part of a contiguous buffer but the last.
constexpr uint64_t kMinPartSize = kMaxPayloadSize - kBlockSize;
constexpr std::chrono::milliseconds kPartWait{1};
// The parts can occupy every background request, and delay the WRITE that munmap() waits for.
constexpr std::chrono::milliseconds kPartInspectionTimeout{50};
constexpr std::chrono::milliseconds kPartTimeout{5000};
constexpr std::chrono::milliseconds kUnknownPartTimeout{200};

void extend_cached_size(FileNode& file, uint64_t offset, uint64_t size) {
  file.update_size(
      [&](CachedSize& cached_size) { cached_size.extend_to(size > 0 ? offset + size : 0); });
}

bool may_have_later_parts(const fuse_write_in& write) {
  return write.size >= kMinPartSize && has_asynchronous_requests(write.flags);
}

// The kernel converts the error of a later part into a short count, which claims that the part was
// not written. If a fence has left that unknown, the handle's next write reports the error.
void record_part_outcome(Handle& handle, const fuse_write_in& write, const Result<size_t>& size) {
  const uint64_t part_offset = handle.next_part_offset.exchange(
      size.value_or(0) >= kMinPartSize ? write.offset + *size : UINT64_MAX);
  if (write.offset == part_offset && has_error_kind(size, ErrorKind::kOutcomeUnknown) &&
      !size.error().is_outage) {
    handle.has_unreported_write_error = true;
  }
}

// False while an append at `offset` would have to wait for an earlier part. The kernel may have got
// a larger size since it placed the first one.
bool is_next_part(const CachedSize& cached_size, uint64_t offset) {
  return offset <= cached_size.get_latest() && cached_size.is_probable(offset);
}

// True if a store can hit a page of `range`, outside of it. With an O_RDWR handle, the first page
// fault can come between the reply and the kernel's processing of it.
bool may_share_page_with_store(FileNode& file, ByteRange range) {
  if (file.has_mapping) return true;
  return file.read_write_handle_count > 0 &&
         (range.offset % kBlockSize != 0 || (range.get_end() % kBlockSize != 0 &&
                                             range.get_end() < file.copy_size().get_upper_bound()));
}

Result<WriteCallFlags> read_call_flags(const Request& request, const fuse_write_in& write,
                                       std::chrono::milliseconds timeout = kInspectionTimeout) {
  const Handle& handle = HandleTable::get_handle(write.fh);
  const bool may_have_returned =
      has_asynchronous_requests(write.flags) &&
      handle.node->copy_size().get_gap_before(write.offset + write.size) == 0;
  return read_write_call_flags(
      {request.header.pid, write.flags, write.offset,
       handle.file.get_initial_attributes().serial_number, may_have_returned},
      request.payload.first(write.size), timeout);
}

// Releases `append_lock` meanwhile, if it is held.
Result<WriteCallFlags> read_call_flags_unlocked(const Request& request, const fuse_write_in& write,
                                                std::unique_lock<std::timed_mutex>& append_lock) {
  request.prepare_wait();
  const bool was_locked = append_lock.owns_lock();
  if (was_locked) append_lock.unlock();
  Result<WriteCallFlags> call_flags = read_call_flags(request, write);
  if (was_locked) append_lock = TRY(lock_unless_aborted(*append_lock.mutex()));
  return call_flags;
}

size_t reply_with_size(Request& request, size_t size) {
  return request.write_reply(fuse_write_out{.size = static_cast<uint32_t>(size), .padding = 0});
}

}  // namespace

// A handle that can write is never sealed, and so has a node.
Reply PoolHandler::write_file(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_write_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  if ((arguments.write_flags & FUSE_WRITE_CACHE) != 0) {
    file_cache_.write_pages(*handle.node, arguments.offset,
                            context.request.payload.first(arguments.size),
                            make_uninterruptible_wait(context.request));
    return reply_with_size(context.request, arguments.size);
  }
  if (handle.has_unreported_write_error.exchange(false))
    return make_error(EIO, "the part after the short count of a write may have been written");
  FileNode& file = *handle.node;
  // A synchronous WRITE holds the inode's lock, so an earlier hole punch or extension has returned.
  if (!has_asynchronous_requests(arguments.flags)) file.set_zeroed_range({}, 0);
  // So does any WRITE that extends the file.
  if (file.copy_size().get_gap_before(arguments.offset + arguments.size) > 0)
    file.confirm_forced_reply();
  TRY(file_cache_.save_retained_stores(file.inode, context.request.prepare_wait));
  const LocalChange change(file, {arguments.offset, arguments.size});
  const bool may_extend = may_have_later_parts(arguments) ||
                          arguments.offset + arguments.size > file.copy_size().get_lower_bound();
  std::optional<UninvalidatedExtension> extension;
  const Result<size_t> size = handle.file_position_check.run_transfer(
      {context.request.header.pid, arguments.flags, arguments.offset, handle.file,
       context.request.prepare_wait},
      [&]() -> Result<size_t> {
        TRY(check_owner_locks(handle, arguments.lock_owner, context.caller));
        return write_in_order(context, handle, arguments, extension);
      });
  record_part_outcome(handle, arguments, size);
  if (!size && has_asynchronous_requests(arguments.flags)) {
    file.may_failed_write_extend = may_extend;
    file.failed_writer_id = context.request.header.pid;
  }
  invalidate_changed_pages(context, file, arguments.offset, size.value_or(0));
  return size.map([&](size_t count) { return reply_with_size(context.request, count); });
}

// The kernel splits a large asynchronous write into parts that arrive in any order. Those of an
// append must commit in the order of their offsets. Sets `extension` if the cached size grows.
Result<size_t> PoolHandler::write_in_order(const RequestContext& context, Handle& handle,
                                           const fuse_write_in& arguments,
                                           std::optional<UninvalidatedExtension>& extension) {
  TRY(mark_writing(handle.writer_mark.get(), context.caller, context.request.prepare_wait));
  FileNode& file = *handle.node;
  const uint64_t offset = arguments.offset;
  const bool has_append_flag = (arguments.flags & O_APPEND) != 0;
  const CachedSize cached_size = file.copy_size();
  // The first part may have been computed from the smallest of the possible sizes.
  const bool may_be_later_part =
      !is_next_part(cached_size, offset) && offset >= cached_size.get_lower_bound() + kMinPartSize;
  if (has_asynchronous_requests(arguments.flags) &&
      (may_be_later_part || (has_append_flag && cached_size.get_gap_before(offset) > 0))) {
    TRY(wait_for_earlier_parts(context, file, arguments));
  }
  std::unique_lock lock(file.append_mutex, std::defer_lock);
  if (has_append_flag || offset >= file.copy_size().get_lower_bound()) {
    // The holder may be waiting for a request of the LoopbackClient, which needs a thread.
    lock = TRY(lock_mutex(file.append_mutex, context.request.prepare_wait));
  }
  bool is_appended = false;
  Result<size_t> size = retry_while_running(context.request.prepare_wait, [&] {
    is_appended = false;
    return write_or_append(context, handle, arguments, lock, is_appended);
  });
  // Such a write may hold no lock of the kernel, so an append can be in progress.
  if (size && !is_appended && has_asynchronous_requests(arguments.flags) &&
      offset + *size <= cached_size.get_lower_bound()) {
    return size;
  }
  if (size && offset + *size > file.copy_size().get_current_lower_bound()) extension.emplace(file);
  if (size && is_appended) {
    file.update_size([&](CachedSize& cached) { cached.continue_append_at(offset + *size); });
  } else if (size || !has_asynchronous_requests(arguments.flags) ||
             (!may_have_later_parts(arguments) && !may_be_later_part)) {
    extend_cached_size(file, offset, size.value_or(0));
  } else if (const auto call_flags = read_call_flags_unlocked(context.request, arguments, lock);
             call_flags && call_flags->is_append.has_value()) {
    extend_cached_size(file, offset, 0);
  } else {
    // The other parts need the old bounds until the call has ended, and with it the inode's lock.
    client_.start_locking_inode(file.node_id);
  }
  return size;
}

// For a write beyond a size that the kernel had. Fails if an earlier part of its append has failed.
Result<void> PoolHandler::wait_for_earlier_parts(const RequestContext& context, FileNode& file,
                                                 const fuse_write_in& arguments) {
  const uint32_t thread_id = context.request.header.pid;
  const bool has_append_flag = (arguments.flags & O_APPEND) != 0;
  const std::stop_token stop_token = context.request.prepare_wait();
  if (is_thread_writing_synchronously(thread_id, arguments.flags, kPartInspectionTimeout))
    return {};
  const Result<WriteCallFlags> inspection =
      read_call_flags(context.request, arguments, kPartInspectionTimeout);
  // Waiting like an append costs only time.
  const WriteCallFlags call_flags = inspection.value_or(WriteCallFlags{.is_append = true});
  // A refresh can come between two parts, so the superseded sizes count too.
  const auto has_only_current_size = [&]() -> Result<bool> {
    const uint64_t size = TRY(file_system_.get_attributes(context.caller, file.inode)).size;
    const CachedSize cached_size = file.copy_size();
    return cached_size.is_exactly(size) && cached_size.get_lower_bound() == size;
  };
  std::chrono::milliseconds timeout = kPartTimeout;
  if (!call_flags.is_append.value_or(has_append_flag && !call_flags.has_no_append_submission)) {
    // It is probably no append. If it is one, its offset is right unless the size is out of date.
    if (call_flags.is_append) return {};
    if (TRY(has_only_current_size())) return {};
    if (!call_flags.has_append_submission) timeout = kUnknownPartTimeout;
  }
  for (DeadlockTimer timer = client_.start_timer(stop_token, timeout);
       !is_next_part(file.copy_size(), arguments.offset);) {
    // An earlier part holds this mutex during its commit, however long that takes. The wait counts
    // as one interval of `timer`.
    TRY(lock_mutex(file.append_mutex, context.request.prepare_wait));
    if (file.failed_writer_id.load() == thread_id) return make_error(EAGAIN);
    if (Result<void> wait = timer.check_expiry(); !wait) {
      if (wait.error().code != ETIMEDOUT) return wait;
      // If the call is unknown, its offset is right for an append only at the current size.
      if (timeout == kUnknownPartTimeout)
        return TRY(has_only_current_size()) ? Result<void>() : make_error(EAGAIN);
      // An append starts only at a size that the kernel had, so this would overtake a part.
      const bool is_later_part = inspection && call_flags.is_append.value_or(false) &&
                                 !file.copy_size().is_possible(arguments.offset);
      if (is_later_part) return make_error(EAGAIN);
      // The parts of one call may overtake each other, but not beside another host's data.
      const auto lock = TRY(lock_mutex(file.append_mutex, context.request.prepare_wait));
      const uint64_t size = TRY(file_system_.get_attributes(context.caller, file.inode)).size;
      if (size == file.copy_size().get_local_size() || TRY(has_only_current_size())) return {};
      return make_error(EAGAIN);
    }
    sleep_unless_stopped(kPartWait, stop_token);
  }
  return {};
}

// The kernel sends an append as a write at its cached size, which other hosts do not update.
// Sets `is_appended` if the data goes to the true end of the file, as a later part then must too.
Result<size_t> PoolHandler::write_or_append(const RequestContext& context, Handle& handle,
                                            const fuse_write_in& arguments,
                                            std::unique_lock<std::timed_mutex>& append_lock,
                                            bool& is_appended) {
  const std::span<const std::byte> data = context.request.payload.first(arguments.size);
  const uint64_t offset = arguments.offset;
  const bool has_append_flag = (arguments.flags & O_APPEND) != 0;
  const CachedSize cached_size = handle.node->copy_size();
  if (!has_append_flag && !cached_size.is_possible(offset)) {
    return handle.file.write(context.caller, offset, data);
  }
  // At the true end of the file, both are the same.
  Result<size_t> size = handle.file.append(context.caller, data, offset);
  is_appended = size && cached_size.is_possible(offset);
  if (size || size.error().code != ECANCELED) return size;

  const WriteCallFlags call_flags =
      TRY(read_call_flags_unlocked(context.request, arguments, append_lock));
  std::optional<bool> is_append = call_flags.is_append;
  if (!is_append && has_append_flag && !call_flags.has_no_append_submission) {
    is_append = cached_size.is_possible(offset);
  } else if (!is_append && !cached_size.may_have_cached(offset) &&
             !call_flags.has_append_submission) {
    is_append = false;
  }
  if (!is_append && !has_append_flag) is_append = call_flags.is_matching_submission_append;
  // Either guess could destroy data. With the current size, a repeated call is unambiguous, but so
  // would be the further parts of this one.
  if (!is_append) {
    if (!may_have_later_parts(arguments))
      TRY(file_cache_.refresh_size(*handle.node, context.request.prepare_wait));
    return make_error(EAGAIN);
  }
  is_appended = *is_append;
  return *is_append ? handle.file.append(context.caller, data)
                    : handle.file.write(context.caller, offset, data);
}

// Every write is saved when it returns, and the kernel has written back the dirty pages. Unlike
// close(), whose result is often ignored for a duplicate, this reports an error only once.
Reply PoolHandler::sync_file(const RequestContext& context) {
  Handle& handle = HandleTable::get_handle(context.request.take_arguments<fuse_fsync_in>().fh);
  if (!handle.node) return 0;
  file_cache_.check_dropped_pages(*handle.node, context.request.prepare_wait);
  // A mapping must not go on showing discarded stores.
  TRY(file_cache_.wait_for_invalidations(*handle.node, context.request.prepare_wait));
  const uint32_t error_count = handle.node->write_back_error_count;
  const Result<void> inode_result = file_cache_.take_lost_store_error(handle.node->inode);
  const Result<void> result = handle.check_write_back();
  handle.synced_error_count = error_count;
  return make_empty_reply(result ? inode_result : result);
}

Reply PoolHandler::allocate_range(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_fallocate_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  TRY(mark_writing(handle.writer_mark.get(), context.caller, context.request.prepare_wait));
  // With FALLOC_FL_KEEP_SIZE, older kernels do not take the inode's lock.
  const bool may_extend = (arguments.mode & FALLOC_FL_KEEP_SIZE) == 0;
  if (may_extend) {
    handle.node->confirm_forced_reply();
    TRY(file_cache_.check_remote_extension(*handle.node, context.request.prepare_wait));
  }
  const uint64_t hole_size = (arguments.mode & FALLOC_FL_PUNCH_HOLE) != 0 ? arguments.length : 0;
  const LocalChange change(*handle.node,
                           {arguments.offset + (may_extend ? arguments.length : 0), hole_size});
  TRY(retry_while_running(context.request.prepare_wait, [&] {
    return handle.file.allocate(context.caller, static_cast<int>(arguments.mode), arguments.offset,
                                arguments.length);
  }));
  const uint32_t thread_id = context.request.header.pid;
  if (hole_size > 0) handle.node->set_zeroed_range({arguments.offset, hole_size}, thread_id);
  if (may_extend) {
    handle.node->set_zeroed_tail(arguments.offset + arguments.length, thread_id);
    extend_cached_size(*handle.node, arguments.offset, arguments.length);
    file_cache_.wait_for_smaller_refresh(*handle.node, arguments.offset + arguments.length,
                                         context.request.prepare_wait);
  }
  invalidate_changed_pages(context, *handle.node, arguments.offset, hole_size);
  return 0;
}

// After this request the kernel discards the target's pages without a write-back, and so the
// concurrent stores to the rest of the first and last page. If there can be any, EOPNOTSUPP makes
// it splice instead, which is slower, and reads the source through the page cache on some kernels.
Reply PoolHandler::copy_range(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_copy_file_range_in>();
  Handle& target = HandleTable::get_handle(arguments.fh_out);
  target.node->confirm_forced_reply();  // This request holds the inode's lock.
  TRY(file_cache_.save_retained_stores(target.node->inode, context.request.prepare_wait));
  TRY(mark_writing(target.writer_mark.get(), context.caller, context.request.prepare_wait));
  const uint64_t total_size = std::min(arguments.len, kMaxCopySize);
  const LocalChange change(*target.node, {arguments.off_out, total_size});
  const auto copy_part = [&](uint64_t offset) -> Result<size_t> {
    const auto buffer =
        context.request.reply_buffer.first(std::min(total_size - offset, kMaxPayloadSize));
    const size_t size = TRY(HandleTable::get_handle(arguments.fh_in)
                                .file.read(context.caller, arguments.off_in + offset, buffer));
    if (size == 0) return 0;
    return target.file.write(context.caller, arguments.off_out + offset, buffer.first(size));
  };
  const bool must_splice = may_share_page_with_store(*target.node, {arguments.off_out, total_size});
  uint64_t copied_size = 0;
  while (copied_size < total_size && !must_splice) {
    Result<size_t> size =
        retry_while_running(context.request.prepare_wait, [&] { return copy_part(copied_size); });
    if (!size && copied_size == 0) return size;
    copied_size += size.value_or(0);
    if (size.value_or(0) < kMaxPayloadSize) break;
  }
  {
    const UninvalidatedExtension extension(*target.node);
    extend_cached_size(*target.node, arguments.off_out, copied_size);
    invalidate_changed_pages(context, *target.node, arguments.off_out, copied_size);
  }
  if (!must_splice && !may_share_page_with_store(*target.node, {arguments.off_out, copied_size})) {
    return reply_with_size(context.request, copied_size);
  }
  if (const auto& source = HandleTable::get_handle(arguments.fh_in).node) {
    const Attributes attributes = TRY(file_system_.get_attributes(context.caller, source->inode));
    // The kernel applies no attributes to the target of an extending copy, so a cycle of copies
    // must omit one refresh. It has limited `len` to the source's cached size, so only a smaller
    // size matters.
    target.node->is_waiting_copy_target = true;
    const bool needs_size =
        !source->is_waiting_copy_target && arguments.off_in + arguments.len > attributes.size;
    const PrepareWait& prepare_wait = context.request.prepare_wait;
    const Result<void> result =
        needs_size ? file_cache_.synchronize_file(*source, attributes, prepare_wait)
                   : file_cache_.synchronize_pages(*source, attributes, prepare_wait);
    target.node->is_waiting_copy_target = false;
    if (!result) return tl::make_unexpected(result.error());
  }
  return make_error(EOPNOTSUPP);
}

// A mapping may have read a page again since the kernel dropped it for this change.
void PoolHandler::invalidate_changed_pages(const RequestContext& context, FileNode& file,
                                           uint64_t offset, uint64_t size) {
  if (size == 0) return;
  file_cache_.wait_for_smaller_refresh(file, offset + size, context.request.prepare_wait);
  // The change has committed, so its reply must say so. A dropped wait leaves the task queued.
  std::ignore = file_cache_.invalidate_pages(file, {offset, size}, context.request.prepare_wait);
}

}  // namespace poolfs::fuse
