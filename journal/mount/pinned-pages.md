# A direct read into a mapping

## Problem

`read(input, mapping, size)` on a direct-I/O file pins the mapping's pages and fills them later. `invalidate_inode_pages2`
removes a page from the cache whatever its reference count, so the data then arrives in a page that nothing writes back. Every
`read` of a mutable poolfs file is direct. [Locks and `stat`](daemon-self-waits.md) no longer invalidated, but much else did.

`tests/fuse/page_cache/pinned_page_test.cc` runs an action while another mount holds the READ. 16 of its 18 actions lost the data.

## Invalidations that the daemon controls

Function names are from Linux 6.12.

| Trigger | Cause | Now |
|---|---|---|
| `open` | `fuse_open` without `FOPEN_KEEP_CACHE` | The flag is set, and the daemon invalidates before its reply |
| Another host's write, and any new content version | The daemon invalidated the whole file | It compares the pool with its copy of each page |
| A new size in a reply | `fuse_change_attributes` | `FUSE_EXPLICIT_INVAL_DATA`; the daemon invalidates the page at the end |
| `chmod` or `utimens` after another host's append | `fuse_do_setattr` sees a new size | The reply has the kernel's size |
| `rename`, `link`, `lseek`, `utimens` | They save stores, and hold the lock that `fdatasync` needs | The daemon reads the page cache through a descriptor of its own |
| `fallocate` | The daemon invalidated the range | Only for a hole |

A needless comparison drops nothing, so the polling for a local change in progress is gone. So is the 5 ms pause that stood for the end
of a write-back: a cached page has the stores, and the kernel sends the READ of a missing one only after its WRITE.
The price is a read of every copied page, up to 256 MiB, after another host's change.

| Rejected from the kernel's source | Reason |
|---|---|
| `FUSE_NOTIFY_STORE` of 0 bytes, to raise the size | A wrong guess: `fuse_write_update_attr` needs a count above 0, and one byte can overwrite a store |
| `FUSE_NOTIFY_RETRIEVE`, to save stores | It stops at each missing page, and shows neither a READ nor a WRITE in progress |
| `sync_file_range`, which needs no lock | Before Linux 6.16 it does not wait for the WRITEs |

## Invalidations by the kernel

| Call | Kernel | Request before it |
|---|---|---|
| `mmap` of a direct-I/O handle | `fuse_file_mmap` drops all pages | None |
| `write` | `fuse_direct_io` drops the pages of the range | None |
| `truncate` to another size | `fuse_do_setattr` drops all pages | SETATTR, whose reply must have the new size |
| `copy_file_range` | `__fuse_copy_file_range` discards the pages of the range, even dirty ones | COPY_FILE_RANGE |

The last one also lost plain stores to the rest of its first and last page. A target that is open `O_RDWR` now gets EOPNOTSUPP, and the kernel splices.
Doing that only for a claimed target lost stores once under load: the first fault came between the reply and the discard.

For the others, `invalidate_complete_folio2` keeps only a page that is dirty after its write-back, and it holds the lock that
dirtying needs. Nothing tells the daemon of a pin: the page's WRITE looks like that after a store of an equal value.

| Option | Outcome |
|---|---|
| Before the reply, store the data at the buffer's address through `/proc/PID/mem`, until a read shows it (chosen) | Exact for a synchronous read from the same mount. Its three tests failed on all four transports before |
| No `FOPEN_DIRECT_IO` for the handles that are opened during a claim | Tried. Their `mmap` lost nothing, but their `read` missed another host's write, which breaks P2. Earlier handles would still drop |
| `FOPEN_PASSTHROUGH`, so that `mmap` uses another inode | Not built. It needs root and Linux 6.9, and every open of the inode must use it (`fuse_file_io_open`) |
| Fail the write-back of a page that is dirty but unchanged | Not built. A `memset` of zeros looks the same |
| Keep the written pages in a pipe, and report one that changes after its removal | Not built. Nothing shows when a pin has ended, so it needs a timeout; the program loads old bytes before any report; and before Linux 6.16 the page can be gone when its WRITE arrives |

That store could follow the return of the call. [Inspecting a caller](caller-inspection.md) has the correction, and the current costs.

While a process has a claimed file mapped, its `pread` of 4 KiB takes about 25 µs instead of 13. Reading 32 MiB into a mapping and
saving it took 194 to 340 ms instead of 166 to 203 (mapped pool, load average 50). Other processes pay one read of their
`/proc/PID/maps` after each fault on a claimed file, and nothing while no file is claimed.

**Open.** The daemon does not learn the buffer of an AIO or io_uring read, of a direct read from another mount, or of a process that is 32-bit or
that it may not trace. Such a read still loses a page, without an error, to a concurrent `mmap` or `truncate`, and to a write to that page.
The fix belongs in the kernel: `fuse_file_mmap` and `fuse_do_setattr` should skip pinned pages, as `invalidate_mapping_pages` does.
