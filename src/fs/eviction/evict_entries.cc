#include "fs/eviction/evict_entries.h"

#include <map>

#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/eviction/eviction_mark.h"
#include "fs/reclaim/reclaim.h"
#include "fs/state/partition_groups.h"
#include "fs/usage/tree_records.h"
#include "host/worker/removal_log.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

// A removal adds about 9 words to the write set.
constexpr size_t kGroupSize = 32;
// The first conflicts are usually caused by stale cached words, so a group keeps its size for this
// many. Each further conflict halves it.
constexpr uint32_t kMaxFullGroupConflicts = 2;

using Group = std::span<const EvictionCandidate* const>;
using EvictionMarks = std::map<InodeNumber, uint32_t>;

// A directory, and the partition of some of its names.
using DirectoryKey = std::pair<InodeNumber, PartitionIndex>;

struct GroupResult {
  TreeUsage usage;
  TreeUsage tree_change;  // Lacks the files that keep another name in the tree.
  uint64_t age_milliseconds = 0;
  std::vector<SlotIndex> orphans;
};

// Sends the refreshes, and looks up `keys`. It reads nothing into the read set, so it meets no
// conflict.
Result<void> fetch_hints(Transaction& txn, std::span<const EntryKey> keys,
                         const std::function<void()>& add_refreshes) {
  const auto result = run_transaction(txn, [&] {
    add_refreshes();
    return fetch_entries(txn, keys);
  });
  return is_corruption(result) ? Result<void>() : result;
}

void refresh_pages(Transaction& txn, const std::set<uint32_t>& pages) {
  for (const uint32_t page : pages) {
    if (const auto address = locate_unit(txn.get_layout(), Heap::kPage, page)) {
      txn.refresh(*address, kWordsPerPage);
    }
  }
}

// Returns the parents whose masks a removal from `pages` may change: those of full pages, and those
// of all leaves, which may become empty.
std::set<uint32_t> find_parent_pages(const ReconnectingConnection& connection,
                                     const std::set<uint32_t>& pages, bool are_leaves) {
  std::set<uint32_t> parents;
  for (const uint32_t page : pages) {
    const auto word =
        find_recent_word(connection, connection.get_layout().get_unit(Heap::kPage, page));
    const auto header = PageHeader::decode(word ? word->value : 0);
    if (header.used_mask != 0 && !header.is_root &&
        (are_leaves || header.full_mask == PageHeader::kAllSlots)) {
      parents.insert(header.parent);
    }
  }
  return parents;
}

Result<void> fetch_mark_hints(Transaction& txn, Group group) {
  std::vector<EntryKey> keys;
  for (const auto* candidate : group) keys.push_back({RecordKind::kInode, candidate->inode});
  return fetch_hints(txn, keys, [] {});
}

// Lets a remote host build the transaction of `group` from cached words, after about three batches.
Result<void> fetch_group_hints(Transaction& txn, Group group) {
  const Layout& layout = txn.get_layout();
  const WorkerIndex worker = txn.get_worker_area(group.front()->name_partition);
  std::vector<EntryKey> keys;
  std::set<DirectoryKey> directories;
  std::set<uint32_t> pages;
  for (const EvictionCandidate* candidate : group) {
    const PartitionIndex partition = candidate->name_partition;
    keys.push_back({RecordKind::kName, candidate->directory, candidate->name, partition});
    directories.insert({{candidate->directory, partition}, {candidate->parent, partition}});
    pages.insert(candidate->listing_page);
  }
  for (const auto& [directory, partition] : directories)
    keys.push_back({RecordKind::kInode, directory, {}, partition});
  TRY(fetch_hints(txn, keys, [&] {
    for (const auto* candidate : group) prefetch_reclaim_bit(txn, candidate->inode_slot);
    txn.prefetch(layout.get_removal_log_word(worker));
    refresh_pages(txn, pages);
  }));
  const auto removal_log_word =
      find_recent_word(txn.get_connection(), layout.get_removal_log_word(worker));
  const uint64_t removal_log_head =
      RemovalLogState::decode(removal_log_word ? removal_log_word->value : 0).head;
  pages = find_parent_pages(txn.get_connection(), pages, /*are_leaves=*/true);
  for (uint32_t height = 2; height == 2 || (height <= kMaxListingHeight && !pages.empty());
       ++height) {
    TRY(fetch_hints(txn, {}, [&] {
      for (size_t index = 0; index < group.size(); ++index) {
        txn.prefetch(layout.get_removal_log_entry(worker, removal_log_head + index), 2);
      }
      refresh_pages(txn, pages);
    }));
    pages = find_parent_pages(txn.get_connection(), pages, /*are_leaves=*/false);
  }
  return {};
}

