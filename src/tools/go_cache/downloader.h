// Go asks for most entries one after the other, so this class prefetches them. For one action in
// 16, the command that stored it also stores a successor list: the actions that it used next. A
// wrong or missing list costs only time (journal/cache/go-cache.md).
#pragma once

#include <functional>
#include <map>

#include "tools/go_cache/remote_store.h"

namespace poolfs::go_cache {

// Thread-safe.
class Downloader {
 public:
  using TaskPoster = std::function<void(std::function<void()>)>;

  // `post_task` runs a task in the background.
  Downloader(RemoteStore& remote_store, TaskPoster post_task)
      : remote_store_(remote_store), post_task_(std::move(post_task)) {}

  // Sends at most one request for each action.
  std::optional<Entry> download_entry(const Digest& action_id);
  void prefetch_successors(const Digest& action_id);
  void cancel_prefetches() { is_cancelled_ = true; }

  // Is called for each get and put, in their order.
  void record_use(const Digest& action_id);
  // download_entry() then returns `entry`, whatever other commands do.
  void record_put(const Digest& action_id, const Entry& entry);
  void upload_successor_lists();

 private:
  struct Action {
    std::once_flag download_flag;
    std::optional<Entry> entry;  // Set under `download_flag`.
    std::atomic<bool> is_requested = false;
    std::atomic<bool> are_successors_requested = false;
    bool is_used = false;  // These two require `mutex_`.
    std::optional<Entry> stored_entry;
  };

  Action& get_action(const Digest& action_id);
  bool has_requested(const Digest& action_id);

  RemoteStore& remote_store_;
  const TaskPoster post_task_;
  std::atomic<bool> is_cancelled_ = false;

  std::mutex mutex_;
  std::map<Digest, Action> actions_;
  std::vector<Digest> used_actions_;  // In the order of their first use.
};

}  // namespace poolfs::go_cache
