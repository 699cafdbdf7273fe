# A directory with a mount below it keeps its name

## Problem

If a revalidation gets any answer but the same node, EINTR or ENOMEM, `fuse_dentry_revalidate` fails, and `d_invalidate` detaches every mount below the entry. A tmpfs loses its content, without an error.

| Who renames | How it showed |
|---|---|
| The same host | A revalidation of the old name overlaps the rename. [Three fixes](../bugs/local-rename-detaches-submount.md) tried to recognize that request, and five scripts stayed open |
| Another host | It needs no race: B renames `job`, A calls `stat("job")`, and A's tmpfs below `job` is gone. Nobody had listed this |

The local scripts were no real checks either: six of them missed their race in four of four runs on Linux 7.3.

## Options

| Option | Outcome |
|---|---|
| Recognize more late revalidations | After `RENAME_EXCHANGE`, a late and a valid one have the same request and the same stack, and need different replies |
| Confirm the old name while a mount is below it | A program uses a name that another host has already seen removed: 458 of 74,130 renames |
| Refuse the rename (chosen) | A local file system permits it, so programs get a new EBUSY. No reply depends on a guess, and `RecentRenames` with its callers is deleted |

## On the same host

RENAME of a directory reads the mount tables, and follows each mount point's path through the mirror of the kernel's entries. It does not use the marks: they can be a second old, and a full pool has none.
A target with a mount further below is left to the pool, which gives ENOTEMPTY. Tools that publish a directory take that error for "already there".
The check ignores interrupts, since `fuse_rename_common` invalidates the entry after EINTR.

The time is in `/proc`. With about 700 processes, and tables of about 20 lines:

| For each process | µs |
|---|---|
| `readdir` alone | 0.4 |
| and `statx` of `root`, which identifies its table (chosen) | 2.0 |
| and `readlink` of `ns/mnt` | 2.5 |
| and the first line of `mountinfo` | 8.7 |
| and all of `mountinfo` | 20 |

The first version read one table for each root at every rename, and a prototype of it took 19 ms with 500 processes and many namespaces. Now each table stays open, and is read again only if `poll` reports a change.
With 500 processes and 50 further namespaces of 40 mounts, on a machine with a load average of 70, in three alternating runs of 600 renames:

| | Before | After |
|---|---|---|
| Rename of a directory, median | 0.046 to 0.052 ms | 1.62 to 1.67 ms |
| The same, 99th percentile | 0.17 to 0.19 ms | 3.1 to 3.5 ms |
| Rename of a file, median | 0.038 to 0.044 ms | 0.029 to 0.044 ms |
| CPU time of an idle daemon | 2.8 to 2.9 ms/s | 8.8 to 9.4 ms/s |

The tables are closed once a second, so a single rename after a pause also pays for reading them, which is most of the idle daemon's additional 6 ms.
A daemon whose kernel has no unpinned directory does not scan.

Two properties of `/proc` shaped the code:

- **An open table keeps its namespace and its root mount alive.** So the table of a chroot is not opened if an outer table covers it, or `umount` of that chroot would give EBUSY. The table of a namespace
  without the pool is closed at once, so that a paused daemon keeps no unrelated container's devices.
- **Following `/proc/PID/root` takes `exec_update_lock`** (`call_proc_get_link`), which `execve` holds while it closes files. The first version would have waited 5 s for a process that closes a file of a
  paused host, and then found no mounts. A scan now gives up on such a process after 20 ms, and reads its `mountinfo`, which needs no such lock. `blocked_exec_delays_directory_rename` tests that.

`listmount` with `NS_MNT_GET_NEXT` would need no scan of processes, but needs root and Linux 6.12.

## On other hosts

A thread of the daemon keeps a *mount mark*, an entry of a lock record, on each such directory and its ancestors. It wakes when the daemon's own table changes, and otherwise once a second.
While nothing changes, it does not access the pool. The transactions of `rename`, `rmdir` and `prune` load the marks of a directory, and those of files load nothing more. HTTP and the evictor remove no directories.

| Decision | Reason |
|---|---|
| The marker writes the directory's table slot | A rename writes that slot anyway, so it gains no word in its write set |
| A rename that ignores an expired host's mark writes that host's word | A renamer can pause until that host is live again |
| A mark has no handle | It would take a hazard slot for each directory. The daemon compares incarnations to restore its marks after a fence |
| A host's own marks stop only `prune` | `rm -r` directly after a container's exit must not meet a mark that is a second old |
| EBUSY comes at once | Waiting 2 s for a late unmount, as for ETXTBSY, would hold the kernel's rename lock meanwhile, and let a paused host delay others |
| A file that is a mount point gets no mark | Every publication and eviction would load one more key. Its ancestors are marked |
| The first host to join sets feature bit 512 | Setting it with the first mark would lock out older programs when some container starts |

## Tests

`tests/library/lock/mount_mark_test.cc` sets a mark, or renews a lease, before each pool operation of a rename. Its first version did so only before each batch, and passed without the first two decisions above, since a commit's batch also compares the read set. In `tests/regressions`, `mount/remote_rename_detaches_submount` covers a container, a mount on a file and the tools.
The twelve earlier scripts now require EBUSY, unchanged names, the file of the tmpfs, and a successful rename after the unmount. None needs a race to fail without the fix.

## What remains

- Another host's rename is not refused in the interval between a mount and its mark, and gets EBUSY for up to a second after a container's exit.
- A namespace without a process that the daemon may trace is not seen, nor is one that only a secondary thread has.
- A mount that is made between the local check and the kernel's move of the entry is not seen.

## A flag saves the lookup of the marks

At first, each rename and removal of a directory looked up its lock record, which scans two buckets. The crash point tests rejected that: a remote exchange of two directories took 2,478 pool accesses, against a limit of 2,000.

| Option | Exchange | Rename over a directory |
|---|--:|--:|
| Look up the marks, with a prefetch for the source | 2,478 | 2,351 |
| Prefetch for the target too, my first guess | 2,478 | 2,671 |
| No prefetch | 2,077 | 2,031 |
| Only if the inode has a flag that its first mark sets (chosen); equal to no check at all | 1,978 | 1,849 |

The mark already wrote the inode's slot, so the flag adds no word to its transaction. All eight flag bits were taken, but that of an immutable file has no meaning for a directory. Some older pools have it set, which costs only the lookup.

## How the daemon finds mounts in version 1.3

| Where the rename runs | How the daemon knows | Current |
|---|---|---|
| On the mount's host | It visits every process at each rename of a directory, which takes 1.6 ms with 500 processes | At once. A mount namespace that did not have the pool is read again within a second |
| On another host | The mount's host keeps a *mount mark* in the pool on the directory and its ancestors | Shortly after a mount or unmount in the daemon's mount namespace, and within about a second in another |