// Returns nothing for a directory that is gone, or whose attributes must not be used yet.
Result<std::optional<Inode>> load_tree_directory(Context& context, DirectoryKey key,
                                                 uint16_t tree) {
  auto directory = load_unrecovered_inode(context, key.first, key.second);
  if (!directory && directory.error().code == ESTALE) return std::nullopt;
  const Inode inode = TRY(std::move(directory));
  const bool is_usable = inode.is_directory() && inode.record.cache_tree == tree &&
                         !inode.record.has_flag(kInvalidating);
  return is_usable ? std::optional(inode) : std::nullopt;
}

Result<bool> has_same_budget(Context& context, const CacheTreeRecord& tree) {
  const auto record = TRY(load_tree_record(context.txn, static_cast<uint16_t>(tree.index)));
  return record && record->max_block_count == tree.max_block_count;
}

// Marks the files of `group` that still have a name, and have not been used since the sample.
Result<EvictionMarks> mark_group(Context& context, Group group) {
  EvictionMarks marks;
  for (const EvictionCandidate* candidate : group) {
    auto result = load_unrecovered_inode(context, candidate->inode);
    if (!result && result.error().code == ESTALE) continue;
    Inode inode = TRY(std::move(result));
    if (inode.record.can_be_evicted() && inode.record.link_count > 0 && inode.is_in_overlay() &&
        TRY(context.txn.load(get_inode_word(context.layout, inode, kLastUseWord))) ==
            candidate->last_use_value) {
      marks[candidate->inode] = TRY(mark_for_eviction(context, inode));
    }
  }
  return marks;
}

// Runs `body` for each group of `candidates`, as one transaction, and passes its result to
// `use_result`.
Result<void> run_groups(Volume& volume, const std::stop_token& stop_token,
                        const WorkerLease& writer, Group candidates, const auto& fetch_body_hints,
                        const auto& body, const auto& use_result) {
  const Caller superuser{.stop_token = stop_token};
  for (size_t group_size = kGroupSize; !candidates.empty();) {
    Group group = candidates.first(std::min(candidates.size(), group_size));
    if (volume.is_remote()) TRY(fetch_body_hints(writer.worker.txn, group));
    const auto result = volume.run_reclamation(writer, superuser, [&](Context& context) {
      if (context.txn.get_conflict_count() > kMaxFullGroupConflicts) {
        group = group.first(divide_up(group.size(), 2));
      }
      return body(context, group);
    });
    if (!result) {
      // After ENOSPC or EIO, continue with one file at a time, and skip one that still fails. A
      // group needs a free record for each file, and one damaged file must not block the others.
      const Error& error = result.error();
      if (error.code != ENOSPC && error.kind != ErrorKind::kCorruption) {
        return tl::make_unexpected(error);
      }
      if (std::exchange(group_size, 1) == 1) candidates = candidates.subspan(1);
      continue;
    }
    candidates = candidates.subspan(group.size());
    use_result(*result);
  }
  return {};
}

class GroupRemoval {
 public:
  GroupRemoval(Context& context, const CacheTreeRecord& tree, const EvictionMarks& marks)
      : context_(context), tree_(tree), marks_(marks) {}

