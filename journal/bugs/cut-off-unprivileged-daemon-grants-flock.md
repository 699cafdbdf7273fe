# A cut-off daemon that is not root granted the `flock` of a directory without a path

**Who found it.** Independent testing of the mount. It was a regression of [the open during an outage](newly-opened-directory-grants-flock-in-outage.md).

**How it showed.** The opener of a directory has passed on its descriptor and exited. The directory is removed, or its mount is covered or detached.
In an outage, two hosts then held its exclusive lock, in 5 of 5 runs.

**Cause.** Without `CAP_DAC_READ_SEARCH`, the open during the outage needs a path or the opener's descriptors. The open in advance had been removed.

**Fix.** A remote host again opens a directory that has been open for a second. If the open during the outage fails, it locks that descriptor.
It does not wait for that call, whose thread may be waiting for the pool.

**Rejected.** Searching the descriptors of all processes misses those that the daemon may not trace, such as the holder in the script.

**Cost.** A lookup and a descriptor for each directory that stays open. [An immediate unmount can fail](unmount-after-directory-close-gives-ebusy.md) again.

**Test.** `tests/regressions/access/cut_off_unprivileged_daemon_grants_flock.py`.

**What that missed.** Both opens failed if the outage began, or the path was lost, within that second: `access/cut_off_daemon_grants_flock_of_newly_covered_directory`.
By reading, the fallback also had no effect while its thread waited for the pool in the open of another directory.

**Final fix.** Both opens are gone. Such a daemon [has the descriptor before it answers the OPENDIR](../mount/private-mount.md).
