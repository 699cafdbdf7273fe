#include "tools/go_cache/downloader.h"

namespace poolfs::go_cache {
namespace {

bool has_successor_list(const Digest& action_id) { return action_id.back() % 16 == 0; }

}  // namespace

Downloader::Action& Downloader::get_action(const Digest& action_id) {
  const std::scoped_lock lock(mutex_);
  return actions_[action_id];
}

std::optional<Entry> Downloader::download_entry(const Digest& action_id) {
  Action& action = get_action(action_id);
  if (const std::scoped_lock lock(mutex_); action.stored_entry) return action.stored_entry;
  std::call_once(action.download_flag, [&] {
    action.is_requested = true;
    action.entry = remote_store_.download_entry(action_id);
  });
  return action.entry;
}

void Downloader::record_put(const Digest& action_id, const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  actions_[action_id].stored_entry = entry;
}

bool Downloader::has_requested(const Digest& action_id) {
  return get_action(action_id).is_requested;
}

void Downloader::prefetch_successors(const Digest& action_id) {
  if (!has_successor_list(action_id) ||
      get_action(action_id).are_successors_requested.exchange(true)) {
    return;
  }
  post_task_([this, action_id] {
    for (const Digest& successor : remote_store_.download_successors(action_id)) {
      if (has_requested(successor)) continue;
      post_task_([this, successor] {
        if (!is_cancelled_ && !has_requested(successor)) download_entry(successor);
      });
    }
  });
}

void Downloader::record_use(const Digest& action_id) {
  const std::scoped_lock lock(mutex_);
  Action& action = actions_[action_id];
  if (!std::exchange(action.is_used, true)) used_actions_.push_back(action_id);
}

void Downloader::upload_successor_lists() {
  const std::scoped_lock lock(mutex_);
  for (auto next = used_actions_.begin(); next != used_actions_.end();) {
    const Digest action_id = *next++;
    const auto count = std::min<ptrdiff_t>(used_actions_.end() - next, kMaxSuccessorCount);
    if (count == 0 || !has_successor_list(action_id) || !actions_[action_id].stored_entry) continue;
    post_task_([this, action_id, successors = std::vector(next, next + count)] {
      remote_store_.upload_successors(action_id, successors);
    });
  }
}

}  // namespace poolfs::go_cache
