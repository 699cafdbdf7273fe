#include "fs/eviction/evict_entries.h"

#include <map>

#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/names.h"
#include "fs/eviction/tree_records.h"
#include "fs/reclaim/reclaim.h"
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

struct GroupResult {
  size_t visited_count = 0;
  TreeUsage usage;
  uint64_t age_milliseconds = 0;
  std::vector<SlotIndex> orphans;
};

// Sends the refreshes, and looks up `keys`. It reads nothing into the read set, so it meets no
// conflict.
Result<void> fetch_hints(Transaction& txn, std::span<const EntryKey> keys,
                         const std::function<void()>& add_refreshes) {
  return run_transaction(txn, [&] {
    add_refreshes();
    return fetch_entries(txn, keys);
  });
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

// Lets a remote host build the transaction of `group` from cached words, after about three batches.
Result<void> fetch_group_hints(Transaction& txn, Group group) {
  const Layout& layout = txn.get_layout();
  const WorkerIndex worker = get_transaction_worker(txn.get_transaction_id());
  std::vector<EntryKey> keys;
  std::set<InodeNumber> directories;
  std::set<uint32_t> pages;
  for (const EvictionCandidate* candidate : group) {
    keys.push_back({RecordKind::kName, candidate->directory, candidate->name});
    directories.insert({candidate->directory, candidate->parent});
    pages.insert(candidate->listing_page);
  }
  for (const InodeNumber directory : directories) keys.push_back({RecordKind::kInode, directory});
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
Result<std::optional<Inode>> load_tree_directory(Context& context, InodeNumber number,
                                                 uint16_t tree) {
  auto directory = load_unrecovered_inode(context, number);
  if (!directory && directory.error().code == ESTALE) return std::nullopt;
  const Inode inode = TRY(std::move(directory));
  const bool is_usable = inode.is_directory() && inode.record.cache_tree == tree &&
                         !inode.record.has_flag(kInvalidating);
  return is_usable ? std::optional(inode) : std::nullopt;
}

class GroupRemoval {
 public:
  GroupRemoval(Context& context, uint16_t tree) : context_(context), tree_(tree) {}

  Result<GroupResult> remove_group(Group group) {
    result_.visited_count = group.size();
    const auto record = TRY(load_tree_record(context_.txn, tree_));
    if (!record || record->max_block_count == 0) return result_;
    for (const EvictionCandidate* candidate : group) {
      if (directories_.contains(candidate->directory)) continue;
      if (const auto inode = TRY(load_tree_directory(context_, candidate->directory, tree_))) {
        directories_[candidate->directory].inode = *inode;
      }
    }
    if (context_.volume.is_remote()) TRY(prefetch_shards());
    for (const EvictionCandidate* candidate : group) {
      const auto directory = directories_.find(candidate->directory);
      if (directory != directories_.end()) TRY(remove_candidate(*candidate, directory->second));
    }
    // The caller frees the orphans itself.
    context_.slot_to_reclaim.reset();
    return result_;
  }

 private:
  struct Directory {
    Inode inode;
    std::optional<DirectoryShard> shard;
  };

  // Without this, enter_shard() would take two round trips for each directory.
  Result<void> prefetch_shards() {
    Transaction& txn = context_.txn;
    std::vector<Transaction::GuardedRecord> tables;
    for (const auto& [number, directory] : directories_) {
      const PoolOffset address = get_inode_word(context_.layout, directory.inode, kShardTableWord);
      if (const uint64_t value = TRY(txn.load(address))) {
        tables.push_back({address, RecordReference(value)});
      }
    }
    TRY(txn.fetch_records(tables));
    for (const auto& [number, directory] : directories_) {
      TRY(prefetch_usable_shards(context_, directory.inode));
    }
    return {};
  }

  Result<void> remove_candidate(const EvictionCandidate& candidate, Directory& directory) {
    // A name can be sampled twice if its file was used in between.
    if (!visited_inodes_.insert(candidate.inode).second) return {};
    auto name = find_name(context_, directory.inode, candidate.name);
    // The walk may have read a torn name.
    if (!name && name.error().code == EINVAL) return {};
    if (TRY(Result<Name>(name)).inode != candidate.inode) return {};
    Inode inode = TRY(load_named_inode(context_, *name));
    const auto get_word = [&](InodeWord word) {
      return get_inode_word(context_.layout, inode, word);
    };
    if (TRY(load_cache_entry_kind(context_, inode, directory.inode, candidate.name)) ==
            CacheEntryKind::kNone ||
        TRY(context_.txn.load(get_word(kLastUseWord))) != candidate.last_use_value) {
      return {};
    }
    // R2: every use writes the change time word, so a use after the comparison above conflicts.
    TRY(context_.txn.add_to_write_set(get_word(kChangeTimeWord)));
    if (!directory.shard) directory.shard = TRY(enter_shard(context_, directory.inode));
    result_.usage = result_.usage + inode.stored_usage.get_tree_usage();
    result_.age_milliseconds += compute_age(candidate.last_use_time).count();
    TRY(drop_link(context_, inode));
    if (inode.record.is_orphan()) result_.orphans.push_back(inode.entry.slot);
    return remove_name(context_, *directory.shard, *name);
  }

  std::chrono::milliseconds compute_age(Timestamp last_use_time) {
    const Timestamp now = context_.get_time();
    if (last_use_time <= 0 || last_use_time > now) return {};
    return duration_cast<std::chrono::milliseconds>(std::chrono::nanoseconds(now - last_use_time));
  }

  Context& context_;
  const uint16_t tree_;
  std::map<InodeNumber, Directory> directories_;
  std::set<InodeNumber> visited_inodes_;
  GroupResult result_;
};

// Drops the candidates that are open on any host, whose last-use time may still be pending there. A
// host stores that time before it clears the hazard slot.
Result<std::vector<const EvictionCandidate*>> select_closed_files(
    Volume& volume, ReconnectingConnection& connection,
    std::span<const EvictionCandidate> candidates) {
  const auto open_inodes = TRY(load_protected_inodes(connection, volume.get_hazards()));
  std::vector<const EvictionCandidate*> closed_files;
  for (const EvictionCandidate& candidate : candidates) {
    if (!std::ranges::binary_search(open_inodes, candidate.inode) &&
        !volume.get_pending_accesses().find_entry(candidate.inode)) {
      closed_files.push_back(&candidate);
    }
  }
  return closed_files;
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
    return std::pair(candidate.directory, candidate.listing_page);
  });
}

