// Reads and frees the copies that retain_name() has made.
#include "fs/listing/overflow_trees.h"

#include "format/checksums.h"
#include "format/retention_words.h"
#include "fs/listing/listing_scan.h"
#include "txn/damaged_intents.h"
#include "txn/worker_words.h"

namespace poolfs {
namespace {

// This long after the deadline, any host frees the copies of hosts that are paused or gone.
constexpr std::chrono::nanoseconds kTakeoverDelay = std::chrono::seconds(5);
constexpr size_t kCopiesPerTransaction = 60;

Result<std::vector<uint32_t>> collect_overflow_tree_leaves(ReconnectingConnection& connection,
                                                           PartitionSet partitions,
                                                           std::optional<HostIndex> host) {
  return collect_leaf_pages(connection, TRY(load_overflow_roots(connection, partitions, host)));
}

RetainedHeader decode_header(const CopiedRecord& copy) {
  RetainedHeader header;
  copy_bytes(copy.bytes.first(sizeof(header)), get_writable_bytes(header));
  return header;
}

Result<void> free_copies(Context& context, std::span<const ListedSlot> slots) {
  for (const ListedSlot& slot : slots) {
    refresh_listing_slot(context, {slot.get_page(), slot.get_slot()});
  }
  for (const ListedSlot& slot : slots) {
    const PoolOffset address =
        get_page_slot(context.layout.get_unit(Heap::kPage, slot.get_page()), slot.get_slot());
    if (TRY(context.txn.load(address)) != slot.word.value) continue;
    TRY(context.get_allocator().free_record(RecordReference(slot.word.value)));
    TRY(free_listing_slot(context, {slot.get_page(), slot.get_slot()}));
  }
  return {};
}

Result<void> release_copies(Volume& volume, const std::stop_token& stop_token,
                            const WorkerLease& writer, std::span<const ListedSlot> slots) {
  const Caller caller{.stop_token = stop_token};
  for (size_t first = 0; first < slots.size(); first += kCopiesPerTransaction) {
    const auto group = slots.subspan(first, std::min(kCopiesPerTransaction, slots.size() - first));
    TRY(volume.run_reclamation(writer, caller,
                               [&](Context& context) { return free_copies(context, group); }));
  }
  return {};
}

}  // namespace

Result<std::vector<ShardRoot>> load_overflow_roots(ReconnectingConnection& connection,
                                                   PartitionSet partitions,
                                                   std::optional<HostIndex> host) {
  const Layout& layout = connection.get_layout();
  const uint32_t count = host ? layout.get_geometry().workers_per_host : layout.get_worker_count();
  std::vector<PartitionIndex> indices;
  for (const PartitionIndex partition : partitions) indices.push_back(partition);
  std::vector<Word> words(count * indices.size());
  auto loads = make_worker_loads(words, [&](WorkerIndex position) {
    const auto index = static_cast<uint32_t>(position);
    return layout.get_overflow_root_word(layout.get_worker_area(
        layout.get_worker(host.value_or(HostIndex{0}), index % count), indices[index / count]));
  });
  // A word that is still not clean is damaged. Its tree counts as empty, since no transaction can
  // add to it.
  TRY(load_batch_or_damage(connection, loads));
  std::vector<ShardRoot> roots;
  roots.reserve(words.size());
  for (const Word& word : words)
    roots.push_back(ShardRoot::decode(is_clean(word) ? word.value : 0));
  return roots;
}

Result<void> visit_retained_names(
    ReconnectingConnection& connection, PartitionSet partitions,
    const std::function<void(std::span<const RemovedName>)>& visit_names) {
  const auto leaves = TRY(collect_overflow_tree_leaves(connection, partitions, std::nullopt));
  return scan_leaf_pages(connection, leaves, kHasRetainedName, [&](auto slots) -> Result<void> {
    const CopiedRecords copies = TRY(copy_listed_records(connection, std::move(slots)));
    std::vector<RemovedName> names;
    names.reserve(copies.records.size());
    for (const CopiedRecord& copy : copies.records) {
      const auto record = copy.bytes.subspan(sizeof(RetainedHeader));
      TRY(verify_record(connection.get_layout(), record));
      names.push_back({TRY(decode_name(record)), decode_header(copy).remove_version});
    }
    visit_names(names);
    return {};
  });
}

Result<bool> release_retained_names(Volume& volume, const std::stop_token& stop_token,
                                    const WorkerLease& writer, const HeapSet& heaps) {
  ReconnectingConnection& connection = writer.worker.connection;
  // Copies mostly take records and pages. If only another heap is exhausted, as is common for data
  // blocks, skip the load of all roots unless a request exists.
  PartitionSet partitions;
  for (const PartitionIndex partition : volume.get_layout().get_partitions()) {
    if (heaps[Heap::kRecord] || heaps[Heap::kPage] ||
        TRY(load_unvalidated_retention_request(connection, partition)).value != 0)
      partitions.insert(partition);
  }
  if (partitions.empty()) return false;
  bool has_released = false;
  const auto leaves = TRY(collect_overflow_tree_leaves(connection, partitions, std::nullopt));
  TRY(scan_leaf_pages(connection, leaves, kHasRetainedName, [&](std::vector<ListedSlot> slots) {
    std::erase_if(slots, [&](const ListedSlot& slot) {
      return !heaps[Heap::kPage] && !heaps[RecordReference(slot.word.value).get_heap()];
    });
    has_released = has_released || !slots.empty();
    return release_copies(volume, stop_token, writer, slots);
  }));
  return has_released;
}

// The request word is cleared once no tree is left, so in the steady state this is one load.
Result<void> release_expired_names(Volume& volume, const std::stop_token& stop_token) {
  const Layout& layout = volume.get_layout();
  const auto partition =
      PartitionIndex(layout.is_partitioned()
                         ? volume.get_environment().generate_random() % layout.get_partition_count()
                         : 0);
  const PoolOffset address = RetentionRequest::get_address(layout, partition);
  std::vector<ListedSlot> expired_slots;
  TRY(volume.run_with_connection(
      stop_token, [&](ReconnectingConnection& connection) -> Result<void> {
        const Word word = TRY(load_word(connection, address));
        if (word.value == 0) return {};
        const Timestamp now = volume.get_clock().get_time(connection);
        const bool is_overdue = has_retention_expired(RetentionRequest::decode(word.value).deadline,
                                                      now - kTakeoverDelay.count());
        const auto leaves = TRY(collect_overflow_tree_leaves(
            connection, PartitionSet::make(partition),
            is_overdue ? std::nullopt : connection.get_pool_context().host));
        if (is_overdue && leaves.empty()) TRY(swap_word(connection, address, word, 0));
        return scan_leaf_pages(
            connection, leaves, kHasRetainedName, [&](auto slots) -> Result<void> {
              const CopiedRecords copies = TRY(copy_listed_records(connection, std::move(slots)));
              for (const CopiedRecord& copy : copies.records) {
                if (has_retention_expired(decode_header(copy).deadline, now))
                  expired_slots.push_back(copy.slot);
              }
              return {};
            });
      }));
  if (expired_slots.empty()) return {};
  return volume.run_with_worker(WorkerKind::kBackgroundWriter, stop_token,
                                [&](const WorkerLease& writer) {
                                  return release_copies(volume, stop_token, writer, expired_slots);
                                });
}

}  // namespace poolfs
