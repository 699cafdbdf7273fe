#include "fs/lock/load_open_file.h"

#include "fs/inode/permissions.h"
#include "fs/lock/locks.h"

namespace poolfs {

Result<Inode> load_open_file(Context& context, OpenFile& file) {
  auto inode = load_inode(context, file.get_inode_number());
  if (!inode) return inode;
  if (!S_ISREG(inode->record.mode)) return make_error(inode->is_directory() ? EISDIR : EINVAL);
  TRY(check_handle_locks(context, file));
  return inode;
}

Result<Inode> load_mutable_file(Context& context, OpenFile& file) {
  auto inode = load_open_file(context, file);
  if (inode) TRY(check_mutable(*inode));
  return inode;
}

}  // namespace poolfs
