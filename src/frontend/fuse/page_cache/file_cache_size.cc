// The size that the kernel caches. With FUSE_EXPLICIT_INVAL_DATA, a new size drops only the pages
// beyond it. The page at the old or new end of the file then has zeros in place of data, so while
// an open file has pages, only refresh_size() changes its size.
#include "common/bits.h"
#include "frontend/fuse/page_cache/file_cache.h"
#include "frontend/fuse/protocol/notification.h"

namespace poolfs::fuse {

void FileCache::report_attributes(FileNode& file, const Attributes& attributes, uint32_t thread_id,
                                  TimePoint start_time) {
  // This makes the kernel pass the reply to the caller without caching it.
  const auto discard_reply = [&] {
    return invalidate_attributes(device_, file.node_id).has_value();
  };
  if (file.handle_count > 0 && file.has_pages() && !client_.is_refresh_thread(thread_id) &&
      !file.copy_size().is_exactly(attributes.size) && discard_reply()) {
    return;
  }
  // A reply that shrinks the file makes its receiver drop pages, possibly after the program that
  // opened with O_TRUNC has stored into new ones. So the kernel must learn that size from the OPEN.
  if (attributes.size == 0 && file.may_have_truncating_open() &&
      file.has_permissions_of(attributes)) {
    discard_reply();
  }
  file.set_attributes(attributes);
  file.update_size([&](CachedSize& size) { size.add_report(attributes.size, start_time); });
}

Result<void> FileCache::refresh_size(FileNode& file, const PrepareWait& prepare_wait) {
  const CachedSize old_size = file.copy_size();
  // A store beyond the kernel's size has no effect, so another host's append conflicts with none.
  const uint64_t old_end = old_size.get_current_lower_bound();
  const LocalChange change(file, {old_end, round_up(old_end, kBlockSize) - old_end});
  const bool may_be_truncated = file.may_have_truncating_open();
  const Result<uint64_t> kernel_size = client_.refresh_size(file.node_id, prepare_wait());
  if (!kernel_size) {
    return make_error(ESTALE, "cannot give the kernel a file's new size: {}",
                      describe_error(kernel_size.error()));
  }
  // This precedes supersede(), after which other requests take the size for current.
  if (file.has_pages() && !old_size.is_exactly(*kernel_size)) {
    const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
    if (file.mapping) file.mapping->mark_local_changes();
    const uint64_t start = std::min(old_end, *kernel_size);
    const uint64_t page_start = start - start % kBlockSize;
    const uint64_t end = std::min(old_size.get_upper_bound(), *kernel_size);
    if (page_start < end) start_invalidation(file, {page_start, end - page_start});
  }
  file.update_size([&](CachedSize& size) {
    // The kernel has discarded the size 0, and takes it from the reply to the OPEN.
    if (may_be_truncated && size.is_exactly(0)) return;
    // The lookup of the refresh is one change.
    if (size.get_change_count() == old_size.get_change_count() + 1) size.supersede(*kernel_size);
  });
  return {};
}

// An exact size lets refresh_size() invalidate a single page.
void FileCache::prepare_client(FileNode& file, const std::stop_token& stop_token) {
  const uint64_t change_count = file.copy_size().get_change_count();
  const Result<uint64_t> kernel_size = client_.cache_node_name(file.node_id, stop_token);
  file.update_size([&](CachedSize& size) {
    if (size.get_change_count() == change_count && kernel_size == size.get_upper_bound()) {
      size.supersede(size.get_upper_bound());
    }
  });
}

}  // namespace poolfs::fuse
