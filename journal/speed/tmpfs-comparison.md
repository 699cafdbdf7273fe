# Comparing two mounts with tmpfs

## Problem

The property test used only `pread`, `pwrite` and path operations, which bypass the kernel's cached
size and pages. The wrong results of bc2c8dd were in the calls that use them. Two mounts cannot equal
tmpfs for arbitrary sequences of those calls, because a page fault or a store sends no request.

## Options

| Option | Result |
|---|---|
| `msync` and `fstat` on both hosts around every call | Not built. No write would meet an outdated size, and no store another host's write |
| Add a call only if the operation uses the bytes that another host has changed | Chosen: `tests/library/visibility_model.h`. It picks among all calls that a rule names, and reads sizes and inode numbers from tmpfs, because `fstat` on a mount updates the cache under test |

Three temporary defects measured the test, on `MatchesTmpfsOnSharedFiles/mmap_uring`:

| Defect | Random offsets, 12 sequences | Adjacent changes and `futimens`, 30 sequences |
|---|---|---|
| `pwritev2` flags are ignored | Sequence 9 | Sequence 14 |
| Write-back saves whole pages | Missed | Sequence 6 |
| Write-back overwrites an explicit mtime | Missed | Sequence 14 |

Random ranges rarely share a page without overlapping. `utimensat` looks the file up, which saves the
stores first, so only `futimens` reaches the third defect.

RapidCheck's shrinking removed at most one run of operations in 20 s, since each attempt starts two
mounts. Halving the length of the removed run usually reaches 3 to 15 operations in 30 s.

## Wrong guesses

- `sendfile` bypasses the page cache. On Linux 7.3 it reads pages, and so claims a file that is open
  `O_RDWR`, like a page fault.
- tmpfs is right about the mtime. A store sets it only at a page fault, and `truncate` to the same
  size only if the file has pages.

## Found and fixed

`tests/fuse/page_cache/outdated_size_test.cc` has the shrunk sequences.

| Result | Cause |
|---|---|
| A lock left the size outdated | After its last close, a file still counted as having pages, but was no longer in the set of such files |
| An io_uring `RWF_APPEND` wrote into another host's hole | A write into a hole was assumed to be no append |
| A large append overwrote another host's data | A larger former size hid that a request was a later part, so it committed first |
| EAGAIN from AIO | A write inside the file completes after `io_submit` has returned, so the thread was in another call |
| EAGAIN from an io_uring `RWF_NOAPPEND` write | Every offset between two sizes counted as ambiguous |

## Found at 03b805a

Of 120 searches of 60 sequences, 100 passed, 15 ended at the first row and 5 at the next two.

| Result | Cause | Outcome |
|---|---|---|
| A store just after another host's `utimensat` leaves the mtime unchanged | The daemon cannot tell whether a store into a cached page preceded that call | [Write-back advances it](../mount/mappings.md#write-back) |
| `futimens` gives the new owner EPERM after another host's `chown` | The kernel checks its cached owner, and sends no request | Right after `open` or `fstat`, and refreshed in the background |
| So do `chmod` and `link` of a file that has pages | The lookup's invalidation made the kernel drop the attributes in its reply | A lookup no longer invalidates |
| `rename(x, x)` gives a user without write permission EACCES once, after another host has moved the directory | Probably the second lookup of `x` gets an alias, so the kernel sees two inodes | [Fixed since](../bugs/rename-to-same-name-after-move-gives-eacces.md) |
