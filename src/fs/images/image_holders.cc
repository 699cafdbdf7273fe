#include "fs/images/image_holders.h"

#include "fs/images/holder_identity.h"
#include "fs/images/holder_records.h"
#include "fs/inode/inode.h"
#include "fs/transfer_support.h"

namespace poolfs {

Result<void> add_image_holder(FileSystem& file_system, const Caller& caller, uint32_t image_index,
                              const ImageHolder& holder) {
  Volume& volume = TransferSupport::get_volume(file_system);
  const auto add_holder = [&](Context& context) -> Result<ImageRecord> {
    const ImageRecord record = TRY(load_readable_image_record(context.txn, image_index));
    HolderShard shard = TRY(load_shard_of_holder(context.txn, image_index, holder));
    if (std::ranges::count(shard.holders, holder) != 0) return record;
    shard.holders.push_back(holder);
    TRY(store_holder_shard(context, shard));
    return record;
  };
  const ImageRecord record = TRY(volume.run(caller, Access::kCoordinate, add_holder));
  volume.get_held_images().insert_record(image_index, std::make_shared<ImageRecord>(record));
  return {};
}

Result<void> store_image_use(FileSystem& file_system, const Caller& caller, uint32_t image_index) {
  const auto store_use = [&](Context& context) -> Result<void> {
    const ImageRecord record = TRY(load_readable_image_record(context.txn, image_index));
    Inode file = TRY(load_inode(context, record.file));
    return store_time(context, file, kAccessTimeWord, context.get_time());
  };
  Result<void> result =
      TransferSupport::get_volume(file_system).run(caller, Access::kCoordinate, store_use);
  // An image that is removed, revoked or damaged must still be released.
  return is_corruption(result) || (!result && result.error().code == ESTALE) ? Result<void>()
                                                                             : result;
}

Result<void> release_image_holder(FileSystem& file_system, const Caller& caller,
                                  uint32_t image_index, const ImageHolder& holder) {
  TransferSupport::get_volume(file_system).get_held_images().erase_record(image_index);
  return remove_image_holder(file_system, caller, image_index, holder);
}

Result<void> remove_image_holder(FileSystem& file_system, const Caller& caller,
                                 uint32_t image_index, const ImageHolder& holder) {
  const auto remove_holder = [&](Context& context) -> Result<ImageRecord> {
    context.priority = Priority::kEmergency;
    const ImageRecord record = TRY(load_image_record(context.txn, image_index));
    HolderShard shard = TRY(load_shard_of_holder(context.txn, image_index, holder));
    if (std::erase(shard.holders, holder) != 0) TRY(store_holder_shard(context, shard));
    return record;
  };
  const Result<ImageRecord> record =
      TransferSupport::get_volume(file_system).run(caller, Access::kCoordinate, remove_holder);
  if (!record && record.error().code == ESTALE) return {};
  if (!TRY(record).is_revoked()) return {};
  return complete_image_removal(file_system, caller, *record);
}

Result<std::vector<ImageHolder>> list_image_holders(FileSystem& file_system, const Caller& caller,
                                                    uint32_t image_index) {
  const auto load_holders = [&](Context& context) -> Result<std::vector<ImageHolder>> {
    std::vector<ImageHolder> holders;
    for (const HolderShard& shard : TRY(load_holder_shards(context.txn, image_index)))
      holders.insert(holders.end(), shard.holders.begin(), shard.holders.end());
    return holders;
  };
  return TransferSupport::get_volume(file_system).run(caller, Access::kRead, load_holders);
}

Result<void> remove_gone_holders(FileSystem& file_system, const Caller& caller,
                                 uint32_t image_index) {
  const ImageHolder observer = TRY(identify_machine());
  for (const ImageHolder& holder : TRY(list_image_holders(file_system, caller, image_index))) {
    if (is_holder_gone(holder, observer))
      TRY(remove_image_holder(file_system, caller, image_index, holder));
  }
  return {};
}

}  // namespace poolfs
