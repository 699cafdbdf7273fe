// The records of the holders of an image, within one attempt. A shard without holders has none.
#pragma once

#include "fs/inode/attached_image.h"

namespace poolfs {

struct HolderShard {
  ImageHolderRecord record;
  TableEntry entry;
  std::vector<ImageHolder> holders;
};

Result<HolderShard> load_shard_of_holder(Transaction& txn, uint32_t image_index,
                                         const ImageHolder& holder);
Result<std::vector<HolderShard>> load_holder_shards(Transaction& txn, uint32_t image_index);
Result<void> store_holder_shard(Context& context, HolderShard& shard);

}  // namespace poolfs
