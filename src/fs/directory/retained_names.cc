#include "fs/directory/retained_names.h"

#include <algorithm>

#include "format/retention_words.h"
#include "host/worker/removal_log.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kMinRetentionTime = std::chrono::seconds(1);
// A listing stores its request and loads its snapshot version in one batch. A shard's version is
// assumed to advance by less than this in between. If it advances more, the listing may have to
// retry.
constexpr uint64_t kVersionMargin = 512;
// The removal log entries that catch_up_with_request() copies: a rename removes at most 2 name
// records. An eviction removes more in one transaction, which can cost the listing another attempt.
constexpr uint64_t kCatchUpRemovalCount = 2;
// A copy is made only if this many units remain for it and for the rest of the transaction.
constexpr uint32_t kRequiredRecordCount = 8;
constexpr uint32_t kRequiredPageCount = 2 * kMaxListingHeight;

Result<void> add_copy(Context& context, PartitionIndex partition, std::span<const std::byte> record,
                      const RetainedHeader& header) {
  const auto bytes = context.txn.build_record({get_bytes(header), record});
  PartitionAllocator& allocator = context.get_allocator(partition);
  if (!TRY(allocator.try_require(Allocator::get_record_heap(bytes.size()), kRequiredRecordCount)) ||
      !TRY(allocator.try_require(Heap::kPage, kRequiredPageCount))) {
    return {};
  }
  const RecordReference copy = TRY(allocator.write_record(bytes, Priority::kNormal));
  const ListingPosition position = TRY(allocate_overflow_tree_slot(context, partition));
  return context.txn.store(
      get_page_slot(context.layout.get_unit(Heap::kPage, position.page), position.slot),
      kHasRetainedName | copy.get_value());
}

// The worker's previous removal may have loaded the request word before the request, and committed
// after the listing's snapshot version, without a copy. So the first removal that sees a request
// also copies the newest entries of the worker's removal log.
Result<void> catch_up_with_request(Context& context, PartitionIndex partition,
                                   const Word& request_word) {
  Transaction& txn = context.txn;
  const WorkerIndex worker = txn.get_worker_area(partition);
  const PoolOffset removal_log_word = context.layout.get_removal_log_word(worker);
  const RemovalLogState removal_log =
      TRY(decode_removal_log_state(context.layout, TRY(txn.load(removal_log_word))));
  RetentionBounds& bounds = get_worker_state(context.worker).retention_bounds;
  if (bounds.request_word != request_word) bounds = {request_word, removal_log.head};
  if (bounds.removal_log_head != removal_log.head) return {};

  const auto request = RetentionRequest::decode(request_word.value);
  for (uint64_t age = std::min(removal_log.count, kCatchUpRemovalCount); age > 0; --age) {
    const PoolOffset entry = context.layout.get_removal_log_entry(worker, removal_log.head - age);
    const auto record =
        TRY(txn.copy_record(removal_log_word, RecordReference(TRY(txn.load(entry)))));
    if (!request.has_directory(TRY(decode_name(record)).record.parent)) continue;
    TRY(add_copy(context, partition, record,
                 {{TRY(txn.load(entry + kWordSize))}, request.deadline}));
  }
  return {};
}

// True if the record of `name` was inserted after the snapshot version of every listing that has
// made a request, so that none needs it. This limits the copies per request to about the size of
// the directory, however fast it changes.
Result<bool> is_inserted_after_snapshots(Context& context, const Name& name) {
  RetentionBounds& bounds = get_worker_state(context.worker).retention_bounds;
  if (!bounds.shard_versions.contains(name.directory)) {
    std::vector<uint64_t> versions;
    const Inode directory = TRY(load_unrecovered_inode(context, name.directory));
    for (const ShardTableEntry& shard : TRY(load_shards(context, directory))) {
      versions.push_back(TRY(context.txn.load_unvalidated(
          get_shard_word(context.layout, shard.line, kShardVersionWord))));
    }
    bounds.shard_versions.emplace(name.directory, std::move(versions));
  }
  const std::vector<uint64_t>& versions = bounds.shard_versions.at(name.directory);
  const ShardVersion insert_version = TRY(decode_name(name.entry.record)).record.insert_version;
  const uint64_t version = insert_version.get_shard_index() < versions.size()
                               ? versions[insert_version.get_shard_index()]
                               : 0;
  return insert_version.get_version() > version + kVersionMargin;
}

}  // namespace

Result<Word> load_unvalidated_retention_request(ReconnectingConnection& connection,
                                                PartitionIndex partition) {
  const PoolOffset address = RetentionRequest::get_address(connection.get_layout(), partition);
  if (connection.is_remote())
    return connection.get_pool_context().metadata_cache->words.find(address).value_or(Word{});
  Word word;
  if (connection.get_memory() != nullptr && connection.get_memory()->try_load(address, word))
    return word;
  return load_word(connection, address);
}

Result<std::vector<PoolOperation>> make_retention_requests(Context& context, const Inode& directory,
                                                           nanoseconds retention_time) {
  const PartitionSet partitions = directory.is_distributed()
                                      ? context.layout.get_partitions()
                                      : PartitionSet::make(directory.get_partition());

  std::vector<Word> words(partitions.size());
  std::vector<PoolOperation> batch;
  for (const PartitionIndex partition : partitions) {
    batch.push_back(PoolOperation::make_load(
        RetentionRequest::get_address(context.layout, partition), {&words[batch.size()], 1}));
  }
  TRY(load_batch(context.worker.connection, batch));
  const Timestamp now = context.get_time();
  for (size_t index = 0; index < batch.size(); ++index) {
    auto request = RetentionRequest::decode(words[index].value);
    if (has_retention_expired(request.deadline, now)) request = {};
    request.deadline =
        std::max(request.deadline,
                 now + std::clamp(retention_time, kMinRetentionTime, kMaxRetentionTime).count());
    request.directory_mask |= RetentionRequest::compute_mask(directory.record.number);
    const TransactionId transaction_id =
        make_transaction_id(kNoWorker, context.volume.get_environment().generate_random());
    batch[index] =
        PoolOperation::make_cas(batch[index].offset, words[index],
                                make_word(request.encode(), transaction_id, WordState::kClean));
  }
  return batch;
}

Result<void> retain_name(Context& context, const Name& name, ShardVersion remove_version) {
  const Word request_word =
      TRY(load_unvalidated_retention_request(context.worker.connection, name.partition));
  const auto request = RetentionRequest::decode(request_word.value);
  if (request_word.value == 0 || has_retention_expired(request.deadline, context.get_time())) {
    return {};
  }
  const bool is_remote = context.volume.is_remote();
  if (!is_remote) TRY(catch_up_with_request(context, name.entry.hash.partition, request_word));
  if (!request.has_directory(name.directory)) return {};
  // A remote host's request word is cached. A later request may exist, with a later snapshot
  // version, so it cannot skip recently inserted records. The bounds cover only one partition.
  if (!is_remote && !context.layout.is_partitioned() &&
      TRY(is_inserted_after_snapshots(context, name)))
    return {};
  return add_copy(context, name.entry.hash.partition, name.entry.record,
                  {remove_version, request.deadline});
}

}  // namespace poolfs
