#include "fs/cache_store/upload.h"

#include <spdlog/spdlog.h>

#include "fs/mount_support.h"
#include "fs/runtime/membership.h"

namespace poolfs {
namespace {

Result<uint64_t> load_free_size(const ObjectAccess& access) {
  const Usage blocks = TRY(access.file_system.get_space_usage(access.caller)).data_blocks;
  return (blocks.capacity - blocks.used) * kBlockSize;
}

Result<uint16_t> load_cache_tree(const ObjectAccess& access) {
  return TRY(access.find_location(access.path.get_parent_depth())).directory.cache_tree;
}

// No transaction of the tree fails for a refused upload, so `poolfs top` would not name the tree.
void record_refusal(const ObjectAccess& access, const Error& error) {
  if (error.code != ENOSPC && error.code != EFBIG) return;
  MountSupport::record_tree_error(access.file_system, load_cache_tree(access).value_or(0));
}

}  // namespace

Result<void> Upload::check_condition() const {
  if (condition_.allows_existing && condition_.allows_missing) return {};
  const bool exists = TRY(file_.get_access().find_object()).has_value();
  if (exists ? condition_.allows_existing : condition_.allows_missing) return {};
  return make_error(ErrorKind::kPreconditionFailed);
}

Result<uint64_t> Upload::load_max_size(uint64_t size) {
  const ObjectAccess& access = file_.get_access();
  const uint16_t tree = TRY(load_cache_tree(access));
  if (TRY(access.file_system.can_evict_for_file(access.caller, tree, size))) return kMaxFileSize;
  const uint64_t max_size = file_.get_size() + TRY(load_free_size(access));
  if (size <= max_size) return max_size;
  TRY(access.file_system.reclaim_space(ReclaimScope::kOrphans));
  // In this order, a part that a racing upload stores meanwhile is not missed.
  const uint64_t free_size = TRY(load_free_size(access));
  return free_size + TRY(file_.load_stored_size());
}

Result<void> Upload::check_space(uint64_t size) {
  if (!needs_space_check(size)) return {};
  auto result = [&]() -> Result<void> {
    if (!std::exchange(has_loaded_max_size_, true)) max_size_ = TRY(load_max_size(size));
    if (size <= max_size_) return {};
    return make_error(ENOSPC, "the object has at least {} bytes, and the pool has {} free", size,
                      max_size_);
  }();
  if (!result) record_refusal(file_.get_access(), result.error());
  return result;
}

Result<void> Upload::check_tree_limit(uint64_t size) {
  const ObjectAccess& access = file_.get_access();
  TRY(access.file_system.can_evict_for_file(access.caller, TRY(load_cache_tree(access)), size));
  return {};
}

Result<void> Upload::move_to_spool() {
  auto spool = std::make_unique<UploadSpool>();
  TRY(file_.visit_parts(std::bind_front(&UploadSpool::append_data, spool.get())));
  file_.discard_content();
  spool_ = std::move(spool);
  return {};
}

Result<void> Upload::store_spooled_parts() {
  return spool_->visit_parts([&](std::span<const std::byte> part) {
    return file_.append_data(part, /*is_last=*/false, /*may_evict=*/true);
  });
}

Result<void> Upload::write_part(std::span<const std::byte> data) {
  const uint64_t size = get_size() + data.size();
  TRY(check_space(size));
  if (!spool_) {
    Result<void> result = file_.append_data(data, /*is_last=*/false, has_spool_failed_);
    if (result || result.error().code != ENOSPC || has_spool_failed_) return result;
  }
  TRY(check_tree_limit(size));
  Result<void> result = spool_ ? Result<void>() : move_to_spool();
  if (result) result = spool_->append_data(data);
  if (result || is_temporary(result.error())) return result;
  spdlog::warn("the upload of {:?} evicts before it is complete: {}",
               file_.get_access().path.format_text(), describe_error(result.error()));
  has_spool_failed_ = true;
  if (spool_) TRY(store_spooled_parts());
  spool_.reset();
  return file_.append_data(data, /*is_last=*/false, /*may_evict=*/true);
}

Result<void> Upload::commit_object(std::span<const std::byte> last_data) {
  const ObjectAccess& access = file_.get_access();
  if (!spool_ && !file_.is_open() && !file_.has_signature() &&
      last_data.size() <= kMaxWholeFileSize) {
    const auto result = access.file_system.publish_entry(
        access.caller, kRootInode, access.path.format_text(), last_data, condition_);
    if (result || !is_missing_object(result.error())) return result.map([](InodeNumber) {});
  }
  // The content takes its space before any directory is created, so a refusal leaves none.
  const uint64_t size = get_size() + last_data.size();
  TRY(check_space(size));
  auto result = [&]() -> Result<void> {
    if (spool_) {
      TRY(check_tree_limit(size));
      TRY(store_spooled_parts());
    }
    TRY(file_.append_data(last_data, /*is_last=*/true, /*may_evict=*/true));
    return file_.publish_file(condition_);
  }();
  if (!result && spool_) file_.discard_content();
  return result;
}

}  // namespace poolfs
