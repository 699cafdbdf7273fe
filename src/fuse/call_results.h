// Answers the requests of one system call from one round trip. See journal/path-prefetch.md.
//
// At the call's first request, the daemon reads the path from the thread, and resolves the rest of
// it. Every result is therefore from an instant during the call. It must not answer a later call:
// 1. Each use first checks that the thread is in a call with the same arguments and paths.
// 2. The kernel can end a call after any request. A repetition of it then starts with a request
//    whose result has been used, which discards the others. So does the call's last request, an
//    error, and any other kind of request.
// 3. A second path can repeat requests of the first. Those are answered only after the kernel has
//    walked the first path, and so cannot start a repetition.
//
// A result is keyed by its inode or its parent and name, so a wrong guess only costs time.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "fuse/directory_tree.h"
#include "fuse/path_call.h"

namespace poolfs::fuse {

// The results for one system call.
class CallResults {
 public:
  // These precede the pool access.
  struct Origin {
    DirectoryTree::Clock::time_point start_time;
    DirectoryTree::Version rename_version;
  };
  struct Lookup {
    Attributes parent;
    Result<Attributes> child;
    // The kernel repeats a LOOKUP whose reply differs from its cached entry. The caller must check
    // that this is the cause.
    bool is_repeated = false;
  };

  CallResults(uint32_t thread_id, Origin origin) : file_(thread_id), origin_(origin) {}

  // Returns null if the thread is in no call with a path.
  const PathCall* read_call();
  bool is_same_call() const { return read_path_call(file_) == call_; }
  // `directory` holds the name `name_index` of path `path_index`.
  Result<void> resolve_paths(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                             size_t path_index, size_t name_index, bool has_kernel_permissions);

  const Origin& get_origin() const { return origin_; }
  bool is_finished() const { return is_finished_; }
  bool was_looked_up(InodeNumber inode) const;
  // For the permission check that follows a CREATE.
  void add_created_file(const Attributes& attributes) { created_file_ = attributes; }
  std::optional<Lookup> take_lookup(InodeNumber parent, std::string_view name);
  std::optional<Attributes> take_attributes(InodeNumber inode);
  std::optional<File> take_file(InodeNumber inode, int flags);
  bool take_access(InodeNumber inode, int mask);

 private:
  struct Step {
    std::string_view name;
    Lookup lookup;
    bool is_last = false;  // Of its path.
    int use_count = 0;
    bool was_parent_used = false;
  };
  using StepIterator = std::vector<Step>::iterator;

  void add_results(ResolvedPaths resolved);
  bool has_walk_reached(StepIterator step);
  std::optional<Attributes> take_start_attributes();

  SystemCallFile file_;
  Origin origin_;
  PathCall call_;
  std::vector<std::string> relative_paths_;
  std::vector<Step> steps_;
  InodeNumber last_inode_{};
  std::optional<File> opened_file_;
  std::optional<Attributes> created_file_;
  bool has_kernel_permissions_ = false;
  bool has_access_ = false;
  bool is_finished_ = false;
};

// Keeps the CallResults between the requests of each thread. Thread-safe.
class CallResultTable {
 public:
  std::unique_ptr<CallResults> take_results(uint32_t thread_id);
  void add_results(uint32_t thread_id, std::unique_ptr<CallResults> results);
  // Drops the results that have been here since the previous call.
  void advance_tick();

 private:
  struct Entry {
    std::unique_ptr<CallResults> results;
    bool is_old = false;
  };
  // Destroying results can close a file, so no lock is held then.
  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<uint32_t, Entry> entries;
  };

  std::array<Shard, 61> shards_;
};

}  // namespace poolfs::fuse
