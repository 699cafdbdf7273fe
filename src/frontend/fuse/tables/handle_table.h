#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "frontend/fuse/lock/running_programs.h"
#include "frontend/fuse/page_cache/file_node.h"
#include "frontend/fuse/requests/file_position_check.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// An open file description of the kernel.
struct Handle : std::enable_shared_from_this<Handle> {
  explicit Handle(File opened_file) : file(std::move(opened_file)) {}

  // Fails if stores through a mapping may have been lost since the open or the latest fsync().
  Result<void> check_write_back() const {
    if (!node || node->write_back_error_count == synced_error_count) return {};
    node->reported_error_count = node->write_back_error_count.load();
    return make_error(node->write_back_errno, "stores through a mapping may have been lost");
  }

  File file;
  std::shared_ptr<FileNode> node{};  // For a regular file whose content may change.
  bool is_read_write = false;
  std::atomic<uint32_t> synced_error_count = 0;
  std::shared_ptr<File> program_mark{};  // From mark_running().
  std::shared_ptr<WriterMark> writer_mark{};
  FilePositionCheck file_position_check{};
  // The end of the latest WRITE, if it was large enough for a further part to follow.
  std::atomic<uint64_t> next_part_offset = UINT64_MAX;
  std::atomic<bool> has_unreported_write_error = false;
  bool has_directory_lock = false;
  // For a directory: the snapshot that READDIR serves. The kernel serializes those requests.
  std::optional<DirectorySnapshot> snapshot{};
  uint64_t age_in_ticks = 0;  // Only the update thread uses it.

  std::atomic<bool> has_set_lock = false;
  std::atomic<bool> was_released_with_locks = false;
  std::atomic<uint32_t> locked_discard_count =
      0;  // That of `node` at the first lock or latest unlock.
  std::timed_mutex closing_mutex{};
  // Counts down from a FLUSH. If no RELEASE has come at 0, that was not the last close().
  std::atomic<int> closing_tick_count = 0;
};

// Owns the handles, so that those which are open at an unmount are closed. A handle's ID is its
// address, so resolving an ID takes no lock. Thread-safe.
class HandleTable {
 public:
  // For an open file description of the daemon, for which it keeps no state.
  static constexpr uint64_t kNoHandleId = 0;

  uint64_t add_handle(std::shared_ptr<Handle> owner) {
    const auto handle_id = reinterpret_cast<uint64_t>(owner.get());
    Shard& shard = get_shard(handle_id);
    const std::scoped_lock lock(shard.mutex);
    shard.handles.emplace(handle_id, std::move(owner));
    return handle_id;
  }

  static Handle& get_handle(uint64_t handle_id) { return *reinterpret_cast<Handle*>(handle_id); }

  // The caller destroys the handle, which can wait for the network.
  std::shared_ptr<Handle> remove_handle(uint64_t handle_id) {
    Shard& shard = get_shard(handle_id);
    const std::scoped_lock lock(shard.mutex);
    return std::move(shard.handles.extract(handle_id).mapped());
  }

  template <typename Predicate>
  std::vector<std::shared_ptr<Handle>> select_handles(const Predicate& is_selected) {
    std::vector<std::shared_ptr<Handle>> selected;
    for (Shard& shard : shards_) {
      const std::scoped_lock lock(shard.mutex);
      for (const auto& [handle_id, handle] : shard.handles) {
        if (is_selected(*handle)) selected.push_back(handle);
      }
    }
    return selected;
  }

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<uint64_t, std::shared_ptr<Handle>> handles;
  };

  Shard& get_shard(uint64_t handle_id) { return shards_[handle_id % shards_.size()]; }

  std::array<Shard, 31> shards_;  // A prime number, since addresses are aligned.
};

}  // namespace poolfs::fuse
