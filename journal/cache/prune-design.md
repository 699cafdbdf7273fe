# How prune evicts without coordination

## Problem

The pool fills in about a day, and the file system never evicts. Eviction must survive the loss of the
host that runs it, so several hosts run it. Two pruners that each see "10% too full" and each remove
10% remove 20%. A pruner must also not remove an object that was republished or hit after it looked,
which may be minutes earlier in a large tree.

## Options for several pruners

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| One leader, by `flock` | A paused leader stops eviction for a whole lease, 120 s. |
| Each takes the names with its own hash | Needs a membership list, and a dead member's share is never evicted. |
| Measure after every file | A request per file, and orphans count as used for their grace period. |
| **Same order, and a missing victim counts as evicted** | Chosen. No shared state. |

All pruners sort by (last use, inode number) and evict a prefix, so they do the same work and not
additional work. The order of two steps matters for `--min-free`. Measured before the scan, the deficit
includes files that another pruner removes before the scan sees them, and those are evicted twice.
Measured after the scan and after reclaiming orphans, a file can only be counted twice as freed, which
evicts too little, and the next round corrects that. In `SimultaneousPrunersEvictWhatOneWould`, four
pruners end within 2 points of a 50% target, and with exactly the expected files for `--max-size`.

The cost is duplicate requests: each pruner tries each victim.

## Last use

The first version took the later of the access and modification times; `last-use.md` has what replaced
that. The change time would make a whole cache look new after `chmod -R`, but it is part of
the unlink condition. That broke hard links on paper: removing the first name changes the change time
of the second. For a file with several links, the change time is read again just before the removal.

## Scanning ahead

The first `--watch` kept its list until it ran out and then scanned again. The guess was that a scan is
short against the free tenth of the pool. With `bench/prune-turnover.sh` that tenth lasts 0.7 s, and
both pruners run out at the same moment, precisely because they agree on the order.

| `--watch` | failed writes in 90 s | load average at the start |
|---|---|---|
| scan when the list is empty (commit "Add poolfs prune") | 3,346 and 2,802 | 100 and 116 |
| scan in the background when it is half used | 0 and 0 | 79 and 87 |

The machine was shared, so the loads differ. Over TCP the same machine reached only 3.6 turnovers in
that time, also with no ENOSPC. The test in CI waits for free space between bursts, so that it does not
depend on speed, and covers ten turnovers on both backends.

## Reclaiming restarted listings

Measuring first called `reclaim_space()`, which also empties every retire ring. A listing whose ring
entries are released starts again, and a pruner's own scan is a listing. Listing 300,000 entries over
TCP took 0.5 s alone. With a reclaim every 50 ms it restarted 137 times and ended only when the
reclaims stopped. Reclaiming only orphans gives 0 restarts. Rings are now released only when records are
the scarce resource, so a pool that is short of records can still restart long listings.

## Threads

Three runs each, in ms, on four directories of empty files, at a load average of 85 to 100:

| | scan, 1 thread | scan, 8 threads | scan and remove, 1 | scan and remove, 8 |
|---|---|---|---|---|
| mapped, 40,000 files | 1,387 to 1,822 | 414 to 431 | 2,659 to 3,008 | 844 to 1,239 |
| loopback TCP, 8,000 files | 1,349 to 2,306 | 992 to 1,239 | 2,844 to 3,798 | 2,790 to 3,252 |

The guess was that TCP would gain most. On loopback with no idle core it gained least. It was not
measured on a real network.

## One directory for each entry

The first version left all directories. On a 128 MiB pool with one 11 kB file in each, the listing
pages ran out at 3,849 entries and 40% of the data blocks, and each `prune --min-free 20%` then left
826 more empty directories. An entry takes five records and 16/15 pages, so the default is now a page
for every four records. The same pool holds 6,551 entries, and three rounds each replaced 1,315.

Removing every directory that `prune` empties was the first plan. But the oldest file of a cache is often
a crashed publisher's leftover in a staging directory, which is otherwise empty most of the time. So an
emptied directory goes only if it has not changed since its files' last use.

## "No file is left to evict" on a full cache

A pass that took over a finished background scan counted it as new, and did not scan again when that
list ran out. The scan could be from when the cache was nearly empty. A pass within the pause between
scans reported the same without looking. Now only a scan that starts within the pass supports the message.

## Depth

Each directory was opened by its whole path: to list it, to read its files' states, to evict, and once more
as the parent of a removed directory. The kernel looks up every component, so 200 nested directories took
81,207 lookups (`PruneRequestsTest.OneDeepChain`, which now allows 1,200), and a path above 4,095 bytes was never pruned.

| option | verdict |
|---|---|
| a descriptor for every ancestor | depth × threads descriptors; and an open directory holds a pool lock that other hosts compete for |
| one descriptor, and `..` to go up | after a rename, `..` leads out of the tree, so each step needs a request to check the inode |
| a shared LRU cache of descriptors, breadth first as before | a level wider than the cache misses on every directory |
| **a cursor per thread, depth first**: `O_PATH` descriptors of the nearest ancestors, and of exponentially fewer above | chosen, and the only one built |

The cursor helps only if each phase keeps to one subtree, so all three changed order. The scan gives each thread a
stack, eviction sorts by preorder index, and whoever empties a directory removes its parent next. Removal in rounds,
one level of all chains at a time, would have stayed quadratic.

| | before | after |
|---|---|---|
| `PROGRAMS=prune bench/listings.sh mmap 1x1000x1`, three runs | 22 s | 0.49 to 0.64 s |
| round trips to scan a directory of 5 files over TCP | 56 | 28 |

