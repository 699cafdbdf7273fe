# A mapping's write-back replaced appended records with zeros

**Who found it.** Independent testing of the mount's fixes.

**How it showed.** Processes on two hosts stored into a mapped header, and appended records. Some confirmed records became zeros in the pool, and no call failed.

**Cause.** The kernel zeroes a cached page beyond a size that it has or had. A READ had served data beyond that size, so the write-back took the zeros for stores.

1. `fuse_change_attributes` truncates the pages at each new size, also a larger one, without the inode's lock. That waits for the page of a READ, while a write or another reply raises the size.
2. On Linux 7.3, `iomap_writeback_handle_eof` zeroes the page beyond the kernel's size, which lags behind the daemon's replies. If the size grows before the WRITE is sent, that includes the zeros.

**Fix.**

- A READ serves all data, and marks the bytes that the kernel may still zero: those beyond the size at its arrival, or beyond that of a refresh in progress. A zero there is no store, and the page is dropped when the size grows.
- A local extension waits for the lookup of a refresh with a smaller size. After the timeout of 1 s, the marks still protect the pool.
- Only a refresh changes the size of a file that is open `O_RDWR` and has had a READ. A READ that waited for the mapping lock had not counted as a page.
- From Linux 6.16 on, a READ of bytes whose size is unconfirmed reads the kernel's size. If that is older, a tail that is all zeros from there on is no store. A WRITE that ends inside a page marks the rest.

**Failed attempts.** The first three measures alone moved the first loss from round 6 to rounds 77 to 144; a trace of the requests then showed cause 2. Marking every byte of an unconfirmed extension was rejected: it would drop a zero that a program stores right after its own append.

**Tests.** In `tests/regressions/mount/`: `mapped_header_zeroes_appended_records.py`, `refresh_zeroes_page_of_waiting_fault.py`, and `zero_store_after_append_is_saved.py` for the opposite mistake. `WritableMappingTest` checks both rules without a race.

**Cost.** Not measured. An extending write can wait for one lookup. From Linux 6.16 on, the first fault on just appended bytes makes one lookup.

**That fix was incomplete.** A [lookup](lookup-beside-first-fault-zeroes-appended-data.md) and a [resize](resize-beside-fault-zeroes-appended-data.md) still zeroed unmarked bytes.
And a store of zero into a marked byte was dropped without an error.

**Second fix.** A marked byte that is zero in a dirty page now fails the saving with EIO. The byte is still not saved, since the kernel's zero and a store's arrive in the same WRITE.
`WritableMappingTest` expects that error. It can be a false one, also on one host: six processes that stored and appended got none in 108 rounds of 480 appends.

Both of its cases, `ZerosBeyondTheVisibleSizeAreNoStores` and `OnlyAZeroedTailBeyondTheOldSizeIsNoStore`, were seen to fail without either fix.
If `find_original` ignores `has_ambiguous_zero`, they get no EIO. If `copy_zeroed_bytes` does nothing, they also find the kernel's zeros in the file.
