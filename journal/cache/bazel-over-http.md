# Bazel's caches over HTTP

## Action results

From version 7 on, Bazel fetches only the action result of an intermediate output. Its blobs aged, `prune` evicted them first, and a later
build failed with "Missing digest". The listener now checks and uses the blobs for each hit.

| option | verdict |
|---|---|
| Generated protobuf classes | Not built. They need `protoc`, a runtime, and a copy of the `.proto` files, for twelve field numbers |
| protozero | Chosen: headers only |
| Refuse content that does not parse | Not built. ccache's `layout=bazel` stores its own format under `ac/` |
| A thread for each blob's lookup | Not built. The server's work and the threads would grow with the blobs |
| 128 lookups in one batch | Chosen: 17 round trips for 505 blobs on a cold host, with the commits |
| Store the use half a second later, like a read | Not built. `prune` could evict the blob in between, and Bazel fetches it only minutes later |

The first batched version still took 518 round trips. It fetched every record, but a lookup skips its scan only if it also has a hint for the slot.

A blob that is replaced between its lookup and the commit of its use is looked up again, so that is no miss. An output directory that has only a
`root_directory_digest` was [not checked at first](../bugs/bazel-directory-digest-is-unchecked.md). Bazel 7 and 9 send a `tree_digest`.

## Digests

MB/s of CPU time on blocks of 1 MiB, in three runs, on a processor with SHA-NI and AVX-512:

| library | |
|---|---|
| SHA-256 of libsodium, which was linked already | 222, 208, 244 |
| SHA-256 of Nettle 3.8 | 1,179, 1,191, 1,258 |
| **SHA-256 of OpenSSL 3.0** | 1,381, 1,376, 1,379 |
| **BLAKE3 1.3.1** | 6,411, 6,483, 6,468 |

Debian 12 has no C library of BLAKE3. It has `b3sum`, which would cost a process for each blob, and `librust-blake3-dev`, which includes the authors' C and assembly
sources. With its dependencies that takes 10 MB and no Rust compiler, so the build compiles it from there. Use `libblake3` once the distribution has it.

A URL does not say which of the two a digest of 64 digits is. BLAKE3 reads the last MiB, and so a small blob, only after SHA-256 has failed. The earlier bytes
go through both, which adds 21% to the time of SHA-256, and overlaps with the write.

## Jobs that must not write

Hits of 6 actions with files, output directories and stdout, from a cache that `--disk_cache` had filled. Bazel 7.7.1 and 9.0.0 gave the same results.

| option | hits | verdict |
|---|---|---|
| A read-only bind mount | 0 | The kernel fails Bazel's touch with EROFS before the daemon sees it |
| A writable view that ignores touches and refuses the rest | | Not built. It is a second FUSE session with its own kernel caches, and reports success for a change that it has not made |
| overlayfs on the read-only bind mount | 6 | The touch copied all 14 MB to the upper directory. It needs a mount for each job, and overlayfs does not support changes of its lower directory |
| A second token on the same address | | Not built. Untrusted connections would displace trusted ones, and share their queue |
| **A second, read-only address** | 6 | Also serves the other tools, and the job needs no mount |

A disk cache has `cas/XX/DIGEST`, and HTTP has `cas/DIGEST`. Storing every `PUT` in the first form would make one cache of both, but a URL's path would no longer
be the file's path. So only a read-only listener tries the second layout, after a miss.
