# Checksums and repair

## The problem

A flipped bit in file data reached the reader unnoticed, and so did one in a record that stayed well-formed. `fsck` could repair nothing.

## Where a data checksum lives

| Option | Result |
|---|---|
| One for the file, in its inode | Free to fetch, but verifies no partial read, and a linker maps its inputs |
| One for each extent, in the 32 spare bits of its target | A read of 4 KiB would fetch the whole extent, and splitting an extent would have to read it |
| Beside the block, on its own member of a striped pool | One stripe would hold the checksums of 16,384 blocks, so its version would change with most writes and fail the readers' validation |
| **8 bytes for each block, in a region of member 0** | Chosen. It takes 0.2% of the data heap. The block's owner writes it with plain stores, so no transaction gains a word |

Only the last one was built. The lookup of a name fetches the checksums of the first four extents by dependent reads, so a fetch gains no round trip.
On a striped pool, a file in more pieces asks member 0 a second time, in parallel with the data.

A checksum stores the size that it covers. Padding each last block with zeros would send 2 KiB more for each file, and using the file's size
would make a truncation write data, which it must not (R8). The price is a second read for the last block of a truncated file.

The region changes the layout, so only `mkfs` can add it. A first design also gave new records of an old pool a checksum, with 0 for "none".
But a flipped bit in the kind byte moves the checksum's offset, often to a field that is 0. With one feature bit for the whole pool, no value means "none".

The format had reserved an index entry's block count for the checksum of its child. Dependent reads skip an index entry because that count is 0, so
the checksum went into 23 unused bits of the reference.

## Cost

A mapped pool, with and without `mkfs --no-checksums`, on a Xeon virtual machine at a load average of 140, which allowed no timing.

| Measure | Files of 11 kB | Files of 104 kB |
|---|---|---|
| Instructions below `PoolHandler::handle_request()`, by callgrind, for 200 publishes, 500 hits and 300 misses | 70.1 to 73.9 million: +5.4% | 138.3 to 165.8 million: +20% |
| Share of xxHash and the checksum functions in the CPU time of the daemon, `poolfs bench` and their system calls (`perf record -e cpu-clock`, one run of 5 s, `--sizes small` and `medium`) | 1.3% | 2.3% |

Nearly all of it is XXH3. Callgrind runs its AVX2 variant, and the processor its AVX-512 variant. The kernel, which callgrind does not count, has 60% of the time.
The profile does not attribute the cache miss for a checksum. A program that links the library has no kernel part, and was not measured.

Records use the `crc32` instruction, which takes 12 instructions for an inode with one extent. Its Hamming distance also makes one flipped bit correctable.

## Repair

The plan was to drop every damaged record. For a directory that loses a whole tree, and for a whiteout or a copied-up file it restores old content from the base image.
Trying each bit of the record until the checksum matches loses nothing, and is the same code for all kinds.
The corrected record is a new copy, committed like any change, so remote hosts drop their cached one.

The 23 bits of an extent node are weaker: for arbitrary damage of a 1 KiB node, one of its 8,192 bits seems to explain the mismatch in one case of 1,000.
So [other structures must confirm the correction](../bugs/repair-miscorrects-extent-node.md).

A record with more damage is dropped only if other structures prove that it belongs to an ordinary file: for an inode, a name whose inode number hashes to its slot, and for a name,
its listing slot and the directory's counts. Its extents cannot be trusted, so its blocks leak at first, and a later exact pass frees what has no owner.
Replacing the inode by an empty one and then unlinking it would be simpler, but a reader in between would get an empty file.

File data is not corrected, since a cache can compute it again.

## Found on the way

`File::read()` returned the bytes before a failed part as a short count, which its callers take for the end of the file.

The first repair removed a file with damaged data by its inode number, and so deleted one that a host had rewritten in place since the check. It now compares the content version.

## Every case of repair

The manual had these details at 3dff1cef, and now has a summary.

### Checking a pool

```sh
poolfs fsck /dev/shm/pool              # --json for scripts
poolfs fsck --data /dev/shm/pool       # also reads every file
poolfs fsck --repair /dev/shm/pool
```

`fsck` is safe on a mounted pool, and blocks no host. It finishes transactions that are in flight, as any
host would, and without `--repair` changes nothing else. A crash never makes it necessary. It needs about 130 bytes of memory
per file.

| exit status | meaning |
|---|---|
| 0 | Consistent: every unit of every heap has exactly one owner, and names, listings, counts and the base image agree. |
| 1 | Damaged, or not readable as a pool. Each error names the object, for up to 100 errors of a class. |
| 3 | Hosts kept writing for 4 s, so only each table entry by itself and the base image were checked. No error was found. |
| 4 | No error was found, but the file must be [accepted](../../docs/operations/maintenance.md#copies-and-power-loss) before it can be used. |

Damage comes from a stray write to the pool, faulty memory or a wrongly fenced host. A mount answers EIO
where it finds a damaged structure, and `status` exits with 1 for a damaged cache tree. A joining host logs and skips a host record whose reservations, removal
logs or other words are damaged, and `fence --powered-off` resets a record that `status` shows as `invalid`.

### Checksums and repair

In a new pool, records and file data have checksums, which every access verifies. A damaged block gives EIO on a mount, SIGBUS in a mapping,
and over HTTP status 503 or a truncated response. Replacing or removing the file still works.

`fsck --repair` takes a host record, and may run beside other hosts. It prints each change, and then checks the pool like `--data`.

| damage | `--repair` |
|---|---|
| A page of a running [replica](../../docs/operations/replication.md#damaged-pages), which `--data` also reports | First restores it from the other copy. Fails, and removes nothing, if that member has no backup, or if a page without records and file data is damaged in both copies |
| File data, or its checksum | Removes the file's names, unless it has changed since the check. A name from the base image is left for `rm` |
| A block of the checksum file that [`upgrade`](../../docs/operations/maintenance.md#upgrading-a-pool) adds to a base image | Computes it again, unless the 4 MiB of the image that it covers are damaged too |
| More than one bit in the inode of that file | Replaces the file. Earlier damage of the image is then no longer detected |
| One flipped bit in a record: an inode, a name, an extent node, a shard table, locks, extended attributes or a cache tree | Corrects it. In an extent node, only if [the file is inconsistent without that](../bugs/repair-miscorrects-extent-node.md) |
| More bits in the name of a base file or directory that has its original name again | Restores the name |
| More bits in any other name of a file that is no directory, or in its inode or an extent node unless it is from the base image | Removes the file, and frees its space once no other damage is left. This needs a pass during which no host writes |
| More bits in the usage record of a cache tree | Counts the tree again, as hosts also do, and frees the old record. The label and the event counts are lost |
| More bits in the record with a cache tree's budget | Reports it. That tree evicts nothing; remove it with `rm -r`, and repair again |
| Anything else | Reports it. Copy out what you need through a `--read-only` mount, and make a new pool |

Words, such as table slots, times and bitmaps, have no checksums. `fsck` compares most words with each other.
A pool from version 1.0 or from `mkfs --no-checksums` has none for records and file data, so `--data` and `--repair` refuse it. To get them, [copy it](../../docs/operations/export.md) into a new pool.
The base image of such a pool, or of one from version 1.1, gets its checksums from [`poolfs upgrade`](../../docs/operations/maintenance.md#upgrading-a-pool).
