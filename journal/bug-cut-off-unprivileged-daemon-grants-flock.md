# A cut-off daemon that is not root granted the `flock` of a directory without a path (partly open)

**Who found it.** Independent testing of the mount. It was a regression of [the open during an outage](bug-newly-opened-directory-grants-flock-in-outage.md).

**How it showed.** The opener of a directory has passed on its descriptor and exited. The directory is removed, or its mount is covered or detached.
In an outage, two hosts then held its exclusive lock, in 5 of 5 runs.

**Cause.** Without `CAP_DAC_READ_SEARCH`, the open during the outage needs a path or the opener's descriptors. The open in advance had been removed.

**Fix.** A remote host again opens a directory that has been open for a second. If the open during the outage fails, it locks that descriptor.
It does not wait for that call, whose thread may be waiting for the pool.

**Rejected.** Searching the descriptors of all processes misses those that the daemon may not trace, such as the holder in the script.

**Cost.** A lookup and a descriptor for each directory that stays open. [An immediate unmount can fail](bug-unmount-after-directory-close-gives-ebusy.md) again.

**Test.** `tests/regressions/access/cut_off_unprivileged_daemon_grants_flock.py`.

**Still open.** Both opens fail if the outage begins, or the path is lost, within that second. Earlier versions do the same.
`access/cut_off_daemon_grants_flock_of_newly_covered_directory.py` is expected to fail.
By reading, the fallback also has no effect while its thread waits for the pool in the open of another directory.
