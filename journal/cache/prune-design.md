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
