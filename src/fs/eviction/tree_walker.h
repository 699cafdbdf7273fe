// Visits the files of a cache tree in random order, a few listing pages at a time. A step takes the
// same number of batches whatever its size, and the table's size does not matter.
//
// Nothing is validated, so a walk never retries and delays no writer. Under concurrent changes it
// may miss or repeat a file, or describe one wrongly. Its results only select candidates and
// estimate sizes.
#pragma once

#include <map>
#include <queue>
#include <unordered_set>

#include "format/cache_usage.h"
#include "fs/eviction/inode_lookup.h"
#include "fs/eviction/read_batch.h"
#include "host/worker/worker.h"

namespace poolfs {

class Volume;

struct EvictionCandidate {
  InodeNumber directory{};
  InodeNumber parent{};  // Of `directory`.
  std::string name;
  InodeNumber inode{};
  SlotIndex inode_slot{};
  uint32_t listing_page = 0;
  PartitionIndex name_partition{};
  uint32_t block_count = 0;
  Timestamp last_use_time = 0;
  uint64_t last_use_value = 0;  // Of kLastUseWord.
};

// A file whose record may not match its names in the tree. See tree_usage.h.
struct CountedFile {
  InodeRecord record;
  InodeNumber directory{};
  std::string name;
  PartitionIndex name_partition{};
  uint32_t name_count = 0;
};

struct TreeSample {
  std::vector<EvictionCandidate> candidates;  // The cache entries among the files.
  TreeUsage usage;                            // Of all files.
  uint64_t name_count = 0;
  std::vector<CountedFile> counted_files;  // Only from count_next_files().
  bool is_complete = false;                // It covers the whole tree.
  bool is_uniform = false;                 // It includes a uniform sample of the whole tree.
  EvictionCutoff cutoff;                   // Only from TreeSampler.
};

// Puts the least recently used first, and removes duplicates.
void sort_by_last_use(std::vector<EvictionCandidate>& candidates);

class TreeWalker {
 public:
  struct Directory {
    InodeRecord record;
    DirectoryLabel parent_label;
    uint32_t depth = 0;
    bool is_in_scope = false;  // It is a result of find_distributed_directories().
  };
  using DirectoryPointer = std::shared_ptr<const Directory>;
  using Directories = std::vector<DirectoryPointer>;
  // The names that `directories` have in `partition`, and everything below those names. The scopes
  // of all partitions together cover the tree once.
  struct Scope {
    PartitionIndex partition{};
    Directories directories;
  };

  TreeWalker(Volume& volume, const CacheTreeRecord& tree) : volume_(&volume), tree_(tree) {}

  // Takes effect when the walk restarts.
  void set_scope(std::optional<Scope> scope) { scope_ = std::move(scope); }
  // Returns the distributed directories that a path of such directories leads to from the root. It
  // omits one whose parent has mostly files.
  Result<Directories> find_distributed_directories(Worker& worker);
  bool is_finished() const { return !has_unvisited_directories() && file_pages_.empty(); }
  Result<void> restart_walk(Worker& worker);
  // Returns the next files. Walks depth first, so that few references become stale.
  Result<TreeSample> count_next_files(Worker& worker);
  // Returns about `candidate_count` candidates, least recently used first. Continues the walk of
  // the previous call, and restarts it when needed. It favors the directories that it finds first.
  Result<TreeSample> take_sample(Worker& worker, size_t candidate_count);
  // Returns at least `candidate_count` candidates or all, least recently used first. Each entry is
  // equally likely to be among them. `file_count` is an estimate that only affects the cost.
  Result<TreeSample> take_uniform_sample(Worker& worker, size_t candidate_count,
                                         int64_t file_count);

 private:
  struct Page {
    DirectoryPointer directory;
    uint64_t index = 0;
    uint32_t height = 0;
    // Leaves are visited by ascending random keys. This is the minimum of those below the page, so
    // each leaf is equally likely to be next, however unbalanced the directories and shards are.
    double key = 0;

    bool operator>(const Page& other) const {
      return std::tie(key, height) > std::tie(other.key, other.height);
    }
  };
  using PageQueue = std::priority_queue<Page, std::vector<Page>, std::greater<>>;
  struct Child {
    const Directory* directory = nullptr;
    DecodedName name;
    LocatedInode inode;
  };
  // The directory is null if it is unknown.
  using NameReference = std::pair<const Directory*, RecordReference>;

  bool has_unvisited_directories() const {
    return !directories_.empty() || !directory_pages_.empty();
  }
  // Pushes `page` onto `queue`, unless its height or index is invalid. Unless `keeps_key` or
  // `is_depth_first_`, it first increases `page.key` by the minimum of n exponential random values,
  // where n is the maximum number of leaves below the page.
  void add_page(ReconnectingConnection& connection, PageQueue& queue, Page page,
                bool keeps_key) const;
  void add_directory(const InodeRecord& record, const InodeRecord& parent, uint32_t parent_depth);
  Result<void> add_base_subdirectories(Worker& worker, const Directory& directory);
  Result<void> expand_directories(Worker& worker, size_t count);
  Result<std::vector<Page>> take_leaves(ReconnectingConnection& connection, PageQueue& queue,
                                        size_t count);
  Result<void> visit_leaves(Worker& worker, size_t directory_leaf_count, size_t file_leaf_count,
                            TreeSample& sample);
  // Omits whiteouts and other kinds of records. The names refer to the outputs of `batch`.
  static Result<std::vector<Child>> read_names(ReconnectingConnection& connection, ReadBatch& batch,
                                               std::span<const NameReference> references);
  static Result<void> load_inodes(Worker& worker, std::span<Child> children);
  Result<void> visit_children(Worker& worker, std::span<Child> children, TreeSample& sample);
  // Adds the tree's names in `bucket_count` buckets of each partition, from `first_bucket` on.
  Result<void> visit_buckets(Worker& worker, uint64_t first_bucket, uint64_t bucket_count,
                             TreeSample& sample);
  Result<TreeSample> sample_whole_tree(Worker& worker, size_t candidate_count);

  Volume* volume_;
  CacheTreeRecord tree_;
  std::chrono::nanoseconds start_time_{};
  std::optional<Scope> scope_;
  bool is_searching_ = false;  // In find_distributed_directories().
  Directories directories_;
  bool is_depth_first_ = false;
  PageQueue directory_pages_;  // Of directories with many subdirectories.
  PageQueue file_pages_;
  std::unordered_set<InodeNumber> visited_inodes_;  // Directories and files with several links.
  std::map<InodeNumber, CountedFile> linked_files_;
};

}  // namespace poolfs