The second row comes mostly from reading the states of up to 512 files while the directory is open for its listing,
which halves the OPENDIR requests. Dependent reads landed between the two measurements, and have a share in it.

## Exact rules in version 1.3

A directory that is moved during a scan causes another scan, and exit status 1 after eight. A user's run notices that only for the user's own directories.

`--min-free` concerns the whole pool, and evicts only files that hold some of a scarce resource. If
only data blocks are scarce, an empty file stays, and so does one with a hard link outside the
directory. If other files fill the pool, `prune` evicts all that helps, and then reports that the
target is not met.

- The host is the one whose daemon created the file, also for a `PUT` from another machine. The user of a `PUT` is the one that it [acts as](../../docs/guide/http.md).
- An entry that was stored with a token of the pool has that token in place of a user, and `origin` prints `token:NAME`. Revoke a leaked token before you remove its entries.
- A file stores a 32-bit hash of the host's name. Once other hosts have taken its host records, `origin` prints that hash, as in `id:0123abcd`. `--created-on` accepts both forms.
- Files of the base image and of version 1.0 have no origin, and never match. `origin` prints dashes for them.
- Entries that are moved meanwhile cause further scans, and exit status 1 if those do not catch up.
- For the root of a cache tree, exit status 0 means that no matching entry from before the command remains, whoever runs it. A matching file that a mount hides gives exit status 1.
- For any other directory, the status is also 1 if a matching file elsewhere is renamed or linked during each scan, or if directories keep moving while such a file exists. A user's run can then miss an entry that keeps moving, if it or its directory is another user's. The same holds for a file with links in two trees.
- To verify this, the daemon tells any user the inode numbers of the matching files in a tree, also of those in private directories, but no name.
- From Linux 6.6 on, `stat` shows the time as the file's birth time.

A file from format 1 has none until its first use. The later of its access and modification times
stands in, but never later than its change time. A time in the future counts as the oldest.

Besides files that are open or in use, `prune` leaves:

- every file that is not an entry, such as a part of an extracted archive or a tool's configuration. It reports their number,
  their size and the largest;
- FIFOs, sockets and device nodes;
- files that came from the base image, whose removal frees no image space and costs a whiteout.
  They do not count towards `--max-size`, even if they were modified;
- whatever a symbolic link points to, and anything mounted below the directory;
- a file that is open on any host, or that was used, replaced or moved since `prune` looked at it. The
  comparison is part of the transaction that removes the name.

A directory that `PUT` has filled is removed with its last entry. Otherwise only independent directories are removed:

| an empty one is removed | if |
|---|---|
| at once | `prune` evicted its last file, and it has not changed since that file's last use |
| after an hour without change, or after `--max-age` if that is shorter | always |
| after a second without change, before any file | 32 or more are empty, and a resource other than the data blocks is scarce |

A publisher that is just about to create a file in it gets ENOENT, which for a cache is one lost
store. `--dry-run` leaves directories out. These always stay:

- the pruned directory, the topmost directory of a cache tree or of a declaration, pinned directories, and those from the base image;
- fan-out directories: those named by one or two hexadecimal digits, where most of their sibling
  directories are too, and `ac`, `cas`, `lock` and `tmp`;
- a directory that is writable for users who could not create it again in its parent, and a private one that `PUT` would create again with a wider mode.

Any number of hosts may prune one directory at once, and together they remove what one would. They
share no state, so a pruner may be killed or paused at any point. Run `--watch` on two hosts to
survive the failure of one.

Every `--interval` (1 s), `--min-free` is checked with one request, and met from the files of the
latest scan. The next scan runs in the background once half of those are gone. `--max-size` and
`--max-age` need a new scan for each check, and those scans take at most a tenth of the time.

Choose a `--min-free` that the hosts cannot write within a few intervals, nor during the first scan
if the pool is already full when `prune` starts.

A watching pruner logs at most one summary and one warning a minute. It outlasts an outage of the memory server, and exits if the mount goes away or the pool is replaced;
[installation.md](../../docs/guide/installation.md) has a systemd unit that restarts it.

A run prints a summary, and shows progress on stderr. `--dry-run` and `--verbose` first print one
path per line, with control characters as `\xNN`. For `--min-free`, a dry run estimates what each
file frees, where a real run measures.

A scan makes one request per file and keeps 88 bytes plus the name of each in memory; `--watch`
holds up to two scans. If an entry or a directory has vanished meanwhile, another scan checks whether it was only renamed. If any directory of the pool was moved meanwhile, a scan of the pool's table checks whether one was missed. With `--created-*`, the directory is scanned at least twice, and so is the pool's table, with one pool operation for each directory and matching file of the pool. Each scan then makes one more request per directory. A removal is one request, which also reads the open files of all hosts. Both run on `--jobs` threads (8); raise it when the
pool is behind a memory server, where each request waits for the network.
[Limits](../core/time-at-scale.md#figures-from-before-version-13) has measured times.
A directory is opened relative to its parent, so its depth adds almost no cost and has no limit.

The commit of this run was not recorded:

`bench/prune-turnover.sh` runs `poolfs bench` at 20,000 operations per second, with objects of 104 kB on
average, on four mounts of a 3 GiB pool. Two of them run `--min-free 10% --watch --interval 100ms`. In
90 s the pool turns over 12.8 times and ends 90% full, with no ENOSPC (32-core AMD EPYC virtual
machine).
