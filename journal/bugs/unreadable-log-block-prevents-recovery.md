# An unreadable block of the log cost all of its changes

Found by independent testing of durable pools.

**How it showed.** After a power loss, one unused block of a single server's log gave EIO. The server and `fsck --accept --force` failed, and the file without its log lacked 30 of 30 confirmed files.

**Cause.** The recovery read the whole ring in one call, and both headers in another. The second header was also written only at the first checkpoint.

**Fix.** A failed read is bisected down to blocks, for at most 1,024 of them. A block is ignored if it lies beyond the first invalid group, and one header is ignored too. Each checkpoint writes both headers in turn.
An unreadable block within that group refuses the file. The report proposed to treat it as invalid, which would have dropped a confirmed group silently.
The groups before any damage are now replayed although the log stays attached, so `fsck --accept` keeps them without an option of its own. A replayed write that fails on an unreadable block of the image is handled alike.

**Cost.** One more write and flush for each checkpoint.

**Test.** `tests/regressions/disks/unused_log_block_prevents_recovery.py`, `tests/regressions/disks/unreadable_log_header_prevents_recovery.py`, `tests/regressions/disks/damaged_last_group_of_only_copy_is_dropped.py`, which fail without the fix.