  Result<GroupResult> remove_group(Group group) {
    if (!TRY(has_same_budget(context_, tree_))) return result_;
    for (const EvictionCandidate* candidate : group) {
      if (directories_.contains(get_key(*candidate))) continue;
      if (const auto inode = TRY(load_tree_directory(context_, get_key(*candidate), tree_.index))) {
        directories_[get_key(*candidate)].inode = *inode;
      }
    }
    TRY(prefetch_shards());
    for (const EvictionCandidate* candidate : group) {
      const auto directory = directories_.find(get_key(*candidate));
      if (directory != directories_.end()) TRY(remove_candidate(*candidate, directory->second));
    }
    if (result_.usage.file_count > 0)
      TRY(require_unchanged_path(context_, path_, get_key(*group.front()).second));
    for (const auto& [tree, change] : context_.effects.usage_changes.get_changes()) {
      if (tree == tree_.index) result_.tree_change = result_.tree_change + change;
    }
    context_.effects.usage_changes.add_change(tree_.index, TreeUsage{} - result_.tree_change);
    // The caller frees the orphans itself.
    context_.effects.slot_to_reclaim.reset();
    context_.effects.orphan_growth.reset();
    return result_;
  }

 private:
  struct Directory {
    Inode inode;
    std::optional<DirectoryShard> shard;
  };

  static DirectoryKey get_key(const EvictionCandidate& candidate) {
    return {candidate.directory, candidate.name_partition};
  }

  // Without this, enter_shard() would take two round trips for each directory.
  Result<void> prefetch_shards() {
    if (!context_.volume.is_remote()) return {};
    std::vector<Inode> inodes;
    for (const auto& [key, directory] : directories_) inodes.push_back(directory.inode);
    TRY(fetch_shard_tables(context_, inodes));
    for (const Inode& inode : inodes) TRY(prefetch_usable_shards(context_, inode));
    return {};
  }

  Result<void> remove_candidate(const EvictionCandidate& candidate, Directory& directory) {
    // A name can be sampled twice if its file was used in between.
    if (!visited_inodes_.insert(candidate.inode).second) return {};
    auto name = find_name(context_, directory.inode, candidate.name);
    // The walk may have read a torn name.
    if (!name && name.error().code == EINVAL) return {};
    if (TRY(Result<Name>(name)).inode != candidate.inode) return {};
    // The name has moved since the walk, so `directory` has the shard of another partition.
    if (name->partition != get_key(candidate).second) return {};
    Inode inode = TRY(load_named_inode(context_, *name));
    if (inode.record.get_eviction_mark() != marks_.at(candidate.inode)) return {};
    const auto get_word = [&](InodeWord word) {
      return get_inode_word(context_.layout, inode, word);
    };
    if (TRY(load_cache_entry_kind(context_, inode, directory.inode, candidate.name, &path_)) ==
            CacheEntryKind::kNone ||
        TRY(context_.txn.load(get_word(kLastUseWord))) != candidate.last_use_value) {
      return {};
    }
    // R2: every use writes the change time word, so a use after the comparison above conflicts.
    TRY(context_.txn.add_to_write_set(get_word(kChangeTimeWord)));
    if (!directory.shard)
      directory.shard = TRY(enter_shard(context_, directory.inode, name->partition));
    result_.usage = result_.usage + inode.stored_usage.get_tree_usage();
    result_.age_milliseconds += compute_age(candidate.last_use_time).count();
    TRY(drop_link(context_, *name, inode));
    if (inode.record.is_orphan()) result_.orphans.push_back(inode.entry.slot);
    return remove_name(context_, *directory.shard, *name);
  }

  std::chrono::milliseconds compute_age(Timestamp last_use_time) {
    const Timestamp now = context_.get_time();
    if (last_use_time <= 0 || last_use_time > now) return {};
    return duration_cast<std::chrono::milliseconds>(std::chrono::nanoseconds(now - last_use_time));
  }

