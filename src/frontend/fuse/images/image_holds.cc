#include "frontend/fuse/images/image_holds.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/thread/interruptible_sleep.h"
#include "fs/images/holder_identity.h"

namespace poolfs::fuse {
namespace {

// The kernel ends the connection shortly before it destroys the superblock.
constexpr std::chrono::seconds kUnmountTimeout{2};
constexpr std::chrono::milliseconds kUnmountPollInterval{5};
constexpr std::chrono::seconds kReleaseTimeout{10};

Result<void> remove_holders_of_earlier_mounts(FileSystem& file_system) {
  for (const ImageRecord& image : TRY(list_images(file_system, {})))
    TRY(remove_gone_holders(file_system, {}, image.index));
  return {};
}

}  // namespace

ImageHolds::ImageHolds(FileSystem& file_system, dev_t device)
    : file_system_(file_system), holder_(identify_superblock(device)) {
  if (const Result<void> result = remove_holders_of_earlier_mounts(file_system); !result)
    spdlog::warn("cannot release the images of earlier mounts: {}", describe_error(result.error()));
}

ImageHolds::~ImageHolds() {
  if (holds_.empty() || !holder_) return;
  const Clock::time_point deadline = Clock::now() + kUnmountTimeout;
  // Without sysfs, this orderly exit is the only evidence.
  while (holder_->superblock_id != 0 && !is_holder_gone(*holder_, *holder_)) {
    if (Clock::now() > deadline) {
      spdlog::warn("the kernel may still use the mount, so the names of its images stay reserved");
      return;
    }
    std::this_thread::sleep_for(kUnmountPollInterval);
  }
  for (auto& [index, hold] : holds_) hold.use = {.was_forgotten_early = is_replaced_};
  // An unreachable server must not delay the exit for its whole reconnect timeout.
  std::stop_source timeout;
  const std::jthread timer([&](const std::stop_token& stop_token) {
    if (sleep_unless_stopped(kReleaseTimeout, stop_token)) timeout.request_stop();
  });
  if (const Result<void> result = release_forgotten_images(timeout.get_token()); !result)
    spdlog::warn("cannot release the images of the mount: {}", describe_error(result.error()));
}

Result<void> ImageHolds::change_hold(std::unique_lock<std::mutex>& lock, Hold& hold,
                                     State new_state, const std::function<Result<void>()>& change) {
  hold.state = State::kChanging;
  lock.unlock();
  Result<void> result = change();
  lock.lock();
  hold.state = result ? new_state : State::kReleased;
  state_change_.notify_all();
  return result;
}

Result<ImageHolds::Reference> ImageHolds::acquire_reference(InodeNumber inode,
                                                            const std::stop_token& stop_token) {
  const uint32_t index = get_image_index(inode);
  if (index == 0) return nullptr;
  const ImageHolder holder = TRY(holder_);
  Reference reference(nullptr, [this, inode](void*) { forget_lookups(inode, 1); });
  std::unique_lock lock(mutex_);
  Hold& hold = holds_[index];
  ++hold.use.lookup_count;
  hold.use.is_retiring |= retired_indices_.contains(index);
  if (!state_change_.wait(lock, stop_token, [&] { return hold.state != State::kChanging; }))
    return make_error(EINTR);
  if (hold.state == State::kHeld) return reference;
  TRY(change_hold(lock, hold, State::kHeld, [&]() -> Result<void> {
    const Caller root{.stop_token = stop_token};
    hold.file = TRY(hold_image(file_system_, root, inode));
    return add_image_holder(file_system_, root, index, holder);
  }));
  return reference;
}

void ImageHolds::update_use(InodeNumber inode, const auto& update) {
  if (get_image_index(inode) == 0) return;
  const std::scoped_lock lock(mutex_);
  if (const auto position = holds_.find(get_image_index(inode)); position != holds_.end())
    update(position->second.use);
}

void ImageHolds::add_lookup(InodeNumber inode) {
  update_use(inode, [](Use& use) { ++use.lookup_count; });
}

void ImageHolds::forget_lookups(InodeNumber inode, uint64_t lookup_count) {
  update_use(inode, [&](Use& use) {
    use.lookup_count -= lookup_count;
    if (use.lookup_count != 0) return;
    use.was_forgotten_early =
        !use.is_idle && (use.was_forgotten_early || use.last_time || !use.is_retiring);
    use.last_time.reset();
  });
}

void ImageHolds::record_name(InodeNumber inode, const BindingKey& key) {
  if (get_number_in_image(inode) != kRootInode) return;
  update_use(inode, [&](Use& use) { use.names.insert({key.parent_id, std::string(key.name)}); });
}

void ImageHolds::record_absent_name(InodeNumber directory, const BindingKey& key) {
  if (get_image_index(directory) == 0) return;
  const std::scoped_lock lock(mutex_);
  if (const auto position = holds_.find(get_image_index(directory)); position != holds_.end())
    position->second.absent_names.insert({key.parent_id, std::string(key.name)});
}

std::set<ImageHolds::Name> ImageHolds::take_absent_names(uint32_t image_index, size_t min_count) {
  const std::scoped_lock lock(mutex_);
  const auto position = holds_.find(image_index);
  if (position == holds_.end() || position->second.absent_names.size() < min_count) return {};
  return std::exchange(position->second.absent_names, {});
}

void ImageHolds::record_use(InodeNumber inode) {
  update_use(inode, [](Use& use) {
    use.last_time = Clock::now();
    use.is_idle = false;
  });
}

void ImageHolds::record_idle_image(InodeNumber inode) {
  update_use(inode, [](Use& use) {
    use.last_time = Clock::now();  // The next attempt follows another idle period.
    use.is_idle = true;
  });
}

void ImageHolds::record_retirement(InodeNumber inode) {
  update_use(inode, [](Use& use) {
    if (!std::exchange(use.is_retiring, true)) use.last_time = Clock::now();
  });
}

std::map<uint32_t, ImageHolds::Use> ImageHolds::copy_uses() {
  const std::scoped_lock lock(mutex_);
  std::map<uint32_t, Use> uses;
  for (const auto& [index, hold] : holds_) {
    if (hold.use.lookup_count > 0) uses[index] = hold.use;
  }
  return uses;
}

Result<void> ImageHolds::release_forgotten_images(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  for (auto position = holds_.begin(); position != holds_.end();) {
    Hold& hold = position->second;
    hold.use.is_idle = false;
    if (hold.use.lookup_count == 0) {
      const bool stores_use = hold.use.was_forgotten_early;
      if (hold.use.is_retiring) retired_indices_.insert(position->first);
      TRY(change_hold(lock, hold, State::kReleased, [&]() -> Result<void> {
        if (stores_use)
          TRY(store_image_use(file_system_, {.stop_token = stop_token}, position->first));
        TRY(release_image_holder(file_system_, {.stop_token = stop_token}, position->first,
                                 TRY(holder_)));
        hold.file.reset();
        return {};
      }));
    }
    // A lookup may have begun to wait meanwhile.
    position = hold.use.lookup_count == 0 ? holds_.erase(position) : std::next(position);
  }
  return {};
}

}  // namespace poolfs::fuse
