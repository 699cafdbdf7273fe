// Makes the kernel forget the images that are being removed.
#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/pool_handler.h"

namespace poolfs::fuse {
namespace {

using Clock = ImageHolds::Clock;

constexpr std::chrono::milliseconds kReleaseInterval{250};
constexpr std::chrono::seconds kPollInterval{2};
// The name is restored once no FORGET has arrived for this time.
constexpr std::chrono::seconds kForgetTimeout{1};
constexpr std::chrono::milliseconds kForgetPollInterval{10};

// Returns true once the kernel has forgotten all nodes of the image.
bool wait_for_forget(ImageHolds& holds, uint32_t image_index, const std::stop_token& stop_token) {
  uint64_t lowest_count = UINT64_MAX;
  for (Clock::time_point deadline = Clock::time_point::max(); Clock::now() < deadline;) {
    const uint64_t count = holds.copy_uses()[image_index].lookup_count;
    if (count == 0) return true;
    if (count < lowest_count) deadline = Clock::now() + kForgetTimeout;
    lowest_count = std::min(lowest_count, count);
    if (!sleep_unless_stopped(kForgetPollInterval, stop_token)) break;
  }
  return false;
}

}  // namespace

void PoolHandler::run_image_updates(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-images");
  Clock::time_point poll_time;
  bool has_failed = false;
  while (sleep_unless_stopped(kReleaseInterval, stop_token)) {
    Result<void> result;
    if (Clock::now() >= poll_time) {
      result = drop_retiring_images(stop_token);
      poll_time = Clock::now() + kPollInterval;
      has_failed &= !result;
    }
    const Result<void> release_result = image_holds_->release_forgotten_images(stop_token);
    if (result) result = release_result;
    if (result || result.error().is_outage || result.error().code == EINTR) continue;
    if (!std::exchange(has_failed, true))
      spdlog::warn("cannot release an image: {}", describe_error(result.error()));
  }
}

Result<void> PoolHandler::drop_retiring_images(const std::stop_token& stop_token) {
  if (image_holds_->copy_uses().empty()) return {};
  for (const ImageRecord& image : TRY(list_images(file_system_, {.stop_token = stop_token}))) {
    if (image.state != ImageState::kAttached) TRY(drop_idle_image(image, stop_token));
  }
  return {};
}

Result<void> PoolHandler::drop_idle_image(const ImageRecord& image,
                                          const std::stop_token& stop_token) {
  const auto index = static_cast<uint32_t>(image.index);
  const InodeNumber root = image.get_inode_number(kRootInode);
  image_holds_->record_retirement(root);
  const ImageHolds::Use use = image_holds_->copy_uses()[index];
  const std::chrono::seconds idle_time(image.is_revoked() ? 0 : image.idle_seconds);
  if (use.lookup_count == 0 || Clock::now() - use.last_time < idle_time) return {};
  const auto is_in_image = [&](InodeNumber inode) { return get_image_index(inode) == index; };
  bool is_in_use = !handles_
                        .select_handles([&](const Handle& handle) {
                          return is_in_image(handle.file.get_initial_attributes().inode);
                        })
                        .empty();
  for (const ImageHolds::Name& name : use.names) {
    // The invalidation would detach such a mount.
    is_in_use = is_in_use || TRY(submount_monitor_.has_mount_in_sealed_tree(
                                 {name.parent_id, name.name}, [&](uint64_t node_id) {
                                   return is_in_image(nodes_.get_info(node_id).inode);
                                 }));
  }
  image_holds_->record_use(root);  // The next attempt follows another idle period.
  if (is_in_use) return {};
  for (const ImageHolds::Name& name : use.names)
    TRY(file_cache_.get_invalidator().invalidate_name(name.parent_id, name.name, stop_token));
  if (wait_for_forget(*image_holds_, index, stop_token)) return {};
  // A working directory or a bind mount keeps the dropped entry. Until a LOOKUP has restored it,
  // getcwd() fails there, and a later invalidation would not find it.
  for (const ImageHolds::Name& name : use.names)
    look_up_dropped_name(name.parent_id, name.name, stop_token);
  return {};
}

}  // namespace poolfs::fuse
