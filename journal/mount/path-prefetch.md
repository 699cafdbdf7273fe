# One round trip for each system call

The prefetch was [deleted](#why-it-was-deleted). Commit 72d6f97 is the last release that has it.

## Problem

The kernel sends a LOOKUP for each name, and then a GETATTR or an OPEN. Each took a round trip: 32 for a ccache hit.
A request says neither which call it serves, nor whether another will follow.

## Options

| Option | Verdict |
|---|---|
| Answer lookups from hints, and validate them with the last request | Not exact. `O_PATH`, `readlink` of a non-link (which `realpath` uses), `mkdir` of an existing name and a walk into another mount have no last request |
| The same, only where `/proc/TID/syscall` shows that a request will follow | Not built. A stale hint needs ESTALE, which the kernel retries only once, and evicted objects make that common. A hinted size would also reach the kernel |
| Read the path at the first request, resolve all of it, and answer the others from that (chosen) | Every answer is from an instant during the call. Without the path, each request just takes its own round trip |

A change takes two round trips, since the kernel's own checks (a read-only bind mount, a security module) come between its lookups and its request.

| Round trips, 32 KiB | Before, 2 directories deep | Before, pinned | Now, 5 deep | Now, in a cache tree |
|---|---|---|---|---|
| Miss | 3 | 1 | 1 | 1 |
| Repeated fetch | 7 | 5 | 3 | 2 |
| First fetch | 10 | 8 | 4 | 3 |
| Publish | 13 | 7 | 5 | 5 |

The last two columns include [dependent reads](../servers/dependent-reads.md). In a profile of the main job, `pread` of `/proc` and `process_vm_readv` were
2.0 and 1.3 of the 123 parts that all system calls took.

## What could go wrong, found by reasoning

| Hazard | Rule |
|---|---|
| A call ends early, and the thread's next call asks for an unused result | Each use reads the call's registers and paths again |
| A loop repeats the identical call | A result is used once, so the repetition's first request finds nothing and discards the rest |
| Another thread extends the file after the prefetch. The kernel takes the later reply for the newer one, shrinks the file, and drops dirty pages | A result whose size or permissions differ from the latest reply is not used |
| Another thread creates the directory after the prefetch. ENOENT would make the kernel drop its entry, and break `getcwd` there | `RecentNames` remembers the latest reply for each name |

`PathPrefetchTest` forces each of these.

## What a review found

"A result is used once" did not hold for a repetition's first request. In each case the kernel had ended the first call with ENOTDIR.

| Unused result that answered the repetition | Fix |
|---|---|
| The second use of an open's last name, kept for a replaced entry | It needs the kernel not to have the node, which a notification shows. Dropping that use would repeat the whole prefetch |
| The same name in the second path of a rename | It needs the walk of the first path to be complete |
| With `--allow-other`, the start directory's attributes, which hid a revoked search permission | They answer only the start of a path |

The test of the fourth rule passed without `RecentNames`, because the kernel looks the name up again. It now counts the LOOKUPs.

| Round trips of a publish with `--allow-other` | |
|---|---|
| One prefetched result for each expected GETATTR | 10 |
| Any number of checks on a directory after the first | 9 |
| No check for a move of a directory that this call has looked up (3), and the CREATE answers the new file's check (1) | 5 |

## Why it was deleted

Two more faults appeared. A cached name left a prefetched lookup unused, which then answered the next `readlink`. And `stat("src/lib/..")` got
the partial attributes of the lookup of `src`. The second is easy to fix. The first was the fourth of its kind, so I looked for a rule that
proves two requests to be from one call.

| Rule | Counterexample |
|---|---|
| Equal registers and paths | A loop |
| A counter of the thread | `/proc` counts only reads and writes. Context switches count requests, not calls |
| The request is exactly the next one that the kernel must send | The kernel need not: a mount point, a security module or a cached name comes between |
| A repetition must start with the first request, which discards the rest | `fstatat(fd, "b/b")` leaves the pool at a mount on `b`. After `dup2` of the covered directory, the same call starts with the second request |
| Also no repeated name, no `..` and no second path | A changed symbolic link or bind mount outside the pool enters the path in the middle |
| Only an OPEN or GETATTR of a node that no descriptor can refer to | None found, but it needs the purpose of every earlier LOOKUP of the node, and serves only a first fetch. Not built |

The path is of no use as a hint either, since dependent reads give a cold LOOKUP one round trip. So the daemon no longer reads it.
`RepeatedCallTest` keeps the counterexamples.

| Round trips, `bench/round-trips.sh`: hit, miss, publish | 72d6f97 | Now |
|---|---|---|
| `minimal`, pinned cache tree | 2.5, 1, 5.9 | 3.5, 1, 6.9 |
| `ccache`, pinned cache tree | 10, 2, 25.7 | 14, 2, 29.6 |
| `bazel`, pinned cache tree | 9.8, 0.8, 37.1 | 11.9, 0.9, 40.5 |
| `minimal`, no pins | 3, 1, 6 | 6, 3, 12.9 |
| `ccache`, no pins | 14, 2, 25.8 | 30, 6, 51.2 |
| `bazel`, no pins | 16.9, 1, 37.4 | 34, 3.9, 92.2 |

In a pinned directory, the kernel holds the directory's lock for two round trips of a create (LOOKUP, CREATE) and three of a rename.
Only facts about the current request are safe to use. For example, the LOOKUP of an `O_EXCL` create could answer ENOENT at once, since
the CREATE checks it, but a read-only bind mount would then give EROFS for an existing name.

### Permission checks

With `--allow-other`, the kernel sends a GETATTR for each directory of a path, pinned or not. The prefetch had answered those. A check uses only the mode
and the owner, which a pin fixes, but `stat` sends the same request and needs current times.

| Evidence of a check | Verdict |
|---|---|
| The system call is no `stat` | Exact, but a miss is usually a `stat` |
| The path's last name is not the directory's | A symbolic link or a bind mount can lead there |
| `fuse_permission` is in `/proc/TID/stack` (chosen) | A fact about this request alone. Without root, or if the kernel renames that function, the check takes its round trip |

| Pinned directories | 72d6f97 | No prefetch | With the stack |
|---|---|---|---|
| Round trips of a miss, repeated fetch and publish, 5 deep | 1, 2, 5 | 7, 10, 28 | 1, 4, 7 |
| Median miss, 3 deep, through a proxy with a round trip of about 0.6 ms | | 2.9–3.2 ms | 1.1–1.4 ms |
| The same on loopback, io_uring | | 0.21–0.69 ms | 0.57–0.67 ms |

The times are from three alternating runs on an overloaded machine. An inspection costs about 0.1 ms there, so it loses on loopback.
