#pragma once

#include <array>
#include <cerrno>
#include <csignal>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "frontend/mount_api/node_id.h"
#include "poolfs/result.h"

namespace poolfs::fuse {

// The kernel sends this for all callers outside the daemon's PID namespace.
inline constexpr uint32_t kAnonymousThreadId = 0;

struct FoundName {
  uint64_t parent_id = 0;
  std::string name;
  InodeNumber inode{};
  uint64_t node_id = 0;

  BindingKey get_key() const { return {parent_id, name}; }
};

// The name of a directory whose LOOKUP was answered in an outage, without the pool.
struct UnverifiedName {
  uint64_t parent_id = 0;
  InodeNumber parent{};
  std::string name;
  InodeNumber inode{};
};
using UnverifiedNames = std::map<uint64_t, UnverifiedName>;  // By the directory's node ID.

// A rename whose source LookupShortcuts has confirmed without the pool.
struct PresumedRename {
  uint64_t parent_id = 0;  // Of the source.
  InodeNumber source{};
  std::string target_name;
  int lookup_count = 0;           // Of the target.
  bool is_target_absent = false;  // That was presumed too.
};

// What links the requests of one system call: the latest successful LOOKUP of its thread.
struct ThreadRecord {
  // Returns the name that precedes a LOOKUP of `key`, unless a request has used it. The kernel
  // looks a name up twice if its cached entry is out of date.
  const FoundName* find_previous_name(const BindingKey& key) const {
    if (!is_node_unused) return nullptr;
    return key != latest.get_key() ? &latest : &previous;
  }

  void record_lookup(const BindingKey& key, InodeNumber inode, uint64_t found_id) {
    if (key != latest.get_key()) std::swap(previous, latest);
    if (!is_node_unused) previous.inode = {};
    latest.parent_id = key.parent_id;
    latest.name = key.name;
    latest.inode = inode;
    latest.node_id = found_id;
    node_id = found_id;
    is_node_unused = true;
    deferred_error.reset();
    if (const auto unverified = unverified_names.find(found_id);
        unverified != unverified_names.end() &&
        key == BindingKey{unverified->second.parent_id, unverified->second.name}) {
      unverified_names.erase(unverified);
    }
  }

  // Returns those of `unverified_names` that lead to one of `node_ids`, directly or as ancestors.
  UnverifiedNames collect_unverified_names(std::initializer_list<uint64_t> node_ids) const {
    UnverifiedNames names;
    for (const uint64_t start_id : node_ids) {
      auto position = unverified_names.find(start_id);
      while (position != unverified_names.end() && names.insert(*position).second)
        position = unverified_names.find(position->second.parent_id);
    }
    return names;
  }

  // Returns 0 unless one of the latest two names is `key`.
  uint64_t find_node_id(const BindingKey& key) const {
    if (latest.get_key() == key) return latest.node_id;
    return previous.get_key() == key ? previous.node_id : 0;
  }

  void end_system_call() {
    const int count = running_request_count;
    *this = {};
    running_request_count = count;
  }

  FoundName latest;
  FoundName previous;
  FoundName latest_file;  // A link() looks up the directories of its target after its source.
  uint64_t node_id = 0;
  uint32_t owner = 0;
  uint64_t lookup_parent_id = 0;  // Of the latest LOOKUP, even if that failed.
  bool has_lookup_since_open = false;
  bool is_node_unused = false;  // The thread has sent no request on the node since.
  // The LOOKUP failed with this, but was answered with the node that the kernel had.
  std::optional<Error> deferred_error;
  // They stay after the failure of their call, whose signature tells it from a later one.
  UnverifiedNames unverified_names;
  std::optional<std::string> unverified_call_signature;
  // The directory in the reply to the thread's latest request, and whether the kernel must move it.
  uint64_t replied_directory_id = 0;
  bool is_reply_move = false;
  bool had_move = false;  // In any reply of the current path resolution.
  // The kernel may have refused a move, and may be repeating the call for the last time.
  bool had_refused_move = false;
  bool had_stale_reply = false;  // Likewise after an ESTALE from the daemon.
  std::optional<PresumedRename> presumed_rename;
  int idle_tick_count = 0;
  int running_request_count = 0;
};

// Thread-safe.
class ThreadTable {
 public:
  // Calls `function` with the record of the thread, under a lock.
  template <typename Function>
  auto access_record(uint32_t thread_id, const Function& function) {
    Shard& shard = shards_[thread_id % shards_.size()];
    const std::scoped_lock lock(shard.mutex);
    ThreadRecord& record = shard.records[thread_id];
    record.idle_tick_count = 0;
    return function(record);
  }

  // True if a request of the thread has been running since before the latest tick.
  bool has_stalled_request(uint32_t thread_id) {
    Shard& shard = shards_[thread_id % shards_.size()];
    const std::scoped_lock lock(shard.mutex);
    const auto position = shard.records.find(thread_id);
    return position != shard.records.end() && position->second.running_request_count > 0 &&
           position->second.idle_tick_count > 0;
  }

  // After kLifetimeTickCount calls without a request, drops the record of a thread that has exited.
  // Any other thread keeps its names, because its next request may be queued in the kernel.
  void advance_tick() {
    for (Shard& shard : shards_) {
      const std::scoped_lock lock(shard.mutex);
      for (auto position = shard.records.begin(); position != shard.records.end();) {
        const auto current = position++;
        ThreadRecord& record = current->second;
        if (++record.idle_tick_count <= kLifetimeTickCount || record.running_request_count > 0)
          continue;
        record.idle_tick_count = 0;
        record.deferred_error.reset();
        record.is_reply_move = record.had_refused_move = false;
        if (!is_thread_alive(current->first)) shard.records.erase(current);
      }
    }
  }

 private:
  static bool is_thread_alive(uint32_t thread_id) {
    return thread_id != kAnonymousThreadId &&
           (kill(static_cast<pid_t>(thread_id), 0) == 0 || errno != ESRCH);
  }

  static constexpr int kLifetimeTickCount = 40;

  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<uint32_t, ThreadRecord> records;
  };

  std::array<Shard, 61> shards_;
};

}  // namespace poolfs::fuse
