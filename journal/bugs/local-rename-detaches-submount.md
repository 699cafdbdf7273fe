# A rename on the same host unmounts what is mounted below the directory

The fix on this page is deleted. Such a rename [now gives EBUSY](../mount/submounts-keep-their-names.md), which also ends the cases of the last list, except for a namespace without a visible process.

**Who found it.** Independent testing of the mount.

**How it showed.** One process renames a directory, and another of that host opens a path through it. Within 20 renames, a tmpfs below the directory was unmounted, without an error. Earlier versions do the same.

**Cause.** The kernel moves its entry only after the reply to RENAME. A revalidation of the old name that starts before that gets ENOENT, so the kernel invalidates the renamed entry, which detaches the mounts below it.
`fuse_dentry_revalidate` keeps an entry only if the reply has its node, or is ENOMEM or EINTR.

**Fix.** Such a revalidation gets EINTR, if a mount is at or below the directory. The call would have failed anyway, and its repetition gives ENOENT. `RecentRenames` keeps each old name for about 2 s.

| Question | Evidence |
|---|---|
| Is a mount below it? | The mount tables of the daemon and of the processes that it may trace, read at most once for each rename, and only if a lookup needs the answer |
| Is the LOOKUP a revalidation? | It overlaps the RENAME, which holds the parent's lock. Otherwise the caller's kernel stack |
| The same, without that stack | The daemon looks the name up on its own mount, for up to 20 ms. The kernel sends a second LOOKUP of one name only beside a revalidation |

Two more causes showed under load:

- A caller outside the PID namespace got an alias for the old or the new name, which detaches the mounts too. It now gets the renamed node if a mount is below that.
- Before Linux 6.14 a queued revalidation points to the entry's name, which the move overwrites. The daemon then sees the old parent with the start of the new name, so it records that name too.

Unmounts per rename, with three processes that look up both names, in runs of 6 s on a loaded machine:

| Case | Before | After |
|---|---|---|
| Linux 7.3 | 179 of 2,411 | 0 of 9,307 |
| Linux 7.3, other PID namespace, one parent | 192 of 2,578 | 0 of 2,777 |
| The same, two parents | 112 of 2,702 with EINTR alone | 10 of 4,375 |
| Linux 6.12, two emulated cores | 37 of 566 without the second name | 1 of 423 |
| Linux 6.1, two emulated cores | Not run | 1 of 425 |

**Failed attempts.**

| Attempt | Result |
|---|---|
| Confirm the entry of any renamed directory (ad9ced5) | Other hosts see a rename from its commit on. After reading the new name there, a program used the old one here in 458 of 74,130 renames |
| Confirm it only if a mount is below it | The same wrong answer, in 2 of 5 runs of the first script below |
| Confirm it, and fail the thread's next request with ENOENT | That request is the mount point's revalidation: unmounted in 5 of 5 runs. Confirming that too would end the path in the tmpfs, with no request left to fail |

**Cost.** Without a mount below the directory, no reply changes. One that overlaps the rename, or is for the old name and a caller without a readable stack, can wait for the scan of `/proc`.
With a mount, that caller's lookups of the old name take 20 ms each for about 2 s. Renaming such a directory back and forth beside three of them made about 10 renames a second, against 430.

**Test.** In `tests/regressions/mount/`: `local_rename_detaches_mount_of_other_namespace.py` and `local_rename_detaches_submount.py`. `old_directory_name_outlives_rename.py` guards against the first attempt's mistake.

**What that fix left open.**

- `RENAME_EXCHANGE` (`mount/local_exchange_detaches_submount.py`). A late revalidation of the moved entry, and a valid one of the entry that now has its name, have the same request and the same stack. Each needs another node.
  The same holds if the old name is created again before a late revalidation is answered (`mount/recreated_name_detaches_submount.py`, after 268 to 2,222 renames). Independent testing found that and the next case, and no fix was tried.
- A move into a directory that is being renamed (`mount/move_into_renamed_directory_detaches_submount.py`, in 3 of 6 runs). Probably the daemon has already found no mount below that directory.
- Without the stack, the daemon's own lookup can be blocked for 20 ms by another holder of the parent's lock. `load/other_pid_namespace_rename_detaches_submount.py` passed 12 of 12 runs, but stays an expected failure for that reason.
  A daemon that is not root has no stacks either. Beside three readers it lost the tmpfs in 6 of 6 runs, after 5 to 40 renames (`access/unprivileged_daemon_rename_detaches_submount.py`).
- The causes of the remaining unmounts in the table are not known.
- By reading: a mount in a namespace of which the daemon sees no process, and a kernel that does not yet keep the entry at EINTR.
