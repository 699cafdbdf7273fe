# Images

## Problem

`mkfs` fixes the base image, but a farm changes toolchains weekly and sources daily. A build with a new compiler took 11 s from local disk, and 205 s
from an ordinary directory of a replicated pool. An *image* is one immutable pool file in the base image's format, attached to a name, which kernels cache like a seal.
No command offers images yet.

## The writer

`ImageStream` writes the data at a fixed offset of a sparse file, and the metadata last. So a tar stream takes one pass, and the format is unchanged.

| Question | Decision |
|---|---|
| Add entries to `ImagePlan` directly? | No. Its lookups are linear in a directory's size, and it cannot drop an inode. `tar -r` repeats paths, so `ArchiveTree` applies tar's rules to a hash table first |
| Strip a leading `/`, as tar does? | No. An absolute path, `..` and a path through a symbolic link are refused by name. Link targets are not restricted, since root file systems have absolute ones |
| A stream that ends between two entries | libarchive reports a normal end, so a killed `git archive` could have published half a tree. The reader requires that the end-of-archive marker was consumed |
| All of libarchive's filters? | Only gzip, bzip2, xz, zstd and lz4, since others run external programs |

The tests use GNU tar, gzip, xz and `git archive`. `docker export` and the other compressors were not run.

| `add_image()` on a mapped pool, validation included; load average 190 on 32 cores | Seconds, three alternating runs | CPU seconds | `cp -a` to tmpfs, seconds |
|---|---|---|---|
| `/usr/lib/gcc`, 240 MiB | 0.71, 0.25, 0.17 | 0.23, 0.16, 0.15 | 0.43, 0.26, 0.21 |
| `/usr/include`, 298 MiB | 1.83, 0.56, 0.82 | 0.74, 0.44, 0.43 | 1.36, 1.22, 1.88 |
| A tar stream of 50,000 files, one run | 0.24 | 0.20, with 68 MB resident | |
| The same with 500,000 | 3.10 | 2.39, with 276 MB resident | |

## Attaching an image

`src/fs/images/` adds, lists, holds and removes images. A name record refers directly to the image's root, whose inode number is `{index: 30, inode: 30}`.
Such a number counts as a base inode, so it gets the behaviour of a seal. Only the five places that read the base image dispatch on the index.

| Question | Decision |
|---|---|
| How is a fetch validated? | As any read of a file: by the attempt, with the image's record in its read set. A guard word outside the transaction would need its own rules for helping and for stripes |
| State per image on each host? | None. Each access opens an `ImageReader` over two shared chunk caches, whose keys include the index. Nothing needs invalidation, since no index is reused |
| How are images found? | Global word 7 heads a list through the records. Probing every index, as for cache trees, would grow with each daily image |
| `st_ino` | A range from 3 × 2³⁰ on, whose start rotates with the index. That needs no stored cursor |
| How does a host keep an image? | It opens the image's file with `O_PATH`. The hazard slot and the eviction mark then work unchanged |
| Who may add one? | Only user 0, since an image can have a set-user-ID file of any owner |

The simulator stops a host at every access of an addition, a removal, a hold, a read and an unpin. Those tests fail without the eviction mark, without the write of the pin word,
and if the scan skips expired hosts. At first they missed that last defect, since a frozen clock expires nobody.

**Feature bit 8192 is reserved, but is neither set nor supported.** A program that accepted the bit today would later join a pool with images, and its mount
would cache their names without holding them. The bit belongs in the commit that registers the commands.

## A host that was declared dead

A mount holds an image from before its first reply until the kernel has sent FORGET for the root. The recovery of a dead host frees its hazard slots,
but its kernel may still run, behind a partition or with a stopped daemon, and answers `stat` from its cache.

Other hosts cannot tell such a machine from one that is powered off, and a cached lookup sends no message. So if they may ever see the name
absent without evidence from that machine, a later lookup there is stale. Only three things avoid that: no caching, a clock, or waiting for the evidence.

| Option | Outcome |
|---|---|
| An uncached name | 4,000 `stat` calls took 5.6 s at 1 ms |
| A timeout on the name, which the removal outwaits | Safety would depend on the clock of a paused virtual machine, and the timeout starts only when the kernel applies the reply |
| The whole removal waits for evidence | One killed host keeps the space until an operator acts |
| Only the name waits (chosen) | See below |

The recovery copies each hold of the dead host into the image's record, as a *lost holder*, before it frees the host record. A removal that finds only lost holders
*revokes* the image: it frees the blocks, but keeps the record and the name. Lookups of that name fail with an error other than ENOENT, and it cannot be reused.
So no host observes anything that contradicts the dead host's cache, and that host's own fetches fail. The name goes with the last lost holder, which ends
when its daemon has rejoined and received FORGET, when its machine has rebooted, or when the operator states that the mount is gone.
The exit of the daemon is no evidence, since a disconnected mount keeps its cached names.

`specs/image_removal.pml` verifies this with expiry, fencing and recovery, and detects eight seeded defects. It corrected the first version of the code, whose scan skipped
dead hosts: until its recovery has copied the hold, a dead host must count too.

## Next steps

1. Lost holders and the revoked state. Today the recovery of a host ends its holds.
2. The mount. It calls `hold_image()` before it returns any node of an image, counts the lookups of the root, and releases the hold after FORGET and the last close.
   Its node IDs must be checked for inode numbers above 2³⁰. A *retiring* flag in the record makes idle mounts invalidate the name, and
   `SubmountMonitor::has_mount_in_tree()` must cover sealed trees first.
3. Speed. Each access validates the record, which is a round trip, and reads the header again. A holder can skip both. Reads have not been timed.
4. `export` and `import`, as one sparse entry that `add_image()` takes as its source; `status`; the image validator in `fsck`, which today runs only before the publication;
   `fsck --repair` for a damaged record, name or file of an image.
5. Tests of `cache create`, eviction and `prune` on an ancestor of an image, and of images on a striped pool.
6. `add` must pause above 92% use while eviction progresses. It now has only the throttling of any write.
7. The checksum of a compressed stream. libarchive 3.6 accepted a gzip stream with a changed byte and a wrong CRC, and the reader stops before the trailer of any compressor.
8. The commands with progress, feature bit 8192, and the manual. The errors of `scan_source_directory()` still speak of the base image.