  Context& context_;
  const CacheTreeRecord& tree_;
  const EvictionMarks& marks_;
  std::map<DirectoryKey, Directory> directories_;
  std::set<InodeNumber> visited_inodes_;
  PathDirectories path_{{tree_.root}};  // A change of the budget writes the guards of the root.
  GroupResult result_;
};

// Drops the candidates that are open on any host, whose last-use time may still be pending there. A
// host stores that time before it clears the hazard slot. Returns their number.
Result<size_t> drop_open_files(Volume& volume, ReconnectingConnection& connection,
                               std::vector<const EvictionCandidate*>& candidates) {
  if (candidates.empty()) return 0;
  PartitionSet partitions;
  for (const EvictionCandidate* candidate : candidates)
    partitions.insert(volume.get_layout().get_home_partition(candidate->inode));
  const auto open_inodes = TRY(load_protected_inodes(connection, volume.get_hazards(), partitions));
  return std::erase_if(candidates, [&](const EvictionCandidate* candidate) {
    return std::ranges::binary_search(open_inodes, candidate->inode) ||
           volume.get_pending_accesses().find_entry(candidate->inode);
  });
}

// Frees the evicted files at once. During the reclaimer's grace period they would still count as
// used space, and cause more eviction.
Result<void> free_orphans(Volume& volume, const std::stop_token& stop_token,
                          const WorkerLease& writer, std::vector<SlotIndex> slots) {
  while (!slots.empty()) {
    ReclaimProgress progress = TRY(reclaim_into_reservation(volume, stop_token, writer, slots));
    for (const SlotIndex slot : progress.deferred_slots) volume.get_orphans().push(slot);
    slots = std::move(progress.unfinished_slots);
  }
  return {};
}

}  // namespace

void sort_by_location(std::span<EvictionCandidate> candidates) {
  std::ranges::sort(candidates, {}, [](const EvictionCandidate& candidate) {
    return std::tuple(candidate.name_partition, candidate.directory, candidate.listing_page);
  });
}

Result<EvictionResult> evict_entries(Volume& volume, const std::stop_token& stop_token,
                                     const WorkerLease& writer, const CacheTreeRecord& tree,
                                     std::span<const EvictionCandidate> candidates,
                                     AtomicTreeUsage& eviction_reservation) {
  std::vector<const EvictionCandidate*> files;
  for (const EvictionCandidate& candidate : candidates) files.push_back(&candidate);
  // Only the second scan decides. The first spares open files a mark, which changes their content
  // version.
  EvictionResult total{{}, TRY(drop_open_files(volume, writer.worker.connection, files))};
  EvictionMarks marks;
  TRY(run_groups(volume, stop_token, writer, files, fetch_mark_hints, mark_group,
                 [&](const EvictionMarks& part) { marks.insert(part.begin(), part.end()); }));
  std::erase_if(files, [&](const auto* candidate) { return !marks.contains(candidate->inode); });
  total.open_count += TRY(drop_open_files(volume, writer.worker.connection, files));

  auto& counts = volume.get_tree_counters().get_entry(tree.index).counts;
  std::vector<SlotIndex> orphans;
  const auto remove_group = [&](Context& context, Group group) {
    return GroupRemoval(context, tree, marks).remove_group(group);
  };
  const auto count_result = [&](const GroupResult& result) {
    total.usage = total.usage + result.usage;
    eviction_reservation.add_usage(result.tree_change);
    std::ranges::copy(result.orphans, std::back_inserter(orphans));
    counts[kCacheEvictions] += result.usage.file_count;
    counts[kCacheEvictedBytes] += result.usage.block_count * kBlockSize;
    counts[kCacheEvictionAge] += result.age_milliseconds;
  };
  for (const Group group : group_by_partition(std::span(files), files.size(),
                                              std::mem_fn(&EvictionCandidate::name_partition)))
    TRY(run_groups(volume, stop_token, writer, group, fetch_group_hints, remove_group,
                   count_result));
  TRY(free_orphans(volume, stop_token, writer, std::move(orphans)));
  return total;
}

}  // namespace poolfs
