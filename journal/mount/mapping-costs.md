# False conflicts and unbounded costs of mappings

Timings are from a machine with 32 cores and a load of 80 to 140. 72d6f97 has the code that is called old here.

## A claim that outlived its mapping

Two hosts that open, lock, map, unmap and close in turn got SIGBUS: the next waiter's descriptor kept its host's claim. An invalidation
would allow a release, but [drops pinned pages](pinned-pages.md). `POSIX_FADV_DONTNEED` on the daemon's own descriptor skips every page that is mapped,
pinned or dirty. If a read then finds no page, the next store needs a READ, and the claim can end.

The first version tried that twice a second, and at the eight unlocks after each fault. The guess that a futile attempt is cheap was
wrong: the kernel then calls `lru_add_drain_all`, and four attempts took up to 490 ms; 21 unlocks beside 900 mapped files took over 45 s. Now the
first two unlocks of a mapping try, for four files at most, and so does a RELEASE. Otherwise the waiting host restamps the inode, which the periodic update notices.

## The SIGBUS that stays

A fault through a read-only descriptor needs the claim if any process of the host has the file open `O_RDWR`. That descriptor may have a
mapping, since `mmap` sends no request, and the mapping can store into the page without one. Both programs send the same requests.

| Option | Outcome |
|---|---|
| Claim and reserve at the write-back of such a page | Until then two hosts store into different copies, which is how SQLite lost rows. No call may be left to report it |
| Search `/proc/*/maps` for a writable mapping | Misses other PID namespaces and a concurrent `fork`, and waits for `mmap_lock` in a background request |
| Another kernel inode for read-only opens | The lookup chooses the inode before the flags are known, and the mappings of one host would no longer agree |

## Memory

The old limit invalidated the older half of the pages from the update thread. A writer outran it, and a rename of 800 MiB waited up to 30 s.
A READ cannot wait for an invalidation, which may need its page.

A copy has the same bytes as the pool unless another host writes, and that is [an error](lost-stores.md) anyway. So the oldest copies become 128-bit hashes,
and the write-back restores one from the pool. No page is dropped, so the limit no longer endangers a pinned one.
Filling 1 GiB takes 348 to 443 MiB in the whole daemon, and that rename 0.9 s. An entry of about 100 bytes stays for each page.

## The lock of the root directory

The daemon looked up its hidden names in the root directory, whose lock a rename there holds while it waits for the daemon. The names are now in a hidden directory.

| Four processes map, `stat` and rename in the root for 6 s | Files | Slowest |
|---|---|---|
| Old | 7 to 37 | 4 to 8 s |
| Now | 3,169 to 3,803 | 0.03 s |

`open_by_handle_at` needs no directory, but needs root. A permanent descriptor of the root would follow a moved mount point, but would keep
the mount alive. The daemon searches the mount table instead, when the original path fails.

## Locks

A lock may protect any file, so taking one checks every file that has pages, and releasing one saves every writable mapping.
Median of a `flock` and its unlock over TCP, beside 900 mapped files. Without them it is 0.13 to 0.19 ms.

| Each row includes the previous ones | Opened `O_RDONLY` | Opened `O_RDWR` |
|---|---|---|
| Old: a round trip and a call of `fdatasync` in another thread for each file | 23 to 26 ms | 57 to 73 ms |
| One transaction on hints for 512 inodes, and one task for all write-backs | 4.1 to 5.2 | 6.5 |
| In its place, one batch that loads one word for each file | 0.4 to 0.6 | 4.5 to 7.2 |
| A shared list of the files, and one system call for each instead of two | 0.5 to 0.7 | 2.1 to 6.7 |

The rest is cache misses in the kernel. It has no call that waits for all dirty pages of a FUSE mount: `syncfs` does not wait for the WRITEs.
`fdatasync` now sends a request, so the daemon calls `sync_file_range`. Before Linux 6.16 that does not wait either, but a direct read of 0 bytes does.
A daemon without root keeps no descriptor, and opens each file at each unlock.
