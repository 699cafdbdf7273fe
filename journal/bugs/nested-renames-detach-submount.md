# Renames of a directory and its parent unmounted a file system below them

**Who found it.** Independent testing of the mount. It is a case that [an earlier fix](local-rename-detaches-submount.md) missed.

**How it showed.** One host renames a directory, while its other processes look it up and rename its parent. A tmpfs below it was unmounted in 3 of 4 runs.

**Cause.** The daemon compared the mount table with the ancestors' names of a later time.

**Fix.** Each ancestor matches under any name from its recent renames on this host.

**Cost.** A search of the recent renames for each matching component of a mount's path.

**Test.** `tests/regressions/mount/nested_renames_detach_submount.py`.

**What remains,** by reading. An ancestor that another host renames during the scan can still hide the mount.

**Superseded.** Such a rename [now gives EBUSY](../mount/submounts-keep-their-names.md). This fix is deleted, and the remaining case is gone with it.
