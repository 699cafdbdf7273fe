#include "fs/ops/pipelined_append.h"

#include "fs/data/file_data.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/modify_time_check.h"
#include "fs/lock/load_open_file.h"
#include "fs/lock/locks.h"
#include "fs/ops/set_attributes.h"

namespace poolfs {

Result<bool> try_pipelined_append(OpenFile& file, const Caller& caller, uint64_t offset,
                                  std::span<const std::byte> data,
                                  FunctionRef<bool()> wait_for_predecessor) {
  if (offset % kBlockSize != 0 || offset > kMaxFileSize - data.size()) return false;
  file.volume.get_evictor().wait_while_throttled(caller.stop_token);
  const ModifyTimeCheck time_check(file.volume);
  bool has_waited = false;
  const auto append_data = [&](Context& context) -> Result<Timestamp> {
    // The read set stays empty until the predecessor has committed, so that causes no conflict.
    const ExtentVector extents =
        TRY(stage_appended_data(context, file.get_inode_number(), offset, data));
    if (!has_waited) {
      context.txn.require_validation();
      TRY(context.txn.validate());
      has_waited = true;
      if (!wait_for_predecessor()) return make_error(ECANCELED);
    }
    Inode inode = TRY(load_mutable_file(context, file));
    prefetch_times(context, inode);
    TRY(check_program_change(context, inode));
    TRY(append_staged_data(context, inode, offset, data.size(), extents));
    TRY(store_modified_inode(context, inode));
    return context.get_time();
  };
  const auto time = file.volume.run(caller, Access::kWrite, [&](Context& context) {
    Result<Timestamp> result = append_data(context);
    // A search for space must know the file's tree, which only the inode names.
    return !result && result.error().code == ENOSPC ? make_error(ECANCELED) : result;
  });
  if (!time && !is_temporary(time.error())) return false;
  time_check.renew_outdated_time(caller, file.get_inode_number(), TRY(time));
  return true;
}

}  // namespace poolfs
