#include "fs/images/holder_records.h"

#include <xxhash.h>

namespace poolfs {
namespace {

Result<HolderShard> load_holder_shard(Transaction& txn, const ImageHolderRecord& record) {
  HolderShard shard{record, TRY(find_entry(txn, record.get_key())), {}};
  if (!shard.entry.is_present) return shard;
  const std::span<const ImageHolder> holders =
      TRY(decode_image_holders(shard.entry.record)).holders;
  shard.holders.assign(holders.begin(), holders.end());
  return shard;
}

}  // namespace

Result<HolderShard> load_shard_of_holder(Transaction& txn, uint32_t image_index,
                                         const ImageHolder& holder) {
  return load_holder_shard(
      txn, {XXH32(&holder, sizeof(holder), 0) % kImageHolderShardCount, image_index});
}

Result<std::vector<HolderShard>> load_holder_shards(Transaction& txn, uint32_t image_index) {
  for (uint32_t shard = 0; shard < kImageHolderShardCount; ++shard)
    prefetch_unique_entry(txn, ImageHolderRecord{shard, image_index}.get_key());
  std::vector<HolderShard> shards;
  for (uint32_t shard = 0; shard < kImageHolderShardCount; ++shard)
    shards.push_back(TRY(load_holder_shard(txn, {shard, image_index})));
  return shards;
}

Result<void> store_holder_shard(Context& context, HolderShard& shard) {
  if (shard.holders.size() > kMaxImageHoldersPerShard) {
    return make_error(EUSERS, "shard {} of image {} already has {} holders", shard.record.shard,
                      shard.record.image_index, kMaxImageHoldersPerShard);
  }
  if (shard.entry.is_present) TRY(context.get_allocator().free_record(shard.entry.reference));
  if (shard.holders.empty()) return remove_entry(context.txn, shard.entry);
  const auto bytes = context.txn.build_table_record(
      {get_bytes(shard.record), std::as_bytes(std::span(shard.holders))});
  const RecordReference reference =
      TRY(context.get_allocator(shard.entry.hash.partition).write_record(bytes, context.priority));
  return store_entry(context.txn, shard.entry, reference, bytes);
}

}  // namespace poolfs
