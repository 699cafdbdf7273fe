// The list of image records. Each insertion and each removal writes the list word.
#pragma once

#include "fs/inode/attached_image.h"

namespace poolfs {

Result<std::vector<ImageRecord>> load_image_list(Transaction& txn);
// Replaces the record, whose links in the list must be unchanged.
Result<void> store_image_record(Context& context, const ImageRecord& record);
// Assigns the index and the serial numbers of `record`.
Result<void> insert_image_record(Context& context, ImageRecord& record);
Result<void> remove_image_record(Context& context, const ImageRecord& record);

}  // namespace poolfs
