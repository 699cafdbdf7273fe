# Time at scale

These measurements checked that no cost grows faster than the size of a file or directory. They are from 72d6f97 or earlier.

## Listings

| `poolfs_library_bench listing --hosts 1,4`, 100,000 entries, ms | mapped | loopback | 4 ms round trip |
|---|---|---|---|
| first listing | 12 to 19 | 33 to 52 | 132 to 170 |
| repeated, unchanged | 0.02 | 0.2 | 4.6 |
| repeated, after 100 renames | 0.8 to 1.6 | 2.2 to 3.4 | 56 to 59 |
| first, while 4 mapped hosts rename all entries in a loop | 31 to 38 | 92 to 145 | 735 to 785 |

| `bench/listings.sh mmap SHAPE` | shape | time |
|---|---|---|
| `rm -rf`, or Go's `os.RemoveAll`, of 100,000 entries | `1x1x100000` | 3.5 to 4.4 s |
| `os.RemoveAll` of a million entries | `1x1x1000000` | 36 s |
| `prune` of 1,000 nested directories | `1x1000x1` | 0.5 to 0.6 s |

Both tables are from a 32-core AMD EPYC virtual machine at a load average of about 30.

## Large files and directories

`bench/limits.sh` writes through one mount and reads and verifies through another, with ordinary
tools. These times are from one run over io_uring on a 32-core AMD EPYC virtual machine at a load
average of about 90, so read the ratios: ten times the work takes at most about
eleven times as long.

| case | a tenth | full size |
|---|---|---|
| 10 GiB file: write | 0.54 s | 5.6 s |
| 10 GiB file: read | 0.22 s | 2.2 s |
| 10 GiB file: `rm`, which frees in the background | 4 ms | 5 ms |
| 1 TiB sparse file: create, `cp`, remove | 27 ms | 23 ms |
| 1 million entries in one directory: `xargs touch` | 7.1 s | 80 s |
| 1 million entries: list | 0.17 s | 0.72 s |
| 1 million entries: `prune`, scan only | 0.81 s | 7.3 s |
| 1 million entries: `prune`, scan and remove all | 1.7 s | 18 s |

## Figures from before version 1.3

The time for a large file or directory is proportional to its size. These figures are from a busy 32-core AMD EPYC virtual machine, with a mapped pool:

| case | time | command |
|---|---|---|
| Write a 10 GiB file; read it on another mount | 5.6 s; 2.2 s | `bench/limits.sh` |
| Remove it, which frees in the background | 5 ms | same |
| Create a million entries in one directory; list them; `prune` them | 80 s; 0.7 s; 18 s | same |
| Remove a million entries with Go's `os.RemoveAll` | 36 s | `bench/listings.sh mmap 1x1x1000000` |
| First listing of 100,000 entries; repeated, if unchanged | 12 to 19 ms; 0.02 ms | `poolfs_library_bench listing --hosts 1,4` |

A host's first `readdir` of a directory reads all of it, even if the program needs one entry: the listing is a
[snapshot](../../docs/internals/design.md#listings). It takes 32 bytes plus the name for each entry, shared by all handles. A later listing
reads the changes, or 17 bytes for each entry if a writer has removed more names than its removal log holds.
On a pool with no free record or listing page, a listing that has restarted four times makes all changes wait, for up to 0.27 s in each attempt.
