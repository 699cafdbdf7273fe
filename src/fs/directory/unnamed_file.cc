#include "fs/directory/unnamed_file.h"

#include "fs/directory/shards.h"

namespace poolfs {

Result<void> store_unnamed_file(Context& context, Inode& inode, OpenFile& file) {
  inode.record.link_count = 0;
  inode.record.set_flag(kUnnamed);
  TRY(store_inode(context, inode));
  prefetch_next_inode(context, inode.get_partition());
  file.attributes = TRY(load_attributes(context, inode));
  return file.protect_inode(context, inode);
}

Result<void> add_first_link(Context& context, Inode& inode) {
  if (!inode.record.is_unnamed()) return make_error(EINVAL, "the file has had a name");
  prefetch_times(context, inode);
  inode.record.link_count = 1;
  inode.record.set_flag(kUnnamed, false);
  return update_change_time(context, inode);
}

}  // namespace poolfs
