// Saving the stores through writable mappings.
#include "fuse/file_cache.h"

namespace poolfs::fuse {

Result<void> FileCache::write_pages(FileNode& file, uint64_t offset,
                                    std::span<const std::byte> data,
                                    const PrepareWait& prepare_wait) {
  const Caller caller{.stop_token = prepare_wait()};
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (!file.mapping) return make_error(EIO, "the kernel wrote back a page that it never read");
  return file.mapping->write_pages(caller, offset, data);
}

// A store waits for the write-back of its page (fuse_page_mkwrite). So a WRITE that arrives later
// never has older content than a snapshot, and one that arrives during this call has every store
// that preceded the call.
Result<void> FileCache::save_stores(FileNode& file, const PrepareWait& prepare_wait) {
  if (!file.has_mapping) return {};
  const Caller caller{.stop_token = prepare_wait()};
  auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (!file.mapping) return {};
  const uint64_t update_count = file.mapping->get_update_count();
  const std::vector<ByteRange> ranges = file.mapping->find_ranges(update_count);
  // `update_count` is valid only for this mapping, so it must not end.
  add_handle(file, true);
  lock.unlock();
  Result<void> result = save_ranges(file, ranges, update_count, caller);
  remove_handle(file, true);
  TRY(result);
  return wait_for_invalidations(file, prepare_wait);
}

Result<void> FileCache::save_ranges(FileNode& file, const std::vector<ByteRange>& ranges,
                                    uint64_t update_count, const Caller& caller) {
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.get_end();) {
      const Result<std::vector<std::byte>> snapshot = client_.read_cached_pages(
          file.node_id, offset, range.get_end() - offset, caller.stop_token);
      if (!snapshot && snapshot.error().code == EINTR) return make_error(EINTR);
      const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
      if (!snapshot) {
        // A notification works even if the mount point no longer leads to the mount.
        start_invalidation(file, kWholeFile);
        return {};
      }
      TRY(file.mapping->write_snapshot(caller, offset, *snapshot, update_count));
      offset = file.mapping->find_next_page(offset + std::max<uint64_t>(snapshot->size(), 1));
    }
  }
  return {};
}

// The kernel sends the READ of a page only after the page's write-back has ended.
Result<size_t> FileCache::refuse_own_read(FileNode& file, ByteRange range,
                                          const PrepareWait& prepare_wait) {
  prepare_wait();
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (file.mapping) file.mapping->forget_pages(range);
  return make_error(ENODATA);
}

Result<void> FileCache::write_back_stores(FileNode& file, const PrepareWait& prepare_wait,
                                          std::optional<std::chrono::milliseconds> timeout) {
  if (!file.has_mapping) return {};
  Result<void> result = client_.write_back_file(file.node_id, prepare_wait(), timeout);
  // The mapping may have ended before the descriptor was opened.
  if (!file.has_mapping) client_.close_file(file.node_id);
  return result;
}

Result<void> FileCache::save_all_stores(const PrepareWait& prepare_wait) {
  if (!has_mappings()) return {};
  for (const auto& file : copy_paged_files()) {
    if (!write_back_stores(*file, prepare_wait, std::nullopt))
      TRY(save_stores(*file, prepare_wait));
  }
  return {};
}

}  // namespace poolfs::fuse
