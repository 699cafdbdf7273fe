# Review of the library and of the source tree

The first review was made by a model that had written the library tests and `prune`, but none of `txn`,
`alloc`, `host`, `overlay` or `fs`. It read those layers against rules R1 to R12, except the pool
checker, and tried each suspicion with a test. The rest of the tree was checked with tools only.

## Behaviour

Reading found no violation of a safety rule. It found three liveness defects, none of which a test of
results could see, and the comparison with tmpfs found two wrong times.

| finding | found by | before | after |
|---|---|---|---|
| A remote host backed off and then retried from hints that were older than its sleep, so backoff made the next conflict certain | reading | A TCP reader of a file written every 200 µs made no progress for 4 s, until the writer stopped | Four attempts per sleep: worst read 11 ms |
| Every ENOSPC and every round of `prune` emptied all retire rings, which restarts listings | reading | 137 restarts of one listing | 0; see [prune-design.md](../cache/prune-design.md) |
| A join could fail with EUSERS while a recoverer held the only available host record | reading | Not reproduced by the review | Reported and fixed |
| A `fallocate` that extends nothing kept the modification time and the setuid bit | tmpfs comparison | | As tmpfs |
| `truncate` to the same size set the modification time | tmpfs comparison | | As tmpfs |

Two suspicions were wrong:

- That `stat` or a listing would starve in a directory that six hosts change without pause, since both
  validate a word of every lane. The worst case was 16 ms, and 441 ms for `utimens` over TCP.
- That fragmentation would grow until the pool missed 95% fill. It levels off: content filled 99.5% of
  the data heap in the first turnover, 97.3% in the 23rd and 97.2% in the 95th. The loss is one block for
  each inode with more than 8 extents.

Left as they are:

- A handle remembers that it has held a lock, and gives EIO after a fence even if it holds none by then.
  Forgetting at the last unlock would race with another thread's lock through the same handle, and the
  error is on the safe side.
- A remote operation needs its words unchanged for a round trip, so a mapped host that rewrites one file
  without pause can delay a remote reader of that file without bound.

## Structure

| check | result |
|---|---|
| Layer order (`scripts/check-layers`) | Passes. `prune` included a header of `image` only for a thread pool, which moved to `common`. |
| One job per file | No source file exceeds 300 lines. `fs/list_directory.cc` held both the operation and the page and ring scan; the scan is now `fs/listing_scan.cc`. |
| Duplicated logic | A search for repeated runs of six lines gave 21 pairs, none of them logic in `src`: option lists, constants and test setup. A search by function name found what it missed: seconds were converted to a timestamp in three files, now in `common/timestamp.h`, and `mkfs` and `prune` needed the same progress line. |
| Dead code | `cppcheck --enable=unusedFunction` and a count of identifier uses found none. |

Small helpers that turn a failed system call into an exception remain separate in `tests/fuse` and
`tests/fault`.

## Second review: commands, services and packaging

A model that had written none of the code read the rest of `src`, the scripts and the packaging, and
ran the manual's commands from a fresh clone. The findings came from reading, and were then tried.

| finding | before | after |
|---|---|---|
| The server returns with a new pool of the same size, as after a reboot and the same `mkfs` | Mounts joined it with the old hash seed and image cache: two entries with one name, stale base content, 7 errors in `fsck` | EIO, and nothing is written |
| The server is down, a file is closed, and the mount gets SIGTERM | Still running after 20 s | Exits after the 10 s that leaving may take |
| The server dies during `status`, `fsck`, `fence` or `check-fabric` | Waited forever | Fails after 10 s |
| `prune --max-size 300`, `--max-age 7` or `1M` | Bytes, seconds and minutes, which empties a cache | Refused |
| `prune` through a read-only bind mount | Removed files, since the kernel checks no mount flag for an ioctl | `prune` and `pin` refuse. The ioctls themselves cannot tell |
| An empty `--token-file` or `--seal`, as from an unset variable | No token; the whole root sealed | Refused |
| A count with a leading zero, or `1.5M` | Octal; refused | One decimal parser for all counts |
| `mkfs` of a DAX device that does not exist | Taken for a pool file in `/dev` | Refused |
| `flock FILE poolfs mount ...` | The daemon held the lock for the life of the mount | It closes inherited descriptors |
| A locked file | An orphan in `status` | Counted as `fsck` counts |
| `fsck >/dev/full` | Exit status 0 | 1 |

The first one escaped the simulator and the fault test because both assume that the pool survives, and
the one test of a replaced pool changed its size. A pool ID in the handshake was the other possible fix,
but the server knows nothing of the format. A host already finds no record of itself in a new pool, so
only the channel that joins anew needs the extra read, and a host's reconnection costs no more.

The search for repeated lines again found no logic in `src`. Reading found short copies, now merged:
an interruptible sleep (4), raising the descriptor limit (2), a thread pool, the
`--metrics-listen` option and the host limit. No dead code was found, and no defect in the server's
handshake, frame bounds or revocation.

Left as they are:

- The reclaim ioctls need no permission, so a local user can restart the listings of all hosts.
- For about 20 ms after a killed server's exit, the kernel still holds its lock, and `mkfs --force` refuses.
- A host that cannot leave, because it was fenced or its pool is gone, leaves its state file in `/dev/shm`.
- `format` and `image` each have their own two-line check of a file type.
- The systemd units are verified, but have not run under systemd.
