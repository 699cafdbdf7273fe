# Images

## Problem

`mkfs` fixes the base image, but a farm changes toolchains weekly and sources daily. A build with a new compiler took 11 s from local disk, and 205 s
from an ordinary directory of a replicated pool. An *image* is one immutable pool file in the base image's format, attached to a name, which kernels cache like a seal.
[The manual](../../docs/guide/images.md) describes the commands.

## The writer

`ImageStream` writes the data at a fixed offset of a sparse file, and the metadata last. So a tar stream takes one pass, and the format is unchanged.

| Question | Decision |
|---|---|
| Add entries to `ImagePlan` directly? | No. Its lookups are linear in a directory's size, and it cannot drop an inode. `tar -r` repeats paths, so `ArchiveTree` applies tar's rules to a hash table first |
| Strip a leading `/`, as tar does? | No. An absolute path, `..` and a path through a symbolic link are refused by name. Link targets are not restricted, since root file systems have absolute ones |
| A stream that ends between two entries | libarchive reports a normal end, so a killed `git archive` could have published half a tree. The reader requires that the end-of-archive marker was consumed |
| All of libarchive's filters? | Only gzip, bzip2, xz, zstd and lz4, since others run external programs |
| The checksum of a compressed stream | libarchive 3.6 accepted a gzip stream with a changed byte and a wrong CRC, and its tar reader stops before the trailer of any compressor. zlib's `gzread()` accepted a stream without its trailer whose output was a multiple of the buffer, so `GzipReader` calls `inflate()` itself. A second libarchive handle in raw format decompresses the rest, and is read to its end |

The tests use GNU tar, gzip, xz and `git archive`. bzip2, zstd and lz4 were run once, each also with a cut and a changed trailer. `docker export` was not run.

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
| State per image on each host? | Only the record of a held image. Each access opens an `ImageReader` over two shared chunk caches, whose keys include the index. Nothing needs invalidation, since no index is reused |
| How are images found? | Global word 7 heads a list through the records. Probing every index, as for cache trees, would grow with each daily image |
| `st_ino` | A range from 3 × 2³⁰ on, whose start rotates with the index. That needs no stored cursor |
| How does a host keep an image? | It opens the image's file with `O_PATH`. The hazard slot and the eviction mark then work unchanged |
| Who may add one? | Only user 0, since an image can have a set-user-ID file of any owner |

The simulator stops a host at every access of an addition, a removal, a hold, a read and an unpin. Those tests fail without the eviction mark, without the write of the pin word,
and if the scan skips expired hosts. At first they missed that last defect, since a frozen clock expires nobody.

The feature has two bits, 8192 and 32768. A host sets them in a live pool by one CAS, and the superblock's checksum by a second, so the checksum without them must be valid too.
With a single bit, a flip of that bit would pass that check.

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

A removal that finds only *lost holders*, whose hosts have been recovered, *revokes* the image: it frees the blocks, but keeps the record and the name. Lookups of that name give ESTALE,
and it cannot be reused. So no host observes anything that contradicts the dead host's cache, and that host's own fetches fail. The name goes with the last lost holder.
ESTALE needed no change in `export`, `prune` or `cache create`, which already skip an entry that gives it.

### Who records a lost holder

| Option | Outcome |
|---|---|
| The recovery copies the dead host's hazard slots into the images' records (the first plan, and the first model) | Not built. `poolfs fence` and every join recover a host without a file system, and clear its slots at once. The recovery would have to allocate on a full pool, and a hazard slot does not say which kernel it stands for |
| Each mount adds itself to the image's record in advance | 1,000 hosts would write one word at once, which every reader validates, and a record holds 126 of them |
| One record for each image and host index | A removal would probe every host index, and a machine that has rebooted would not find its own |
| Each mount adds itself in advance, to one of 32 holder records (chosen) | Recovery is unchanged: a lost holder is one whose hazard slot is gone. The first use of an image costs one commit, and needs a free record |

A removal writes the guards of all 32 records (R2). Without that, a holder whose hazard slot a recovery has just cleared could commit after the removal.

### Evidence that a holder is gone

