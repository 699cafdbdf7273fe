# A rename unmounted a file system in a chroot

**Who found it.** Independent testing of the mount. It is a case that [an earlier fix](local-rename-detaches-submount.md) missed.

**How it showed.** A sandbox has its own mount namespace, its root in the pool, and a tmpfs below that. Its host renames that root while another process looks it up.
The tmpfs was unmounted in 3 of 4 runs.

**Cause.** The mount table of a process omits the mount that holds its root, so the daemon did not see on which file system the tmpfs lay.

**Fix.** The daemon reads the node of that root, and takes the table's paths from there. It reads one table for each root directory, instead of each namespace.

**Cost.** More tables in the scan of `/proc`, if a namespace has several chroots.

**Test.** `tests/regressions/mount/local_rename_detaches_mount_in_chroot.py`.
