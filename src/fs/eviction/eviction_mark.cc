#include "fs/eviction/eviction_mark.h"

namespace poolfs {

Result<uint32_t> mark_for_eviction(Context& context, Inode& inode) {
  if (inode.record.get_eviction_mark() == 0) {
    inode.record.set_eviction_mark(context.worker.connection.generate_random() % UINT32_MAX + 1);
    TRY(store_inode(context, inode));
  }
  return inode.record.get_eviction_mark();
}

}  // namespace poolfs