The exit of the daemon is none, since a disconnected mount keeps its cached names. Nor is the end of the connection, which an abort causes too. The device number does not identify
a superblock, since the next mount usually gets the same one. But a FUSE superblock has an entry in `/sys/class/bdi` for as long as it exists, and sysfs gives each entry a new inode number.
So a holder is a boot ID and that inode number. A daemon checks it at its exit, each new mount checks those of its machine, and so does `remove`.
A reboot shows as another boot ID with the same machine ID and host name.

`specs/image_removal.pml` verifies this with expiry, fencing, recovery and a rejoin, and detects nine seeded defects. It corrected the first version of the code, whose scan skipped
dead hosts: until its recovery, a dead host must count too.

## The mount

| Question | Decision |
|---|---|
| Count the lookups of the root, or of all nodes? | All. `open_by_handle_at()` gives the kernel a node without its ancestors. It is one counter for each image, since a node ID contains the index |
| Who releases the hold? | A thread of its own, since FORGET must not block |
| How does a mount learn of a removal? | It loads the list of images every 2 s, in one round trip, and only while it holds one |
| When does the idle time start? | At the last close, but not before the mount has seen the retirement. The first version used only the close. A job on a long-idle host could then resolve the link from the kernel's cache, and lose the image before its first open |
| How does the kernel forget an image? | It drops only unused entries. The first version invalidated the image's name, which [detached mounts](../bugs/image-removal-detaches-mount.md) |
| `poolfs run` and the library | They hold nothing, since they cache no name. Each of their attempts validates the image's record, unless the daemon's mount holds the image. HTTP serves no sealed tree |

## Measurements

The toolchain is GCC 12 with `/usr/include`: 28,239 inodes and 486 MiB. The machine had a load average of 45 to 65 on 32 cores, so CPU times vary by a third between runs.

Four mounts of one memory server compiled a file without pause, while that toolchain was added, switched to and removed three times with `--idle 3s`. All 277 objects were equal to the local one, and the use returned from 984 to 498 MiB each time.

| Removal | Seconds | Result |
|---|--:|---|
| All hosts running | 5.6 | Removed |
| One daemon stopped for 25 s | 28.6 | Removed after it resumed |
| One daemon killed | 4.5 | Revoked |

A serial build of six C++ files, at a round trip of 1.03 ms over `/dev/fuse`. Each cell has the wall seconds, and the CPU seconds of the compilers. A fresh host is a new mount.

| Toolchain | Run 1 | Run 2 | Run 3 | Requests beyond the 20 per second of an idle mount |
|---|---|---|---|--:|
| Local disk | 3.42, 3.32 | 3.42, 3.34 | 4.66, 4.63 | |
| Image, fresh host | 4.38, 3.49 | 4.68, 3.81 | 4.45, 3.88 | 330 |
| Image, warm | 3.86, 3.75 | 3.92, 3.76 | 4.26, 4.18 | 0 |
| `--allow-other` and a bind mount, fresh host | 4.14, 3.49 | 4.18, 3.56 | 4.22, 3.64 | 315 |
| The same, warm | 3.21, 3.17 | 3.68, 3.60 | 3.78, 3.71 | 0 |

The raw ratios to local disk are 0.95 to 1.37 for a fresh host and 0.91 to 1.15 warm, so the noise spans the targets of 1.3 and 1.1. The time in which no compiler runs is steadier:
a warm build adds at most 0.08 s to it, and a fresh one 0.5 to 0.8 s, which is up to 24%. That cost is paid once per host, so it weighs less in a longer build.
A warm build sends nothing because a holder does not validate the image's record. Before, every open and every read did.

The same build from a seal and from an image of one pool, at 1.05 ms and a load average of 72 to 79. The requests include the 7 per second that an idle mount sent at that commit, or about 35 in each build.

| Toolchain | Requests of a fresh host, three runs | Requests when warm | Seconds of a fresh host | Seconds when warm |
|---|---|---|---|---|
| Local disk | | | | 4.96, 5.07, 4.13 |
| Seal | 319, 322, 317 | 33, 31, 35 | 5.68, 5.95, 5.42 | 4.62, 4.70, 5.05 |
| Image | 377, 371, 373 | 35, 38, 37 | 6.03, 5.34, 5.84 | 4.89, 4.98, 4.75 |
| Image, `--allow-other` and a bind mount | 357, 359, 357 | 41, 38, 38 | 5.53, 5.65, 5.32 | 5.41, 5.10, 4.97 |

