// flock and fcntl locks, mapping locks and the execution locks of running programs. They are
// overlay entries, so they exclude across hosts. No file system operation waits for one.
//
// Every change of an inode's locks has the slot of its first lock record in its write set, and so
// has every write through a handle that has set a lock. So if a host pauses inside a write and
// another host breaks its lock, the write conflicts, and its retry fails with EIO.
#pragma once

#include "fs/inode/open_file.h"

namespace poolfs {

// Fails with EIO if a lock that was set through `file` has been broken.
Result<void> check_handle_locks(Context& context, OpenFile& file);
Result<void> release_handle_locks(OpenFile& file);
// Returns the host that has locked `inode` for a writable mapping.
Result<std::optional<HostIndex>> find_mapping_host(Context& context, InodeNumber inode);
// Fails with ETXTBSY if another live host has marked `inode` as running.
Result<void> check_not_running(Context& context, const Inode& inode);
// The same for a change through a handle, whose open may precede the mark. Checks only an inode
// with an execute bit.
Result<void> check_program_change(Context& context, const Inode& inode);
// Removes the locks on `inode` of incarnations that have ended.
Result<void> remove_abandoned_locks(Context& context, InodeNumber inode);

}  // namespace poolfs
