// The list of image records. Each change writes the list word.
#pragma once

#include "fs/inode/attached_image.h"

namespace poolfs {

Result<std::vector<ImageRecord>> load_image_list(Context& context);
// Assigns the index and the serial numbers of `record`.
Result<void> insert_image_record(Context& context, ImageRecord& record);
Result<void> remove_image_record(Context& context, const ImageRecord& record);

}  // namespace poolfs
