# One kernel inode for each file

## Problem

A node ID stood for one name of a file, and was the address of a node. So two hard links were two kernel inodes, with two pipes, two
page caches and no ETXTBSY. A file handle opened another file in 44 of 50 tries, once its ID had been reused.

## Node IDs

The ID is now the inode number, which is never reused. [That was rejected before](fuse-interface.md#node-ids), for a race
of `rename`. The counterexample stands, but it is recognizable: one thread's two consecutive lookups return one inode under two names, of
which the first is gone. Only that lookup gets an *alias*, a second ID. Aliases also serve a directory whose entry the kernel
cannot move, because it would form a loop, is marked as removed, or a rename holds the lock.

## A directory that another host has moved

`..` and `getcwd` follow the kernel's `d_parent` pointers (`follow_dotdot` in `fs/namei.c`, `prepend_path` in `fs/d_path.c`), and send no
request that names the parent.

| Option | Outcome |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` on the old name | Unhashes the entry: `getcwd` fails, the mounts below are detached, and `..` is still the old parent |
| A new ID for the new name | The same, for every process that is inside |
| The daemon looks up the new path on its own mount (chosen) | `d_splice_alias` moves the existing entry, with everything below it |

It does so when the directory gets a GETATTR or OPENDIR without a preceding lookup, and in the background. Every rename of a directory lists the
global move word, so one load shows that nothing has moved. The background repair first also replaced an alias, and so
detached the directory that a request had just repaired; only the emulated guests were slow enough to show it.
They also showed a rename that failed with ESTALE. A revalidation takes no lock, so its result can be older than a rename by the same host, and the
daemon then had another parent than the kernel. A lookup that overlaps a rename now leaves the position unconfirmed.

## A lookup that fails

On Linux 6.1 and 6.12, `fuse_dentry_revalidate` takes every error but ENOMEM and EINTR for a removed name. So `--allow-other` leaves the search
permission to the kernel. A known directory whose lookup fails for another reason is confirmed, and the thread's next request gets the error.

## flock on a directory

`fuse_dir_operations` has no `flock`, so the kernel grants the lock alone, and the daemon sees only OPENDIR and RELEASEDIR.

| Option | Outcome |
|---|---|
| OPENDIR waits for a lock in the pool | A paused host would stall every `ls` |
| Poll `/proc/locks` | Both hosts have the lock by then |
| The host holds the pool's lock, or else a `flock` of its own in the kernel (chosen) | Exclusion holds, and only a program that locks ever waits |
| The same, with a shared mode | Two hosts that each wait to upgrade deadlock, since neither daemon can see what its programs ask for |

The price is that `LOCK_NB` can fail while another host merely has the directory open.

## A running program

The kernel counts the writers and executions of its own host. An OPEN for `execve` now also sets a shared mark in the pool, one for each host
and file, and only an open for writing of a file with an execute bit looks for it. 1,000 runs of `true` from a mapped pool took 1.6 to 2.1 s,
against 1.8 to 2.0 s before (three alternating runs, on a loaded machine). The reverse check, for a writer that was there first, would need a
mark for every open for writing, on the path of every publish. It was not built.

## A repair that races with a local rename

`MovedDirectoryCanBeRenamedWhileOtherRenamesRun` failed twice in one CI run: `getcwd` gave ENOENT after a `stat` of `.`. About 800 further runs passed.
The background repair was the only other actor, so its interval was cut to 1 ms, with 12 tests on 6 CPUs. Then 8 of 496 runs failed.

Reading found two ways. A repair took the mirror's word while another one was changing the kernel's entries, or after its own failed lookup. And a lookup between a rename's commit and `move_name()`
attached the directory under the target, where it was then taken for the replaced one. With both closed, 432 of 432 such runs pass. They were not tried separately.