Result<EvictionResult> evict_entries(Volume& volume, const std::stop_token& stop_token,
                                     const WorkerLease& writer, uint16_t tree,
                                     std::span<const EvictionCandidate> candidates) {
  TreeUsage usage;
  if (candidates.empty()) return EvictionResult{};
  const auto closed_files = TRY(select_closed_files(volume, writer.worker.connection, candidates));
  const Caller superuser{.stop_token = stop_token};
  auto& counts = volume.get_tree_counters().get_entry(tree).counts;
  std::vector<SlotIndex> orphans;
  size_t group_size = kGroupSize;
  for (Group remainder = closed_files; !remainder.empty();) {
    const Group group = remainder.first(std::min(remainder.size(), group_size));
    if (volume.is_remote()) TRY(fetch_group_hints(writer.worker.txn, group));
    const auto result = volume.run_reclamation(writer, superuser, [&](Context& context) {
      const uint32_t shift = std::clamp(context.txn.get_conflict_count(), kMaxFullGroupConflicts,
                                        kMaxFullGroupConflicts + 8) -
                             kMaxFullGroupConflicts;
      return GroupRemoval(context, tree)
          .remove_group(group.first(std::max<size_t>(group.size() >> shift, 1)));
    });
    if (!result) {
      // After ENOSPC or EIO, continue with one file at a time, and skip one that still fails. A
      // group needs a free record for each file, and one damaged file must not block the others.
      const Error& error = result.error();
      if (error.is_outage || (error.code != ENOSPC && error.code != EIO)) {
        return tl::make_unexpected(error);
      }
      if (std::exchange(group_size, 1) == 1) remainder = remainder.subspan(1);
      continue;
    }
    remainder = remainder.subspan(result->visited_count);
    usage = usage + result->usage;
    std::ranges::copy(result->orphans, std::back_inserter(orphans));
    counts[kCacheEvictions] += result->usage.file_count;
    counts[kCacheEvictedBytes] += result->usage.block_count * kBlockSize;
    counts[kCacheEvictionAge] += result->age_milliseconds;
  }
  TRY(free_orphans(volume, stop_token, writer, std::move(orphans)));
  return EvictionResult{usage, candidates.size() - closed_files.size()};
}

}  // namespace poolfs
