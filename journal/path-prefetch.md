# One round trip for each system call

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

The last two columns include [dependent reads](dependent-reads.md). In a profile of the main job, `pread` of `/proc` and `process_vm_readv` were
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