| `poolfs image add` on a mapped pool | Seconds, three alternating runs | CPU seconds | Resident, with the pool's pages |
|---|---|---|--:|
| `cp -a` of the toolchain to tmpfs | 0.94, 0.79, 0.82 | 0.77, 0.78, 0.77 | |
| The toolchain | 0.46, 0.37, 0.43 | 0.40, 0.41, 0.43 | 543 MB |
| A tar file of 50,000 files | 0.12, 0.12, 0.16 | 0.12, 0.11, 0.12 | 73 MB |
| The same with 500,000 | 1.34, 1.41, 1.49 | 1.33, 1.39, 1.35 | 274 MB |

256 mounts of a pool with four stripe members read a new file of 8 MiB at once, in 0.8 s. The members sent 610, 556, 601 and 600 MiB.
Member 0 executed 12,500 batches and each other one about 3,200, since it has all metadata, the holders' commits and the heartbeats. The removal then took 2.0 s.

Adding 235 MiB to a pool of 1 GiB that a cache tree kept at 90% raised the use to at most 92.3%. In a pool without evictable entries, the pause costs 3 s once.

## Export

An image is one sparse entry with the bytes of its file, which `add_image()` validates like any source. A tree of entries would have needed an image writer inside `import`, and a way to mark the subtree's end.
The flag of such an entry is covered by the stream's checksum, so an older version stops there, and creates no file of 64 GiB.

`fsck --repair` corrects a flipped bit in the records of an image as in any other. It drops neither a name nor a record of an image that has wider damage, just as it drops no directory.
`remove` works with damaged data, extents or metadata of the image, and with a damaged inode of its file.

## On a quiet machine

`python3 -m comparison.images` in `bench/`, five rounds of the six files at a round trip of 1 ms:

| Toolchain | Seconds | Median, to local disk | Target |
|---|---|--:|--:|
| Local disk | 4.50 to 4.69 | | |
| Image, fresh host | 5.30 to 5.65 | 1.23 | 1.3 |
| Image, warm | 4.76 to 5.04 | 1.07 | 1.1 |
| `--allow-other` and a bind mount, fresh host | 5.27 to 5.52 | 1.21 | 1.3 |
| The same, warm | 4.68 to 5.24 | 1.07 | 1.1 |

A fresh host pays about a second once, so a shorter build has a higher ratio: one file alone had 2.1, on a loaded machine.
256 mounts of a pool with four partitions then read a new image of 32 MiB at once. The servers sent 2,496, 2,493, 2,489 and 2,496 MiB.

## Details and figures from the development of version 1.3

`add` refuses a truncated stream, one with a wrong checksum of its compression, and one that starts with a global pax header for owners or times. It also refuses an entry with an absolute path, with `..` or with a path through a symbolic link, and names that entry.

An image cannot be changed, renamed or evicted, and no budget counts it. Two images share no data.
Hosts [evict](../../docs/guide/eviction.md) cache entries to make room for a new one, until their trees have half of the pool. While the pool is over 92% full and eviction makes progress, `add` pauses.
A pool can have 1,024 images. A mount needs one free record, and sometimes one free block, when it first uses an image, and otherwise gets ENOSPC.

`remove` first marks the image as *retiring*, which changes no result. Each mount that has used the image notices that within 2 s. From then on, it releases the image once it has had no open file or directory there for `--idle`.
The name and the space go once every mount has done so. After its release, a mount starts another idle period only at an open, so `ls -l` of the parent does not prolong the removal.
Before Linux 6.18, each attempt to release an image also drops the kernel's cache of all other images and seals.

At a round trip of 1 ms, six C++ files compile in 1.23 times the time from local disk on a fresh host, and in 1.07 times afterwards. The readers of a large image use all servers evenly.
`python3 -m comparison.images`, run as root in `bench/`, measures both; these figures are from a 32-core AMD EPYC machine.
