// Makes the kernel forget the images that are being removed.
#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"

namespace poolfs::fuse {
namespace {

using Clock = ImageHolds::Clock;

constexpr std::chrono::milliseconds kReleaseInterval{250};
constexpr std::chrono::seconds kPollInterval{2};
// An attempt has failed once no FORGET has arrived for this time.
constexpr std::chrono::seconds kForgetTimeout{1};
constexpr std::chrono::milliseconds kForgetPollInterval{10};
// Limits the daemon's memory, since the kernel does not report that it has dropped such a name.
constexpr size_t kMaxAbsentNameCount = size_t{1} << 20;
constexpr size_t kNodesPerNotification = 4096;

Result<void> invalidate_names(PageInvalidator& invalidator, const std::set<ImageHolds::Name>& names,
                              const std::stop_token& stop_token) {
  for (const ImageHolds::Name& name : names)
    TRY(invalidator.invalidate_name(name.parent_id, name.name, stop_token));
  return {};
}

// The kernel keeps each entry that is in use, and its ancestors. It drops the parent of a pruned
// entry too, if that becomes unused.
Result<void> prune_image_nodes(int device, const ImageRecord& image) {
  std::vector<uint64_t> node_ids;
  for (uint64_t number = image.inode_count; number >= to_integer(kRootInode); --number) {
    const uint64_t node_id = to_integer(image.get_inode_number(InodeNumber{number})) | kSealedBit;
    node_ids.insert(node_ids.end(), {node_id, node_id | kWorldSearchableBit});
    if (node_ids.size() >= kNodesPerNotification)
      TRY(prune_nodes(device, std::exchange(node_ids, {})));
  }
  return prune_nodes(device, node_ids);
}

// True if the kernel has looked up a retiring image again, and nothing there has been opened.
bool has_unused_retiring_image(ImageHolds& holds) {
  return std::ranges::any_of(holds.copy_uses(), [](const auto& item) {
    return item.second.is_retiring && !item.second.last_time;
  });
}

// Returns once the kernel has forgotten all nodes of the image, or the attempt has failed.
void wait_for_forget(ImageHolds& holds, uint32_t image_index, const std::stop_token& stop_token) {
  uint64_t lowest_count = UINT64_MAX;
  for (Clock::time_point deadline = Clock::time_point::max(); Clock::now() < deadline;) {
    const uint64_t count = holds.copy_uses()[image_index].lookup_count;
    if (count == 0) return;
    if (count < lowest_count) deadline = Clock::now() + kForgetTimeout;
    lowest_count = std::min(lowest_count, count);
    if (!sleep_unless_stopped(kForgetPollInterval, stop_token)) return;
  }
}

}  // namespace

void PoolHandler::run_image_updates(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-images");
  Clock::time_point poll_time;
  bool has_failed = false;
  while (sleep_unless_stopped(kReleaseInterval, stop_token)) {
    Result<void> result;
    if (Clock::now() >= poll_time || has_unused_retiring_image(*image_holds_)) {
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
  const std::map<uint32_t, ImageHolds::Use> uses = image_holds_->copy_uses();
  if (uses.empty()) return {};
  for (const auto& [index, use] : uses) {
    TRY(invalidate_names(file_cache_.get_invalidator(),
                         image_holds_->take_absent_names(index, kMaxAbsentNameCount), stop_token));
  }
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
  if (use.lookup_count == 0 || (use.last_time && Clock::now() - *use.last_time < idle_time))
    return {};
  image_holds_->record_idle_image(root);
  const auto is_in_image = [&](InodeNumber inode) { return get_image_index(inode) == index; };
  const auto is_handle_in_image = [&](const Handle& handle) {
    return is_in_image(handle.file.get_initial_attributes().inode);
  };
  if (!handles_.select_handles(is_handle_in_image).empty()) return {};
  if (mount_.get_minor_version() >= kFirstPruneMinorVersion) {
    TRY(invalidate_names(file_cache_.get_invalidator(), image_holds_->take_absent_names(index, 0),
                         stop_token));
    TRY(prune_image_nodes(device_, image));
    wait_for_forget(*image_holds_, index, stop_token);
    return {};
  }
  for (const ImageHolds::Name& name : use.names) {
    const auto is_node_in_image = [&](uint64_t node_id) {
      return is_in_image(nodes_.get_info(node_id).inode);
    };
    if (TRY(submount_monitor_.has_mount_in_sealed_tree({name.parent_id, name.name},
                                                       is_node_in_image)))
      return {};
  }
  // An older kernel can only drop the unused entries of the whole mount, and only for root. An
  // invalidation of the image's name would detach each mount that was made since the scan.
  if (const Result<void> result = client_.drop_unused_entries_and_wait(stop_token); !result) {
    return add_error_context("the kernel caches it until an unmount or `sysctl vm.drop_caches=2`",
                             result.error());
  }
  wait_for_forget(*image_holds_, index, stop_token);
  return {};
}

}  // namespace poolfs::fuse
