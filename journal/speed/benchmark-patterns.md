# System call patterns of the benchmark

## Problem

`poolfs bench` had one pattern: a hit was open, read, `futimens`, close on one file. Over a memory server that is
7 round trips, but a real ccache hit takes 32. Work guided by the benchmark alone would miss what a build
waits for: path resolution in every call, `lstat`, `fstat`, the read at the end, and small reads.

The pattern remains the default, as `minimal`. `--pattern ccache` and `--pattern bazel` follow these traces.

## Traces

`strace` of conda-forge's builds, reduced to the calls on the cache. Names are shortened, and a count precedes
a repeated call.

### ccache 4.14

`CCACHE_REMOTE_STORAGE='file:remote|update-mtime=true' CCACHE_REMOTE_ONLY=1 ccache gcc -c a.c`. The manifest
is `72/13ab` and the result is `0c/0c34`. Real names have 38 characters.

```
hit    lstat(72/13ab)                              then the same for 0c/0c34,
       utimensat(72/13ab, NULL)                    with read(401518) = 401517
       open(72/13ab, O_RDONLY)
       fstat
       read(1189) = 1188                           the size plus 1, and at least 1024
       read(1) = 0
       close

miss   lstat(72/13ab) = ENOENT
       lstat(0c/0c34) = ENOENT                     after running the preprocessor

store  stat(0c)                                    then the same for 72/13ab,
       stat(CACHEDIR.TAG)                          with one write(1188)
       stat(0c)
       open(0c/0c34.tmp.pIM9wi.tmp, O_RDWR|O_CREAT|O_EXCL, 0600)
       fchmod(0644)
       fstat                                       by stdio
       write(401408)                               whole stdio buffers
       write(109)
       close
       rename(0c/0c34.tmp.pIM9wi.tmp, 0c/0c34)
```

### Bazel 7.7.1

`--disk_cache`, for an action with one output. Real names have 64 characters.

```
hit    utimensat(ac/86/86b9)
       open(ac/86/86b9, O_RDONLY), fstat, read(8192) = 304, read(8192) = 0, close
     2 utimensat(cas/e4/e4fd)
       open(cas/e4/e4fd, O_RDONLY), fstat
    12 read(8192) = 8192
       read(8192) = 1696, read(8192) = 0, close

miss   utimensat(ac/c2/c27a) = ENOENT

store  utimensat(cas/b6/b670) = ENOENT             the output; concurrently the same for the action
       open(tmp/UUID, O_WRONLY|O_CREAT|O_TRUNC)    and the command, and last for ac/c2/c27a
     8 write(8192)
       write(4464), close
       stat(cas/b6)
       rename(tmp/UUID, cas/b6/b670)
```

Bazel 9.0.0 has the same hit and miss, but reads 16 KiB at a time. Its store adds `fstat` and `fsync` for each
file, and omits the touch of the action result. It copies the output with `copy_file_range`, which fails with
EXDEV on a mount, and then with one `sendfile`. The pattern follows 7.7, whose smaller calls are the harder
case. A first version combined the reads of 7.7 with the store of 9.0, on the wrong guess that only the buffer size
had changed. Counting the requests of a real 3 MB store by 7.7 showed 370 writes.

## Differences from the tools

| Difference | Reason |
|---|---|
| Paths are relative to a descriptor of DIR | Calls must fail after an unmount. The lookups below the mount point are the same |
| `create` is a store like `publish` | Neither tool writes in place, and the default mix must work |
| A Bazel store writes a file that its touch found | Otherwise `race` would never replace a file |
| Bazel's three blobs are stored in sequence | A client is one thread. The counts are the same, but the latency is an upper bound |
| ccache's temporary names are 6 characters longer, and its `fcntl` calls for `FD_CLOEXEC` are omitted | No collision needs a retry. Those calls reach no file system |
| Metadata files have fixed sizes, from these traces | Real manifests grow with the number of headers |
| Eviction unlinks every file of an entry | ccache never evicts from remote storage, and the working set must be bounded |

## Baseline

`bench/round-trips.sh GENERATOR MEASURED`: one mount of a memory server on loopback, objects of 30,000 bytes,
about 300 operations for each figure. The server counts batches. An equally long run without operations is
subtracted, so the mean includes refills of space reservations but no heartbeat. Hits are repeated ones.
"Pinned" means every directory. The load generator was the same for both versions. Main is d548905.

Round trips over io_uring. Other runs, also over `/dev/fuse`, differed by at most 0.1 for a hit or a miss, and by
1.6 for a store.

| Pattern | Operation | bc2c8dd | Main | bc2c8dd, pinned | Main, pinned | FUSE requests | Pinned |
|---|---|---|---|---|---|---|---|
| `minimal` | hit | 7.0 | 7.0 | 5.0 | 5.0 | 8 | 6 |
| | miss | 3.0 | 3.0 | 1.0 | 1.0 | 3 | 1 |
| | store | 14.0 | 13.9 | 7.9 | 7.9 | 14 | 8 |
| `ccache` | hit | 32.0 | 32.0 | 20.0 | 20.0 | 34 | 22 |
| | miss | 6.0 | 6.0 | 2.0 | 2.0 | 6 | 2 |
| | store | 53.6 | 53.6 | 32.6 | 32.6 | 51 | 29 |
| `bazel` | hit | 36.0 | 35.9 | 21.0 | 21.0 | 38 | 23 |
| | miss | 4.0 | 3.9 | 1.0 | 1.0 | 4 | 1 |
| | store | 97.7 | 97.3 | 46.7 | 46.5 | 95 | 43 |

The FUSE requests are the same for both versions. They omit FORGET, which takes no round trip.

### The real tools

ccache 4.14 on the same kind of mount, with the cache in `MOUNT/cache/ccache` and `cache` pinned, as the recipe
has it. That leaves two unpinned directories in each path, as in the benchmark without pins. Each figure is the
minimum of 41 compilations, because idle traffic is not subtracted. The medians are up to 6 higher.

| Round trips | bc2c8dd | Main | bc2c8dd, pinned | Main, pinned | FUSE requests |
|---|---|---|---|---|---|
| Repeated hit | 32 | 32 | 20 | 20 | 34, pinned 22 |
| First hit on another host's entry | 38 | 38 | 26 | 26 | 34, pinned 22 |
| Miss and store | 57 | 57 | 32 | 35 | 57, pinned 31 to 32 |

The pattern's hit has exactly the real counts, and its miss and store have the real 6 + 51 requests. A real Bazel
7.7 build of one 30,000-byte output made 43 requests for a hit, and 104 for a miss and store. The pattern has 38
and 4 + 95. The other 5 belong to the two `stat` calls with which Bazel starts.

Of ccache's 32 round trips, 12 disappear with pins: each of its 6 path-based calls looks up two directories.

## Cost

The file system is unchanged. `minimal` makes the same system calls as before. Only the name that a miss looks
up now ends in `.o` instead of `.none`.
