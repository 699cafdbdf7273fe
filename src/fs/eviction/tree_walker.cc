#include "fs/eviction/tree_walker.h"

#include <cmath>

#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/listing_pages.h"

namespace poolfs {
namespace {

// An older walk lacks too many of the pages that the tree has gained since.
constexpr std::chrono::seconds kMaxWalkAge{20};
constexpr size_t kMaxStepCount = 64;
// A step takes 1 / this of a sample's leaves more than it lacks, since leaves vary in size.
constexpr size_t kExtraLeafDivisor = 8;
constexpr size_t kMinNodesPerStep = 32;
constexpr size_t kNodesPerCountStep = 512;
constexpr size_t kNamesPerLeaf = 12;
// Bounds the cost of a sample in a tree with few cache entries.
constexpr size_t kMaxNamesPerCandidate = 16;
// A directory with fewer names for each subdirectory is read early, in order to find those.
constexpr size_t kMaxNamesPerSubdirectory = 64;

template <typename Node>
std::vector<Node> take_random_nodes(ReconnectingConnection& connection, std::vector<Node>& nodes,
                                    size_t count) {
  std::vector<Node> selection;
  for (; selection.size() < count && !nodes.empty(); nodes.pop_back()) {
    std::swap(nodes[connection.generate_random() % nodes.size()], nodes.back());
    selection.push_back(std::move(nodes.back()));
  }
  return selection;
}

template <typename Page>
Result<std::vector<std::span<const Word>>> load_page_slots(ReconnectingConnection& connection,
                                                           ReadBatch& batch,
                                                           const std::vector<Page>& pages) {
  std::vector<std::span<const Word>> slots(pages.size());
  std::ranges::transform(pages, slots.begin(), [&](const Page& page) {
    const PoolOffset address = connection.get_layout().get_unit(Heap::kPage, page.index);
    return batch.add_words(get_page_slot(address, 0), PageHeader::kSlotCount);
  });
  TRY(batch.execute_batch(connection));
  return slots;
}

struct DirectoryCopyLines {
  TreeWalker::DirectoryPointer directory;
  uint32_t line = 0;
  std::optional<uint32_t> count_line{};  // Only of a distributed directory.
};

// A local directory is its own only copy. Of a directory in the walk's scope, only the copies in
// `scope_partitions` are returned.
Result<std::vector<DirectoryCopyLines>> find_copies(Transaction& txn,
                                                    const TreeWalker::Directories& directories,
                                                    PartitionSet scope_partitions) {
  std::vector<DirectoryCopyLines> copies;
  std::vector<EntryKey> keys;
  TreeWalker::Directories owners;  // Of `keys`.
  for (const auto& directory : directories) {
    if (!directory->record.is_distributed()) copies.push_back({directory, directory->record.line});
  }
  // In this order, each batch of lookups needs few partitions.
  for (const PartitionIndex partition : txn.get_layout().get_partitions()) {
    for (const auto& directory : directories) {
      if (!directory->record.is_distributed() ||
          (directory->is_in_scope && !scope_partitions.contains(partition))) {
        continue;
      }
      keys.push_back({RecordKind::kInode, directory->record.number, {}, partition});
      owners.push_back(directory);
    }
  }
  const std::vector<LocatedInode> inodes = TRY(find_inodes(txn, keys));
  for (size_t index = 0; index < inodes.size(); ++index) {
    if (inodes[index].record.is_distributed())
      copies.push_back({owners[index], inodes[index].record.line, inodes[index].count_line});
  }
  return copies;
}

// `count_word` is null for a local directory, whose shards count its subdirectories.
bool has_many_subdirectories(std::span<const std::span<const Word>> shards,
                             const Word* count_word) {
  uint64_t counts = 0;
  uint64_t subdirectory_count = 0;
  for (const auto& shard : shards) {
    counts += shard.front().value;
    subdirectory_count += ShardRoot::decode(shard.back().value).subdirectory_count;
  }
  if (count_word != nullptr) subdirectory_count = count_word->value;
  subdirectory_count = extract_bits(subdirectory_count, 0, ShardRoot::kSubdirectoryBits);
  return subdirectory_count > 0 &&
         std::cmp_greater_equal(subdirectory_count * kMaxNamesPerSubdirectory,
                                ShardCounts::decode(counts).record_count);
}

}  // namespace

void TreeWalker::add_page(ReconnectingConnection& connection, PageQueue& queue, Page page,
                          bool keeps_key) const {
  if (page.height == 0 || page.index >= connection.get_layout().get_unit_count(Heap::kPage)) return;
  if (!keeps_key && !is_depth_first_) {
    // The minimum of n exponential variables is distributed as one of them, divided by n.
    constexpr uint32_t kRange = 1U << 30;
    const double uniform = static_cast<double>(connection.generate_random() % kRange + 1) / kRange;
    page.key -= std::log(uniform) / std::pow(PageHeader::kSlotCount, page.height - 1);
  }
  queue.push(std::move(page));
}

// Ignores a directory with another tree index: the root of another tree may have been moved into
// this one.
void TreeWalker::add_directory(const InodeRecord& record, const InodeRecord& parent,
                               uint32_t parent_depth) {
  if (S_ISDIR(record.mode) && record.cache_tree == tree_.index &&
      (!is_searching_ || record.is_distributed()) && visited_inodes_.insert(record.number).second) {
    const uint32_t depth =
        record.number == tree_.root
            ? 0
            : parent_depth + count_layout_levels(view_short_name(record.get_label().short_name));
    directories_.push_back(
        std::make_shared<Directory>(record, parent.get_label(), depth, is_searching_));
  }
}

Result<void> TreeWalker::restart_walk(Worker& worker) {
  TreeWalker new_walker(*volume_, tree_);
  new_walker.scope_ = std::move(scope_);
  new_walker.is_searching_ = is_searching_;
  *this = std::move(new_walker);
  start_time_ = volume_->get_environment().get_monotonic_time();
  if (scope_) {
    directories_ = scope_->directories;
    for (const auto& directory : directories_) visited_inodes_.insert(directory->record.number);
    return {};
  }
  const InodeRecord root = TRY(find_inodes(worker.txn, {&tree_.root, 1})).front().record;
  add_directory(root, TRY(find_inodes(worker.txn, {&root.parent, 1})).front().record, 0);
  return {};
}

// Adds the subdirectories that `directory` has in the base image, whose names are in no listing
// page.
Result<void> TreeWalker::add_base_subdirectories(Worker& worker, const Directory& directory) {
  const ImageInode base = TRY(volume_->read_base_inode(worker.connection, directory.record.number));
  if (base.attributes.link_count <= 2) return {};
  std::vector<InodeNumber> numbers;
  const auto entries = TRY(volume_->get_image().list_entries(worker.connection, base));
  for (const DirectoryEntry& entry : entries) {
    if (S_ISDIR(entry.type)) numbers.push_back(entry.inode);
  }
  const auto inodes = TRY(find_inodes(worker.txn, numbers));
  for (const LocatedInode& inode : inodes) {
    if (inode.record.parent == directory.record.number) {
      add_directory(inode.record, directory.record, directory.depth);
    }
  }
  return {};
}

Result<void> TreeWalker::expand_directories(Worker& worker, size_t count) {
  const Layout& layout = volume_->get_layout();
  ReadBatch batch;
  struct Copy {
    DirectoryPointer directory;
    const Word* count_word;
  };
  std::vector<std::pair<Copy, const Word*>> words;
  const Directories directories = take_random_nodes(worker.connection, directories_, count);
  const auto scope_partitions =
      scope_ ? PartitionSet::make(scope_->partition) : layout.get_partitions();
  for (const auto& directory : directories) {
    const InodeNumber number = directory->record.number;
    if (is_base_inode(number) && (!scope_ || !directory->is_in_scope ||
                                  scope_->partition == layout.get_home_partition(number))) {
      TRY(add_base_subdirectories(worker, *directory));
    }
  }
  for (const auto& [directory, line, count_line] :
       TRY(find_copies(worker.txn, directories, scope_partitions))) {
    const Word* count_word =
        count_line ? batch.add_words(layout.get_unit(Heap::kLine, *count_line)).data() : nullptr;
    const PoolOffset table_word =
        get_word_address(layout.get_unit(Heap::kLine, line), kShardTableWord);
    words.emplace_back(Copy{directory, count_word}, batch.add_words(table_word).data());
  }
  TRY(batch.execute_batch(worker.connection));

  std::vector<std::pair<Copy, std::span<const std::byte>>> tables;
  for (const auto& [copy, word] : std::exchange(words, {})) {
    if (is_searching_ && copy.count_word->value == 0) continue;
    const RecordReference reference(word->value);
    if (const auto offset = reference.locate(layout); offset && word->value != 0) {
      tables.emplace_back(copy, batch.add_bytes(*offset, reference.get_size()));
    }
  }
  TRY(batch.execute_batch(worker.connection));

  // For each shard, its kShardEntryCountWord and its kShardRootWord.
  std::vector<std::vector<std::span<const Word>>> shards(tables.size());
  for (size_t index = 0; index < tables.size(); ++index) {
    for (const ShardTableEntry& shard : decode_shard_table(layout, tables[index].second)
                                            .value_or(std::span<const ShardTableEntry>())) {
      shards[index].push_back(
          batch.add_words(get_shard_word(layout, shard.line, kShardEntryCountWord), 2));
    }
  }
  TRY(batch.execute_batch(worker.connection));
  for (size_t index = 0; index < tables.size(); ++index) {
    const auto& [directory, count_word] = tables[index].first;
    PageQueue& queue =
        has_many_subdirectories(shards[index], count_word) ? directory_pages_ : file_pages_;
    for (const auto& shard : shards[index]) {
      const auto root = ShardRoot::decode(shard.back().value);
      add_page(worker.connection, queue, {directory, root.page, root.height},
               /*keeps_key=*/false);
    }
  }
  return {};
}

// Expands index pages until the `count` pages with the lowest keys are leaves.
Result<std::vector<TreeWalker::Page>> TreeWalker::take_leaves(ReconnectingConnection& connection,
                                                              PageQueue& queue, size_t count) {
  while (true) {
    std::vector<Page> leaves;
    std::vector<Page> pages;
    for (; leaves.size() + pages.size() < count && !queue.empty(); queue.pop()) {
      (queue.top().height == 1 ? leaves : pages).push_back(queue.top());
    }
    if (pages.empty()) return leaves;
    for (Page& leaf : leaves) queue.push(std::move(leaf));
    ReadBatch batch;
    const auto slots = TRY(load_page_slots(connection, batch, pages));
    for (size_t index = 0; index < pages.size(); ++index) {
      const Page& page = pages[index];
      const Word& min_key_slot =
          slots[index][connection.generate_random() % PageHeader::kSlotCount];
      for (const Word& slot : slots[index]) {
        add_page(connection, queue,
                 {page.directory, slot.value ^ kHasPage, page.height - 1, page.key},
                 /*keeps_key=*/&slot == &min_key_slot);
      }
    }
  }
}

Result<void> TreeWalker::visit_leaves(Worker& worker, size_t directory_leaf_count,
                                      size_t file_leaf_count, TreeSample& sample) {
  std::vector<Page> pages = TRY(take_leaves(worker.connection, file_pages_, file_leaf_count));
  if (directories_.size() < directory_leaf_count) {
    std::ranges::move(TRY(take_leaves(worker.connection, directory_pages_, directory_leaf_count)),
                      std::back_inserter(pages));
  }
  ReadBatch batch;
  const auto slots = TRY(load_page_slots(worker.connection, batch, pages));

  std::vector<NameReference> references;
  for (size_t index = 0; index < pages.size(); ++index) {
    for (const Word& slot : slots[index]) {
      if ((slot.value & kHasRecord) != 0)
        references.emplace_back(pages[index].directory.get(), RecordReference(slot.value));
    }
  }
  std::vector<Child> children = TRY(read_names(worker.connection, batch, references));
  TRY(load_inodes(worker, children));
  // A count must not miss a name whose file was just replaced: that host reports only the
  // difference.
  for (Child& child : children) {
    if (is_depth_first_ && child.inode.record.link_count == 0)
      child.inode = TRY(find_current_inode(worker.txn, child.name));
  }
  return visit_children(worker, children, sample);
}

Result<std::vector<TreeWalker::Child>> TreeWalker::read_names(
    ReconnectingConnection& connection, ReadBatch& batch,
    std::span<const NameReference> references) {
  const Layout& layout = connection.get_layout();
  std::vector<std::tuple<const Directory*, std::span<const std::byte>, const uint32_t*>> names;
  for (const auto& [directory, reference] : references) {
    const auto offset = reference.locate(layout);
    if (!offset) continue;
    const bool has_hint = reference.get_size() <= kInodeSlotHintOffset;
    const auto bytes = batch.add_bytes(*offset, has_hint ? kSmallRecordSize : reference.get_size());
    names.emplace_back(
        directory, bytes.first(reference.get_size()),
        has_hint ? view_as_array<uint32_t>(bytes.subspan(kInodeSlotHintOffset)).data() : nullptr);
  }
  TRY(batch.execute_batch(connection));

  std::vector<Child> children;
  for (const auto& [directory, bytes, slot_hint] : names) {
    const auto name = decode_name(bytes);
    if (!name || name->record.inode == kNoInode) continue;
    if (directory != nullptr && name->record.parent != directory->record.number) continue;
    const bool is_hint_valid = slot_hint != nullptr && *slot_hint < layout.get_table_word_count();
    children.push_back({directory, *name, {{}, SlotIndex{is_hint_valid ? *slot_hint : 0}}});
  }
  return children;
}

// Follows the slot hints, and looks up the inodes whose hint is wrong.
Result<void> TreeWalker::load_inodes(Worker& worker, std::span<Child> children) {
  const Layout& layout = worker.connection.get_layout();
  ReadBatch batch;
  std::vector<const Word*> slots(children.size());
  std::ranges::transform(children, slots.begin(), [&](const Child& child) {
    return batch.add_words(layout.get_slot(child.inode.slot)).data();
  });
  TRY(batch.execute_batch(worker.connection));

  std::vector<const InodeRecord*> records(children.size());
  std::ranges::transform(slots, records.begin(), [&](const Word* slot) {
    const auto offset = RecordReference(slot->value).locate(layout);
    return offset && slot->value != 0 ? &batch.add_read<InodeRecord>(*offset) : nullptr;
  });
  TRY(batch.execute_batch(worker.connection));

  std::vector<Child*> missed_children;
  std::vector<InodeNumber> missed_numbers;
  for (size_t index = 0; index < children.size(); ++index) {
    Child& child = children[index];
    const InodeRecord* record = records[index];
    if (record != nullptr &&
        (record->kind == RecordKind::kInode || record->kind == RecordKind::kInodeWithOrigin) &&
        record->number == child.name.record.inode &&
        record->line < layout.get_unit_count(Heap::kLine)) {
      child.inode.record = *record;
    } else {
      missed_children.push_back(&child);
      missed_numbers.push_back(child.name.record.inode);
    }
  }
  const auto inodes = TRY(find_inodes(worker.txn, missed_numbers));
  for (size_t index = 0; index < inodes.size(); ++index) {
    missed_children[index]->inode = inodes[index];
  }
  return {};
}

Result<void> TreeWalker::visit_children(Worker& worker, std::span<Child> children,
                                        TreeSample& sample) {
  ReadBatch batch;
  std::vector<std::pair<const Child*, std::span<const Word>>> lines;
  sample.name_count += children.size();
  for (const Child& child : children) {
    const InodeRecord& record = child.inode.record;
    const Directory& directory = *child.directory;
    add_directory(record, directory.record, directory.depth);
    const TreeUsage usage = StoredUsage::make(record).get_tree_usage();
    if (usage.file_count == 0) continue;
    if (record.link_count == 1 || visited_inodes_.insert(record.number).second) {
      sample.usage = sample.usage + usage;
    }
    if (is_depth_first_ && (record.link_count > 1 || record.cache_tree != tree_.index)) {
      const CountedFile file{record, directory.record.number, std::string(child.name.name),
                             get_name_partition(volume_->get_layout(), child.name)};
      ++(record.link_count > 1 ? linked_files_.try_emplace(record.number, file).first->second
                               : sample.counted_files.emplace_back(file))
            .name_count;
    }
    if (get_cache_entry_kind(record, directory.record, directory.parent_label, child.name.name,
                             directory.depth) != CacheEntryKind::kNone) {
      const PoolOffset line = volume_->get_layout().get_unit(Heap::kLine, record.line);
      lines.emplace_back(&child, batch.add_words(line, kWordsPerLine));
    }
  }
  TRY(batch.execute_batch(worker.connection));

  const Timestamp now = volume_->get_clock().get_time();
  for (const auto& [child, line] : lines) {
    const auto get_time = [&](InodeWord word) { return static_cast<Timestamp>(line[word].value); };
    sample.candidates.push_back(
        {.directory = child->directory->record.number,
         .parent = child->directory->record.parent,
         .name = std::string(child->name.name),
         .inode = child->inode.record.number,
         .inode_slot = child->inode.slot,
         .listing_page = child->name.record.listing_page,
         .name_partition = get_name_partition(volume_->get_layout(), child->name),
         .block_count = child->inode.record.block_count,
         .last_use_time = estimate_last_use({get_time(kAccessTimeWord), get_time(kModifyTimeWord),
                                             get_time(kChangeTimeWord), get_time(kLastUseWord)},
                                            now),
         .last_use_value = line[kLastUseWord].value});
  }
  return {};
}

Result<TreeWalker::Directories> TreeWalker::find_distributed_directories(Worker& worker) {
  is_searching_ = true;
  TRY(restart_walk(worker));
  Directories directories;
  while (has_unvisited_directories()) {
    directories.insert(directories.end(), directories_.begin(), directories_.end());
    TRY(expand_directories(worker, directories_.size()));
    TreeSample ignored_sample;
    TRY(visit_leaves(worker, kNodesPerCountStep, 0, ignored_sample));
  }
  return directories;
}

Result<TreeSample> TreeWalker::count_next_files(Worker& worker) {
  is_depth_first_ = true;
  if (file_pages_.size() < kNodesPerCountStep) TRY(expand_directories(worker, kNodesPerCountStep));
  TreeSample sample;
  TRY(visit_leaves(worker, kNodesPerCountStep, kNodesPerCountStep, sample));
  if (is_finished()) {
    for (auto& [number, file] : std::exchange(linked_files_, {}))
      sample.counted_files.push_back(std::move(file));
  }
  return sample;
}

Result<TreeSample> TreeWalker::take_sample(Worker& worker, size_t candidate_count) {
  TreeSample sample;
  auto& candidates = sample.candidates;
  const bool is_stale = volume_->get_environment().get_monotonic_time() - start_time_ > kMaxWalkAge;
  const size_t leaf_count = divide_up(candidate_count, kNamesPerLeaf);
  bool has_restarted = false;
  for (size_t step = 0; step < kMaxStepCount && candidates.size() < candidate_count &&
                        sample.name_count < kMaxNamesPerCandidate * candidate_count;
       ++step) {
    if (has_restarted && is_finished()) break;
    if (!has_restarted && (is_stale || is_finished())) {
      TRY(restart_walk(worker));
      has_restarted = true;
      sample.usage = {};
      step = 0;
    }
    TRY(expand_directories(worker, std::max(leaf_count, kMinNodesPerStep)));
    const size_t missing_leaf_count = divide_up(candidate_count - candidates.size(), kNamesPerLeaf);
    TRY(visit_leaves(worker, std::max(leaf_count / 4, kMinNodesPerStep),
                     missing_leaf_count + divide_up(leaf_count, kExtraLeafDivisor), sample));
  }
  sample.is_complete = has_restarted && is_finished();
  sort_by_last_use(candidates);
  return sample;
}

void sort_by_last_use(std::vector<EvictionCandidate>& candidates) {
  const auto get_order = [](const EvictionCandidate& candidate) {
    return std::tie(candidate.last_use_time, candidate.inode, candidate.directory, candidate.name);
  };
  std::ranges::sort(candidates, {}, get_order);
  candidates.erase(std::ranges::unique(candidates, {}, get_order).begin(), candidates.end());
}

}  // namespace poolfs
