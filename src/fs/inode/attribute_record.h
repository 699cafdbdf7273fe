// The table record with the extended attributes of an inode. It exists exactly while the inode has
// kHasExtendedAttributes, so an inode without any costs no lookup.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

Result<ExtendedAttributeMap> load_extended_attributes(Context& context, const Inode& inode);
// Replaces all of them, and updates the flag. The caller stores or frees the inode if the flag has
// changed. Unless the record grows, this works on a full pool (R8).
Result<void> store_extended_attributes(Context& context, Inode& inode,
                                       const ExtendedAttributeMap& attributes);

}  // namespace poolfs
