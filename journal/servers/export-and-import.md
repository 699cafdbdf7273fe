# Export and import

A pool cannot grow or move to another machine, so both cost the whole cache. `tar` on a mount is no answer: it can
mix two versions of a file, its reads count as uses, it loses budgets and immutability, and it waits for each round trip.

## The stream

It is pax, through libarchive, so that a backup stays readable without poolfs. tar has no checksum of content or pax records,
and libarchive accepts a stream that ends between two entries. So each entry has a checksum that is seeded with the previous one, and
a trailer ends the stream. libarchive writes custom records only as extended attributes, which explains their names.

## One version of each file

A header holds the size and the checksum, and cannot be retracted. So a file is read completely first, and is read again if its
content version has changed. Below 1 MiB the second attempt is one atomic read, so no writer can starve it. Locking out writers was
rejected, since no host may wait for another. Files above 16 MiB are buffered in a mapped temporary file, which gives both
commands one code path, at the price of a further copy. Reading immutable files twice would avoid that, and was not tried.

## Restoring attributes

The first plan was to use only `FileSystem`. But nothing there sets a last use, and every publication in a cache tree makes the file
an immutable cache entry, so an imported Git repository would have become evictable. `Restorer` creates a file with all its
attributes in one transaction. It joins as a second host; as members of `FileSystem`, its calls would save that record.

A new directory inherits its tree and its independence. One that had been moved in has neither, so the import creates it in an ancestor and moves it too.

A wrong guess: `lookup()` seemed to return all attributes, but omits the last use. The round-trip test found zeros, and each name now
also takes a `get_attributes()`.

## Speed

[The manual](../../docs/operations/export.md#cost) has the times. Ten times the input took 4 to 9 times as long. The thread counts (8 mapped, 64 remote), the batch sizes
and the shuffling of names across directories were chosen by reasoning, and were not measured separately, nor over a real network.

Small files through a memory server were ten times slower than on a mapped pool, and I suspected sequential round trips. But coalescing left only 0.6 requests for each file.
The 64 threads contended for the one mutex of the host's word cache, which every loaded word takes. Each map of the metadata cache now has up to 64 shards.

| Idle machine with 32 CPUs, loopback | One mutex | Shards |
|---|---|---|
| Import of 100,000 files of 8 KiB, one run | 16.0 s, with 452 s of system time | 4.2 s, with 27 s |
| Their export | 5.5 s | 5.5 s |
| One mount with 16 clients, operations/s in three runs | 11,300–11,400 | 11,700–12,100 |

## A smaller pool

An import of 40,000 entries with 312 MiB into 166 MiB of data blocks kept 149, 152 and 164 MiB in three runs. With only 560 entries, 2 of 21 runs on a mapped pool
kept none. Each thread that found the pool full evicted 32 entries or more; [that step is now smaller](../cache/automatic-eviction.md#a-small-tree-on-a-full-pool).

## What is copied, and the speed of version 1.1

The manual had these details at 3dff1cef, and now has a summary. Commit a0f333c7 recorded the times.

### What is copied

| kept | not kept |
|---|---|
| regular files, directories, symbolic links, hard links, FIFOs and device nodes | sockets, locks and inode numbers |
| owners, modes, extended attributes, access and modification times, the [last use](../../docs/guide/prune.md#last-use) and the [origin](../../docs/guide/prune.md#removing-poisoned-entries) | change times, and the origin of directories and images |
| [cache trees](../../docs/guide/cache-trees.md) with their budgets, independent directories, immutability, and which files `PUT` has stored | the counters of hits and misses |
| pins, except those of sealed directories | the positions of holes. Each aligned 4 KiB of zeros becomes a hole |

A budget is copied in bytes, also one that was given as a percentage. In a larger pool, run `cache create --max-size` again.

An [image](../../docs/guide/images.md#backups-and-damage) is always exported, as one file.

### The base image

Unsealed files of the [base image](../../docs/guide/base-image.md) are exported as they are now, and imported as ordinary files. Sealed subtrees are omitted,
since only `mkfs` can seal: create the new pool with the same `--base` and `--seal`. Base files that you had removed then exist again.
A base directory that holds a hard link to a sealed file cannot be removed, so it is renamed to `.base-*` if the stream has something else at its path.

If the base directory is lost, extract the seals and their ancestors as root, create the new pool from those, and import with the sealed files. In this example, `opt/gcc` is sealed:

```sh
mkdir base
poolfs export --include-sealed OLD_POOL |
  tar -xp --delay-directory-restore -C base --no-recursion ./ ./opt --recursion ./opt/gcc
```

After `poolfs mkfs NEW_POOL --size SIZE --base base --seal opt/gcc`:

```sh
poolfs export --include-sealed OLD_POOL | poolfs import NEW_POOL
```

**Use `--include-sealed` whenever the new base directory is not the original one.** An export without it also omits the hard links to sealed files that the base image has outside the seals. With it, they become ordinary copies.

### Cost

`export` takes one host record, and `import` two. A file above 16 MiB passes through `$TMPDIR`, which needs room for the largest file during an export,
and for the three largest and 256 MiB during an import. A file that with its holes would take more than half of the free space there becomes a sparse entry, which version 1.1 cannot import. Smaller files take up to 1 GiB of memory.

These are single runs of version 1.1, whose export did not scan the table: `poolfs import POOL < FILE` and `poolfs export POOL > FILE`, with `FILE` on tmpfs, on a shared 32-core virtual machine
at a load average of 190. The memory server is on loopback. On an idle machine, the 100,000 files take 4.2 s to import through the server, and 5.5 s to export.

| files | import, mapped | export, mapped | import, server | export, server |
|---|---|---|---|---|
| 10,000 of 8 KiB | 0.5 s | 0.5 s | 2.6 s | 1.7 s |
| 100,000 of 8 KiB | 2.1 s | 3.0 s | 21.2 s | 13.5 s |
| 2 of 50 MB | 0.4 s | 0.4 s | 0.5 s | 0.5 s |
| 20 of 50 MB | 2.0 s | 3.4 s | 1.8 s | 4.0 s |
