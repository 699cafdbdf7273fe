# Runs of the fault test

These runs of the [fault test](../../docs/guarantees.md#the-fault-test) precede replication and eviction by the hosts.
All but [Separate machines](#separate-machines) also predate cache trees and striping.
`fsck` passed after each of those, and none had a violation. The
machine was a 32-core AMD EPYC virtual machine with Linux 7.3, FUSE over io_uring and the pool in DRAM. All
mounts and clients share its cores, so the latencies include waits for a CPU: read them against the
fault-free runs, and see [Performance](../../docs/reference/performance.md) for speed.

## Survivors' latency

48 mounts, p99 / maximum in ms, from the first call of a job to its last, on hosts that had no fault during
the job. Refused jobs are not counted. `poolfs_fault run SCENARIO --seconds 8`, and 30 for the pauses (the
short lease is 10 s). Mapped hosts ran at the peak load. Remote hosts ran at `--load 0.5`, of which
`one-name` sustained 86%.

| Scenario | Mapped publish | Mapped hit | Remote publish | Remote hit |
|---|---|---|---|---|
| `fault-free` (3 runs mapped, 2 remote) | 0.8 / 26–31 | 0.6 / 9–12 | 4.8–5.5 / 42–44 | 3.0–3.7 / 31–48 |
| `one-directory` | 1.0 / 33 | 0.7 / 11 | 5.8 / 56 | 3.3 / 37 |
| `one-name` | 0.8 / 39 | 0.7 / 12 | 89 / 237 | 47 / 164 |
| `rename-steps` | 1.8 / 41 | 1.0 / 28 | 9.4 / 50 | 6.2 / 40 |
| `kill-after-return` | 1.0 / 20 | 0.7 / 6 | 6.1 / 47 | 3.9 / 49 |
| `exhaust-table` | 1.7 / 15 | 1.1 / 8 | 102 / 240 | 41 / 208 |
| `exhaust-records` | 2.7 / 34 | 1.6 / 7 | 54 / 116 | 23 / 78 |
| `exhaust-words` | 2.7 / 15 | 1.9 / 15 | 25 / 49 | 15 / 51 |
| `exhaust-listings` | 1.3 / 19 | 0.9 / 25 | 13 / 60 | 8.8 / 47 |
| `exhaust-data` | 1.9 / 28 | 1.1 / 16 | 16 / 46 | 8.7 / 35 |
| `pause`, busy machine | 3.8 / 373 | 2.9 / 408 | 21 / 56 | 16 / 60 |
| `pause-beyond-lease`, busy machine | 3.3 / 370 | 2.5 / 322 | 22 / 80 | 16 / 77 |

In the last two rows, a low-priority program kept 16 CPUs busy. Beside it, a fault-free remote run gave
22 / 63 and 15 / 57, and remote hosts saturated at a load of 0.66.

`rename-steps` killed a mapped host at 144 points: 125 renames were completed by others, and 19 disappeared.
For remote hosts the counts were 9 and 93.

## Thirty minutes of random faults

`poolfs_fault run random-faults --seconds 1800`, with 48 mounts:

| | Mapped, `--load 0.2` | Remote, `--load 0.05` |
|---|---|---|
| Calls | 15.4 million | 3.8 million |
| Kills and restarts | 442 | 404 |
| Pauses, server restarts included | 468 | 465 |
| Violations, leaked units | 0, 0 | 0, 0 |
| Survivors' publish, p99 / maximum in ms | 11 / 144 | 21 / 197 |
| Survivors' hit, p99 / maximum in ms | 8.3 / 166 | 15 / 156 |
| Anonymous memory of a daemon that is never killed, every 5 minutes, in MiB | 11.9, 12.3, 12.5, 12.6, 12.7, 12.7 | 24.6, 25.0, 25.4, 25.6, 25.9, 26.1 |
| Its growth in the second half; the test allows 10% | 1.8% | 2.6% |

The two runs shared 16 CPUs with each other and with other work.

## Separate machines

At commit 38ae4fb: three servers and eight hosts on virtual machines with a round trip of at least 3 ms, a striped pool of
1.5 GiB and a 6 s lease. Each host ran six clients in a cache tree, through its mount and HTTP, and two lock clients. Four hosts
used io_uring and four `/dev/fuse`. Two had `--allow-other`, and two had clients under `poolfs run`. One replaced
directories every 16 s. The network made the hosts coalesce their batches.

| Target | Faults in 447 s |
|---|---|
| Hosts | 31 kills, 21 pauses of 1.5 s, 42 of 9 s, at least five fences, and a power loss with the clients |
| Each server | A kill for 3 s, a pause of 7 s, and a partition of 8 or 22 s |
| Member 0 | Also a pause of 22 s, and a power loss that kept the pool's memory |
| Network | Two one-way partitions of four hosts for 25 s, and 15 s with 2% loss of the servers' packets |

In 1,080,047 calls, no change was lost, no read was wrong, every name was linearizable, and `fsck` passed. The checker rejected three errors:

- A `PUT` whose host was paused beyond the lease got 404 and published nothing. The status is now 503 (`HttpExpiryTest`).
- Two calls got EIO, as documented, on a host that the test had fenced without recording it.

| Survivors' latency in ms | Publish | Hit | Miss | `PUT` | `GET` |
|---|---|---|---|---|---|
| p50 / p99 / maximum | 33 / 193 / 872 | 15 / 62 / 1,385 | 7 / 32 / 1,461 | 11 / 68 / 1,294 | 6 / 26 / 453 |

These include the packet loss. The longest hits and misses waited for their own host's removal of a directory, which took 1.5 s at that commit. The network
is a tunnel in user space, and the machines' speeds differ by up to a factor of 2.

## A full pool on separate machines

With one server and eight hosts, one host kept the data heap full by appending to a file. The three runs have 574,406 calls
of the workload and no violation. Each run with faults had 42 kills, 42 pauses of 1.5 s and 14 of 9 s.

| Survivors' p50 / p99 / maximum in ms | Writes refused | All writes | Refused writes | Other calls |
|---|---|---|---|---|
| Appends of 64 KiB, no fault for 45 s | 46% | 80 / 237 / 388 | 105 / 254 / 348 | 16 / 80 / 250 |
| Then two hosts paused for 30 s | 42% | 58 / 184 / 255 | 82 / 201 / 255 | 13 / 65 / 181 |
| Appends of 64 KiB, with faults | 41% | 57 / 161 / 528 | 78 / 173 / 528 | 14 / 60 / 424 |
| Appends of 1 MiB, with faults | 4% | 10 / 162 / 785 | 92 / 245 / 397 | 13 / 65 / 267 |

A write that lacks space frees removed and truncated files itself, and competes with other hosts for what it
frees. The longest writes came before any fault, just after 47 MiB of the appended file were truncated. One such
write has taken 1.5 s, which the checker would count against P3 if it spanned a short pause.

## Cross-check with Porcupine

`poolfs_fault export` prints each name's operations on a compare-and-swap register. Porcupine 1.3.0 accepted
all 8,132 registers, with 1.2 million operations, of four records: two from separate machines, `rename-steps`
and `pause-beyond-lease`. It did not decide the single register of `one-name` within 10 s. With 300 reads of
one record falsified, both checkers rejected 299 registers. The translation from calls to operations is
common to both.

## The workload and the scenarios in version 1.3

The test knows poolfs only through its command line and system calls. Two client processes on each mount
publish, fetch and evict 2,000 names with Zipf popularity and a mean size of 28 kB. They also race to rename
shared files and directories, list directories, overwrite files in place and reread old descriptors.
`--load 1` is the peak: 4,000 publishes, 10,000 hits and 6,000 misses a second. In any scenario, `--pin` pins
every second directory of the workload. The `fault` label
runs `full-pool-faults` with and without it. `--cache-tree` moves the workload into a [cache tree](../../docs/guide/cache-trees.md), and sends a third of the
publishes, fetches and evictions over [HTTP](../../docs/guide/http.md), where one `PUT` in eight is interrupted. The two `pause` scenarios refuse it.

Each client records every call with its times, its result and a checksum of its bytes. Every scenario's
record is checked against P1 to P5, and then `fsck` must account for every unit. `run` and `check`
print the p50, p99 and maximum latency on hosts without a fault: of publishes, hits and misses, and on a line
of their own, of the calls refused with ENOSPC.

| Scenario | Faults |
|---|---|
| `one-directory`, `one-name` | None. All hosts use one directory, and then one name. |
| `pause`, `pause-beyond-lease` | Four hosts are stopped with `ptrace`, two inside a read and two inside a write: in the middle of the `memcpy` if mapped, at the data's send or receive if remote. Others replace those files and write twice the pool's size. |
| `rename-steps` | Eight hosts are paused, and killed, during renames of a file, of a directory and over a file, while 40 use the directory. The stop moves through the points before and after each CAS if mapped, and each send if remote. Stops between two plain stores are left to `CrashPointTest`, and cuts inside a batch to `BrokenCommitTest`. |
| `kill-after-return` | The caller kills its daemon with the next system call after `link`, `rename`, `unlink`, `write` or `close`. Another host then reads. |
| `exhaust-table`, `-records`, `-words`, `-listings`, `-data` | That resource is filled, held full and partly freed, in a loop. |
| `random-faults` | Two injectors kill, pause and restart random hosts, for less or more than the 4 s lease. With `tcp` they also kill the server. |
| `server-faults` | The same, while each server of a partitioned pool is killed and paused in turn. With `--replicas 2`, a killed server also loses its file. |
| `replaced-directories` | While a host is paused, directories that it has used are exchanged, removed and recreated. |
| `lock-faults` | The faults of `random-faults`, while two threads on each host increment counters under locks. First a holder is paused until its lock is broken. |
| `outage` | Each server is paused, and killed, until every host's calls have timed out. Every host must then resume. |
| `client-faults` | Clients under [`poolfs run`](../../docs/guide/run.md) are paused and killed inside calls. The other client of the same host must go on too. |
| `full-pool-faults` | The faults of `random-faults`, while up to 16 hosts hold the data heap full. Each frees 1.5 MiB at most twice a second and takes whatever is free. The run continues after `--seconds` until other hosts were refused during a kill, a short pause and a pause beyond the lease. It fails if 100 more faults do not achieve that. |

In a long run of `random-faults`, such as `--seconds 1800`, the memory of a daemon that is never killed may grow by at most 10% in the second half.
`poolfs_fault export` prints each name's operations on a compare-and-swap register, for a second checker such as Porcupine.
[The journal](fault-test-runs.md) records past runs, and [Performance](../../docs/reference/performance.md) has the latencies during faults.

## Commands for separate machines

`poolfs_fault`'s other commands run the same workload and checker on separate machines. Every timestamp comes from one `serve-clock`, so the
machines' clocks do not matter; each recorded interval grows by about one round trip, and so do the reported latencies.

```sh
poolfs_fault serve-clock 0.0.0.0:7001                          # on a machine that is never cut off
poolfs_fault init history --lease-seconds 6                    # on each host
id="--host 1 --clock clock-machine:7001"                       # --client is unique for each command
poolfs_fault prepare history /mnt/pool $id --client 100        # on one host
poolfs_fault client history /mnt/pool $id --client 101 --load 0.002 &
poolfs_fault record-fault history pause $id --client 102 --seconds 18   # inject the fault meanwhile
kill %1; wait; poolfs_fault audit history /mnt/pool $id --client 103
poolfs_fault check history                                     # after copying all hosts' files together
```

For a cache tree, give `init` `--cache-tree`, and the others the tree in place of the mount. `client --http-url-file`,
`lock-client` and `change-directories` add the rest of the workload.

## The check of 6b9417b

At 6b9417b, 17 hosts recorded 1,792,321 calls in 634 s on a striped pool of 8 `--machines`, through both FUSE transports, HTTP and `poolfs run`.
Daemons were killed 110 times and paused 221 times. The machine of member 0's primary was paused, cut off, destroyed and replaced, and so were data machines.
No change was lost, no read was wrong, no host without a fault got an error, and `fsck --data` passed. The checker rejected one call:
a `futimens` under `poolfs run` returned ESTALE while its own daemon was killed. Such a call now returns the dead mount's error.

That commit also passed 50,000 seeds of the replication [simulator](../../docs/internals/testing.md), and all but two of 18,713,000 seeds of the file system's:

| Seed | Result |
|---|---|
| 2726968 | A violation of P2. A change of a file's times commits just after another host's `unlink`, and then an outage begins. Its reply had the old link count. The call now fails with EIO, and the seed passes. |
| 1000000000594 | The linearizability search exceeded its limit. It now ignores the order of bytes that nobody reads, and the seed passes. |
