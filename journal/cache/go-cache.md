# Go's build cache

This entry describes b65b642. [Pins](../bugs/go-command-fails-at-descriptor-limit.md) and [local hits](../bugs/go-cache-restores-poisoned-entry.md) have changed since.

## Problem

With `GOCACHE` in the pool, a warm build sent 14,000 requests. It took 2.0 times tmpfs's time on a mapped pool, and 7.3 times at a
round trip of 0.7 ms. The targets were 1.2 and 2. An outage also failed the build, which no mount can prevent.

## Design

`poolfs go-cache` is a `GOCACHEPROG`. Go asks it for an action, and gets the path of a file that must exist until the command ends.

| Question | Rejected | Chosen |
|---|---|---|
| Where is that file? | In the mount: eviction or an outage fails the build. `/proc/PID/fd/N` survives eviction, but `go list -export` prints paths that are used after the command | A local copy |
| Objects | One for the action and one for the output: two round trips, and eviction splits them | One for both |
| What may trimming remove? | By age: depends on a clock. Only with no command running: never, on a busy host | Any file without a shared `flock` |
| Use of an entry with a local copy | Nothing: the pool would evict the busiest entries | A `HEAD` in the background, and an upload after a 404 |

## Measurements

`go build -trimpath std` with Go 1.26 makes 1,066 gets, for 160 MB. The machine had 32 idle cores, and the local copies were on tmpfs.
A *first* build has no local copies, and a *repeated* one has all. The mount stayed up between builds. A proxy on loopback added the delay,
with which a miss over HTTP took 0.9 ms in place of 0.12. Each cell has the ratios to tmpfs (320 to 400 ms) of three runs, each the
median of five builds in random order. `go-cache-variants.patch` has the variants, and `bench/go-build.sh` makes such a comparison on any pool.

| Build | Variant | Mapped | 0.8 ms |
|---|---|---|---|
| repeated | **As built** | **1.07, 1.12, 1.10** | **1.11, 1.11, 1.06** |
| | Descriptor table grows on demand | 1.59, 1.49, 1.48 | 1.48, 1.39, 1.37 |
| | No `HEAD` | 1.07, 1.07, 1.07 | 1.04, 1.11, 0.99 |
| | Polls its input for 500 µs | 1.12, 1.15, 1.09 | 1.07, 1.15, 0.99 |
| first | **As built** | **1.31, 1.34, 1.35** | **1.54, 1.55, 1.37** |
| | Descriptor table grows on demand | 1.94, 1.95, 1.88 | 2.09, 2.07, 1.85 |
| | No prefetching | 1.45, 1.47, 1.58 | 1.66, 1.75, 1.57 |
| | Polls its input for 500 µs | 1.35, 1.32, 1.32 | 1.46, 1.63, 1.34 |
| | Successor lists from a warm build | 1.22, 1.26, 1.28 | 1.46, 1.48, 1.29 |

- The largest gain is one `fcntl`. Each pin is a descriptor, and in a process with threads each doubling of the table waits for an RCU grace period.
- Prefetching gains 8 to 15%. With a load average of 100 it seemed to gain nothing on a mapped pool, and lists of 192 actions no more than lists of 64.
- A cold build uses actions in another order than a warm one, so 313 of the 1,066 gets still waited for a download. Lists from a warm build gain
  another 5%, but readers would have to rewrite them, so that is left out.

## Missed

A first build on a mapped pool takes 1.33 times tmpfs's time, not 1.2. It copies 160 MB, of which Go reads little. On the loaded machine that
cost about 1 s of CPU time beside Go's own 1.3 s, and the ratios were 1.5 to 1.7 for a first build and 1.2 to 1.4 for a repeated one.

## Local copies in version 1.3

Go reads its outputs as files, so [`poolfs go-cache`](../../docs/reference/commands.md#poolfs-go-cache) copies them to `~/.cache/poolfs-go-cache`, where neither
eviction nor an outage affects them. Each command ends by trimming that directory to `--max-local-size` (2 GiB), apart from the files
of running commands. Go reaches them through a symbolic link in `GOCACHE`, which must be writable. Keep both directories outside the pool, or an outage fails the build.
A user who does not own `poolfs-go-cache` gets `poolfs-go-cache-UID`. If `~/.cache` is not writable, the copies are in `GOCACHE`.

Each output is checked against its SHA-256 before it is used or uploaded. Each command asks the pool for its entries, so one that was evicted or
[pruned](../../docs/guide/prune.md#removing-poisoned-entries) is built again on every host. A local entry counts by itself only in an outage, or if the listener has refused its upload. A refused lookup, as with overload or a revoked token, is a miss.

The commit of this measurement was not recorded:

| A warm `go build std` on 32 idle cores and a mapped pool | Time, relative to `GOCACHE` on tmpfs |
|---|---|
| With local copies, on tmpfs | 1.4 |
| Without: 160 MB are downloaded | 1.6 |

`bench/go-build.sh build/release/poolfs POOL` makes this comparison.
