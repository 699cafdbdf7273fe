#include "tools/prune/eviction.h"

#include <thread>

#include "common/bits.h"
#include "tools/prune/directory_cursor.h"

namespace poolfs::prune {
namespace {

constexpr size_t kVictimsPerTask = 256;
// The kernel reports the last close of a file to its daemon after close(2) has returned, and a
// remote host publishes it with its next heartbeat. The delay doubles with each retry.
constexpr std::chrono::milliseconds kCloseDelay{100};

class NameRemover {
 public:
  explicit NameRemover(DirectoryCursor& cursor) : cursor_(cursor) {}

  Result<void> remove_name(const CacheFile& file) {
    DirectoryHandle& directory = *TRY(cursor_.open_directory(*file.directory));
    UnlinkCondition condition = file.state;
    const auto unlink_entry = [&] {
      return directory.unlink_cache_entry(file.name, condition, file.directory->scope,
                                          file.ignores_use);
    };
    if (file.link_count == 1 || file.ignores_use) return unlink_entry();
    // Removing one hard link sets the change time of the others, and another pruner may do that at
    // any time. A use still shows in the other times.
    Result<void> result = make_error(ECANCELED);
    for (uint32_t count = 0; count < file.link_count && !result && result.error().code == ECANCELED;
         ++count) {
      const Timestamp change_time = TRY(read_entry_state(directory, file.name)).change_time;
      if (std::exchange(condition.change_time, change_time) == change_time && count > 0) break;
      result = unlink_entry();
    }
    return result;
  }

  bool is_unused(const CacheFile& file) {
    const auto state =
        cursor_.open_directory(*file.directory).and_then([&](const DirectoryHandle* directory) {
          return read_entry_state(*directory, file.name);
        });
    return state && state->inode == file.state.inode &&
           state->access_time == file.state.access_time &&
           state->last_use_time == file.state.max_last_use_time;
  }

 private:
  DirectoryCursor& cursor_;
};

Result<EvictionOutcome> evict_inode(NameRemover& remover, std::span<const CacheFile> names) {
  EvictionOutcome outcome = EvictionOutcome::kAlreadyGone;
  for (const CacheFile& name : names) {
    const Result<void> result = remover.remove_name(name);
    if (result) {
      outcome = EvictionOutcome::kRemoved;
      continue;
    }
    const int code = result.error().code;
    if (code == ECANCELED || code == EISDIR) {
      return remover.is_unused(name) ? EvictionOutcome::kChanged : EvictionOutcome::kUsed;
    }
    if (code == EBUSY) return EvictionOutcome::kOpen;
    if (code != ENOENT && code != ESTALE) return tl::make_unexpected(result.error());
  }
  return outcome;
}

Result<void> try_victims(const DirectoryHandle& root, std::span<Victim> victims,
                         size_t thread_count,
                         const std::function<void(const Victim&)>& report_victim) {
  const size_t task_count = divide_up(victims.size(), kVictimsPerTask);
  const auto run_task = [&](size_t task_index, DirectoryCursor& cursor) -> Result<void> {
    NameRemover remover(cursor);
    const size_t end = std::min(victims.size(), (task_index + 1) * kVictimsPerTask);
    for (size_t index = task_index * kVictimsPerTask; index < end; ++index) {
      Victim& victim = victims[index];
      Result<EvictionOutcome> outcome = evict_inode(remover, victim.names);
      // Unlike damage, an outage fails the root too, or has ended.
      if (!outcome && outcome.error().code == EIO) {
        TRY(root.get_entry_state("."));
        outcome = evict_inode(remover, victim.names);
      }
      if (!outcome && !is_local_error(outcome.error())) return tl::make_unexpected(outcome.error());
      victim.outcome = outcome.value_or(EvictionOutcome::kFailed);
      if (!outcome) victim.error = outcome.error();
      report_victim(victim);
    }
    return {};
  };
  return run_tasks_with_cursors(root, task_count, thread_count, run_task);
}

}  // namespace

Result<void> evict_victims(const DirectoryHandle& root, std::vector<Victim> victims,
                           size_t thread_count, int retry_count,
                           const std::function<void(const Victim&)>& report_victim) {
  // Opening a directory costs more requests than a removal.
  std::ranges::stable_sort(
      victims, {}, [](const Victim& victim) { return victim.names[0].directory->preorder_index; });
  const auto is_finished = [](const Victim& victim) {
    return victim.outcome != EvictionOutcome::kOpen;
  };
  for (auto delay = kCloseDelay; retry_count > 0; --retry_count, delay *= 2) {
    TRY(try_victims(root, victims, thread_count, [&](const Victim& victim) {
      if (is_finished(victim)) report_victim(victim);
    }));
    std::erase_if(victims, is_finished);
    if (!victims.empty()) std::this_thread::sleep_for(delay);
  }
  return try_victims(root, victims, thread_count, report_victim);
}

}  // namespace poolfs::prune
