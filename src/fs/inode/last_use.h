// The access time and the last-use time of files and symbolic links.
//
// A change stores the last-use time in its own transaction. An open or a read commits nothing: it
// leaves an entry in PendingAccesses, which is saved at the close or after kMaxAccessDelay. A read
// without an open file saves it before it returns. A touch in between makes that unnecessary.
//
// Invariant: an entry is saved before the file's hazard slot is cleared. Otherwise an evictor could
// find the file closed and its last use old, and remove a file that was just read.
//
// Base inodes are left out until something else copies them up: reading must not take space.
#pragma once

#include "fs/inode/open_file.h"

namespace poolfs {

inline constexpr std::chrono::milliseconds kMaxAccessDelay{500};

// For a transaction that has stored `inode` or one of its times. Also stores a pending access time.
Result<void> store_last_use(Context& context, const Inode& inode);

// Record a pending access from the cached times of `inode`. They send no batch, and cannot fail.
void record_open(Context& context, const OpenFile& file, const Inode& inode);
void record_access(Context& context, const Inode& inode);
// Reads of cached content record nothing, so a file whose open has counted as use is in use until
// its close.
void prepare_close(Context& context, OpenFile& file, const Inode& inode);
void record_close(const OpenFile& file);

// False if a use of `inode` would change nothing, since its last-use time is recent.
bool needs_last_use(Context& context, const Inode& inode);
// Commits the last-use time of all `inodes` in one transaction, which writes two words for each.
// Fails with ESTALE if one of them has lost its last name.
Result<void> save_uses(Volume& volume, const Caller& caller, std::vector<InodeNumber> inodes);

// Fills in the last-use time, and lets this host see its own pending entry.
Result<void> load_use_attributes(Context& context, const Inode& inode, Attributes& attributes);

// These drop an entry that cannot be saved within a few attempts.
void save_pending_access(Volume& volume, const std::stop_token& stop_token, InodeNumber inode);
void flush_overdue_access_times(Volume& volume, const std::stop_token& stop_token,
                                std::chrono::nanoseconds min_age = kMaxAccessDelay);

}  // namespace poolfs
