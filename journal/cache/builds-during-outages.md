# Builds during an outage

## Problem

With the memory server gone, only ccache went on. Go exited with "file exists", sccache could not start, and Bazel was still
retrying 503s after 215 s. The target: each recipe ends at most 20 s after an uncached build, and no store is confirmed falsely.

## Options

`tests/tools/outage.sh` kills or pauses the server, before a build or from a step in its middle. The figures are the seconds beyond
an uncached build, as the worst of those four cases in one run. The machine had 32 cores and a load average of 70 to 160, so a
difference of 5 s is noise.

| Tool | Recipe | `--reconnect-timeout 15s` | `10s` |
|---|---|---|---|
| Bazel 9 | 404 in place of 503 for reads, default options | 26.9 | |
| | `--remote_retries=0` | 18.2, with a restart of the build | |
| | **and `--remote_download_all`** | 18.4 | 8.8 (Bazel 7: 7.7) |
| sccache 0.11 | A startup timeout of 30 s | Does not start | |
| | 404 in place of 503 | Does not start: the answer takes longer than its 10 s | |
| | **Both** | 16.5; 18.7 | 11.7 |
| ccache 4.14 | **`http:`**, unchanged | 16.9; 20.6 | 11.8 |
| Gradle 9 | **Unchanged** | 15.8; 22.4 | 4.4 |
| Go 1.26 | **`poolfs go-cache`** (`go-cache.md`), which has its own timeout of 5 s | 7.4; 12.3 | |

## Decisions

- **503 stays the default.** To a general client, 404 means absent. The first guess was that one option, "misses during an outage",
  would repair every tool. It does not repair Bazel, which also retries its uploads, and only sccache needs it. sccache cannot send
  a header, and a mount option would change the answers to every client, so the request is a prefix of the URL.
- **Bazel downloads every output.** Otherwise a hit is only a promise that the blob can be fetched later. Bazel 9 recovers by starting
  the build again, which costs time that grows with the build.
- **The set-up mounts with 10 s.** The default of 15 s passed at first, and missed the target in two of 16 cases of a second run.
- **Directories are a recipe only for mapped pools.** A mount cannot offer cache semantics: a failed `write` must be reported, and
  the tool decides whether that is fatal.

sccache's server stays read-only if it started during an outage. Only a false confirmation of its test upload would avoid that.

## What the tests of the tools cover in version 1.3

Each script in `tests/tools` runs its tool on three mounts at once, and compares the output with that
of a local run. For a cache, two hosts race to fill it, and the third must then have only hits.
Each runs inside a cache tree, with random eviction during its builds (for `GOCACHE`, between them). Those of `./dev test` mostly run outside one too.

| Tool | Checked | Command |
|---|---|---|
| ccache 4.7 | Shared directory, and `file:` and `http:` remote storage | `./dev test -L tools` |
| Go 1.19 | `GOCACHE`, with the standard library compiled into it, and the module cache | same |
| make, Ninja, GCC 12 | A build, then no-op and incremental builds on another host | same |
| GNU ld, gold, lld, mold | Linking, relinking, and running the output on another host | same |
| git 2.39 | Clone, concurrent pushes to one branch, `gc`, `fsck` | same |
| tar, `cp -a`, rsync | Modes, owners, times, holes, links, FIFOs, names that are not UTF-8 | same |
| CMake 3.25, `cp`, `strip`, `ln -f` | Writing to files that have been renamed | same |
| Bazel 7 and 9 | `--repository_cache`, with `--disk_cache` or `--remote_cache` | `sudo tests/tools/run-conda`, which installs from conda-forge |
| Gradle 9, sccache 0.11 | The HTTP build cache and the user home; WebDAV storage | same |
| Go 1.26 | `poolfs go-cache` | same |
| ccache 4.14, Bazel 7 and 9, Gradle 9, sccache 0.11, Go 1.26 | Each recipe with a token, while the server is killed or paused, before and during a build | same |
| cargo, npm, uv | Their caches, with Git dependencies for cargo and uv; incremental builds; `npm cache verify` | same |
| ccache, CMake, git, Go, Ninja | As above, in current versions | same |
| CMake, GCC 12, mold | poolfs builds itself and passes its library tests, with the pool as root directory | `sudo tests/tools/run-extended` |
