#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "frontend/mount_api/node_id.h"
#include "fs/images/image_holders.h"

namespace poolfs::fuse {

// Invariant: the mount holds an image while the kernel has any node of it, or is about to get one.
// A cached child, a working directory, an open file and a bind mount all delay a FORGET.
// Thread-safe.
class ImageHolds {
 public:
  using Clock = std::chrono::steady_clock;
  struct Name {
    uint64_t parent_id = 0;
    std::string name;

    auto operator<=>(const Name&) const = default;
  };
  struct Use {
    uint64_t lookup_count = 0;  // Of all its nodes, including the replies that are being prepared.
    // Absent if the image has had no use since the kernel last forgot it.
    std::optional<Clock::time_point> last_time{};
    bool is_retiring = false;
    // The kernel has forgotten the image within its idle time, as under memory pressure.
    bool was_forgotten_early = false;
    bool is_idle = false;    // This daemon is making the kernel forget it.
    std::set<Name> names{};  // Under which the kernel may have the root.
  };
  // Counts as one lookup.
  using Reference = std::shared_ptr<void>;

  // Removes the holders that earlier mounts of this machine have left.
  ImageHolds(FileSystem& file_system, dev_t device);
  ImageHolds(const ImageHolds&) = delete;
  ImageHolds& operator=(const ImageHolds&) = delete;
  // Releases the images if the kernel has destroyed the superblock. Otherwise their holder is lost.
  ~ImageHolds();

  // These do nothing unless `inode` belongs to an image.
  // Must precede add_lookup(), unless the request's own node is in the same image.
  Result<Reference> acquire_reference(InodeNumber inode, const std::stop_token& stop_token);
  void add_lookup(InodeNumber inode);
  void forget_lookups(InodeNumber inode, uint64_t lookup_count);
  void record_name(InodeNumber inode, const BindingKey& key);
  // A negative directory entry keeps its parent in the kernel, and has no node that could be
  // pruned.
  void record_absent_name(InodeNumber directory, const BindingKey& key);
  void record_use(InodeNumber inode);
  // The idle time has passed. That holds until the next use or release_forgotten_images().
  void record_idle_image(InodeNumber inode);
  // The jobs of this mount continue on another, so its end does not make their images idle.
  void record_replacement() { is_replaced_ = true; }
  // The first call counts as a use: a job may have just resolved the name from the kernel's cache.
  void record_retirement(InodeNumber inode);

  // Returns and clears the absent names of an image, if there are at least `min_count`.
  std::set<Name> take_absent_names(uint32_t image_index, size_t min_count);
  // Returns the images that have lookups, by index.
  std::map<uint32_t, Use> copy_uses();
  // Releases the others. One thread calls this.
  Result<void> release_forgotten_images(const std::stop_token& stop_token);

 private:
  enum class State { kReleased, kChanging, kHeld };
  struct Hold {
    Use use;
    std::set<Name> absent_names{};
    // With kReleased, a call that has failed may have left the holder in the pool.
    State state = State::kReleased;
    std::optional<File> file{};  // Only the thread that has set kChanging uses it.
  };

  void update_use(InodeNumber inode, const auto& update);
  // Runs `change` without `lock`. Only then does the state become `new_state`.
  Result<void> change_hold(std::unique_lock<std::mutex>& lock, Hold& hold, State new_state,
                           const std::function<Result<void>()>& change);

  FileSystem& file_system_;
  const Result<ImageHolder> holder_;
  std::atomic<bool> is_replaced_ = false;
  std::mutex mutex_;
  std::condition_variable_any state_change_;
  std::map<uint32_t, Hold> holds_;
  // The images that were released during their retirement. A lookup of such an image starts no idle
  // period, or else hosts that list its parent in turns would never all have released it.
  std::set<uint32_t> retired_indices_;
};

}  // namespace poolfs::fuse
