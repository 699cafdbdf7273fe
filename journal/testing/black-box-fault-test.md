# The black-box fault test

## Problem

The simulator runs the library with a model that was written next to it. It cannot see the kernel, the
FUSE daemon, the memory server's sockets or a real `SIGKILL`, and it shares its author's reading of the
design. `tests/fault` was written from the promises and the command line alone, without reading the
file system's source. Its clients make system calls on real mounts and record them. A checker judges the
record afterwards.

## What the documents promise, and the check of each

| Source | Promise | Check |
|---|---|---|
| P1 | A change that returned is visible everywhere, even if its host dies | `check_durability`, `check_temporary_files` |
| P2 | Operations are linearizable; a rename has one winner and shows one name | `check_linearizability` |
| P2 | A listing is a snapshot | `check_listings` |
| P3 | A failed host blocks nobody, and causes no error elsewhere | `check_progress`, `check_errors` |
| P3 | Its operation is completed or disappears | The temporary file decides the outcome, and all reads must agree |
| P4 | Reads return only the file's own bytes | `check_reads` |
| P5 | A refusal changes nothing | `check_reads`, `check_temporary_files`, and the refused call is left out of the linearization |
| Design | A write is atomic | Blocks that are overwritten in place |
| Design | An open file survives replacement and deletion; ESTALE only after expiry | Rereads through old descriptors |
| Design | Deleting works on a full pool | ENOSPC from `unlink` is a violation |
| Design | Hosts wait through a server restart or a partition | Any error during a server restart is a violation |
| Design | No crash leaks a unit | `fsck` must exit with 0, not 3 |

## One model for everything

A model of a whole directory tree would make the search exponential in 96 clients. So the workload uses
only objects that are compare-and-swap registers: a cache name, a file that is overwritten in place, and
a *token*, which is renamed from `token.G` to `token.G+1`. "Both names" and "neither name" then are plain
non-linearizable reads of G. A listing observes every token at once, and needs one extra condition: the
intervals in which its names existed must intersect. Paths are two components long and the directories never
move, so the kernel's component-wise path resolution cannot cause a false alarm.

The price: directory moves between parents, permissions, times and locks are not in this test. The
simulator and `tests/fuse` have them.

## The search

| Version | Synthetic histories of 100,000 operations, at concurrency 2, 8, 24, 48 and 96 |
|---|---|
| Greedy reads, no overwrite of a value with reads left, memoization, earliest deadline first | Step limit at 24 and 48, after 14 s |
| Also only one of interchangeable writes | All five accepted in 0.43 s |

The wrong guess was that trying writes by deadline would be enough. It is for a register with unique
values, but `unlink` writes the same "absent" every time and needs some earlier write, so the search tried
every subset of the pending writes. Replacing two hash lookups for each candidate by a pointer later took
the hardest real history (48 remote hosts on one name, with calls pending for 9 s) from 9.2 to 3.5 s.

Reaching the step limit counts as a violation, so the reductions can cause a false alarm but no false pass.
They are compared with a search of all orders on 20,000 small histories.

## Stopping a daemon at each step

| Option | Result |
|---|---|
| Randomly timed kills | Kept for the long run. A commit is a microsecond in a request of tens, so they give no coverage to state |
| Single-stepping to CAS number n | 13 trials in 24 s on two hosts |
| A breakpoint on each `lock cmpxchg16b`, found by scanning the program's code | 372 trials in 16 s |
| For TCP, a proxy that cuts at each byte | Not built. A host that dies can cut its stream only at a send, so system call tracing reaches the same states with the same tracer. `tests/remote` has the cuts inside a batch |

Single-stepping stays for the pause inside a copy: it stops when `rsi` points at the middle of the
object's bytes and exactly one of `rsi` and `rdi` is in the pool.

## Clocks on several machines

The machines' clocks agree within tens of milliseconds, and a call takes about ten. Estimating offsets
needs a drift bound, which is one more assumption. Each client instead asks one clock server before and
after each call. That needs no assumption, and widens each interval by about one round trip, so a stale
read within 3 ms of a write can go unnoticed there. On one machine the widening is about a microsecond.

## Can it fail?

- Each check has a test that changes one field of a correct history.
- Four bindfs mounts of one directory, with default caching, gave 24 violations of P1, 121 of P2 and 509
  of P4 in 5 s (and 164 errors, since bindfs lacks `RENAME_NOREPLACE`). One tmpfs directory gave none.
- In a real history from eight machines, one read of each of 300 names was changed to the previous value.
  This checker and Porcupine 1.3.0 both rejected 299 registers.

## Bugs found in poolfs

No run showed a wrong answer, a lost change or a leaked unit. The simulator's findings are in its own
entries. These were faults of availability and of resources:

| Bug | Found by | After the fix |
|---|---|---|
| Remote hosts starved on one name: publish p99 1.5 s and maximum 20.8 s, and even a miss 7.3 s | The latency summary of `one-name` over TCP | 210 ms and 489 ms at the same offered load |
| The restart of a killed remote host was refused with "all 48 host records are in use" | `rename-steps` over TCP, where eight hosts restart at once and no record is spare | Not seen in hundreds of restarts |
| After a restart of the server, one call stalled for 3.9 s | The maximum latency of `random-faults` over TCP | The likely cause, a handshake whose connection vanished without a reset, was fixed. It was seen once, and never reproduced |
| Daemons grew without bound: io_uring threads multiplied and kept their 1 MiB buffers. From minute 5 to 30, 46 to 81 MB if mapped and 77 to 180 MB if remote | The memory samples of the first 30-minute run | 6 to 10 MB and 21 to 38 MB, at 0.8 and 0.6 times the load. That still failed the condition of 10% growth in the second half, for [three other causes](../mount/daemon-memory.md) |
| `cluster up --hosts 48 --size 1G` failed, since the default host table had 31 records | The first run with 48 hosts | `cluster up` sizes the table by `--hosts` |

The second 30-minute run used the memory fix before its last revision, which changed how spare threads start.

## The repeat at d002b8c

| Run | Result |
|---|---|
| `tests/fault/check-promises` | 26 of 26 passed, in 138 s |
| Both pause scenarios for 30 s, and the others but `random-faults` for 8 s, on both backends | 29 of 29 passed |
| Eight machines, half with `--coalesce`: kills, pauses, server outages, partitions and fencing | 611,378 calls, no violation. All five EIO were on fenced hosts |
| The same machines with the data heap held full, under kills and pauses | 112,928 calls, **three violations of P3** |

The three are writes of 0.71, 0.96 and 1.46 s on the host that also filled the pool. `record-fault` forbids
a call to span the middle third of its window, which was 0.67 s for the short pauses. The run was not repeated.
Two explanations fit: a write waits for something that the paused host holds, or writes to a full heap are
slow anyway. A control on the same pool separated them. With no fault, 59 of 7,888 writes took over 0.67 s,
and the longest 1.58 s. With two hosts paused for 30 s, five times the lease, 28 of 4,300 did, and the
longest took 1.49 s. So the evidence is against blocking. What remains is a latency defect: a refusal takes
261 ms at the median, where other calls take 14 ms. Its cause was not examined. The `exhaust-*` scenarios did
not show it. Their latency summary left out refused jobs, and their round trips are on loopback.

The latency table had been measured on a busy machine. The p99 of a
fault-free mapped publish is 0.8 ms on a quiet one, against 5 to 22 ms. The code changed in between too.

What the test does not cover, besides the calls that the model leaves out:

| Promise | Gap |
|---|---|
| P1 | The time that `futimens` sets is never read back. No client maps, truncates or appends to a file |
| P2 | Each name is linearized alone. A listing's single instant is checked for tokens and temporary files; four keys of each directory are checked singly, and the others not at all |
| P3 | A call is blocked only if it spans a whole progress interval. With `record-fault` that interval is fixed, so a slow call looks blocked, and a shorter wait passes |
| P3, P4 | ESTALE and EIO are accepted after any pause of half a lease, whether or not the file was removed or the host fenced |
| P5 | Where exhaustion is allowed, any allocating call may get ENOSPC, however much is free. Only the data heap is exhausted under kills and pauses, not the table or the other heaps |
| All | `poolfs_fault run` has no base image or partition, its `--coalesce` applies to all hosts or none, and nothing requires that a host is fenced. The run on separate machines had all but the base image |

## Faults on a full pool

`full-pool-faults` runs the fillers of `exhaust-data` beside the injectors of `random-faults`. On separate
machines, one process had appended to a file instead. The fillers were chosen because their calls are recorded
and checked, and because their hosts are killed and paused too, while most of their writes are being refused.

Fillers that only take would end up with every block, and the workload would test little but misses. With 6
mapped hosts and 200 publishes a second offered:

| In each 500 ms, a filler frees | The workload's successful publishes a second |
|---|---|
| Its oldest file | 17 over 24 s, but 5 over 96 s: the files that replace the first ones are small |
| Its oldest files, up to 1.5 MiB (chosen) | 23 over 22 s, and 30 over 66 s (with `--pin`) |

A fixed duration cannot guarantee coverage, since only one fault in six is a kill that leaves its host dead
for a while. So the scenario reads its own history, and injects faults until survivors were refused during
each kind. The price is a variable duration.

| Run, on CPUs of a machine with other work | Result |
|---|---|
| The `fault` label, on 10 CPUs | 56 of 56 passed. The four variants of the scenario took 25 to 71 s |
| `tests/fault/check-promises`, on 10 CPUs | 28 of 28 passed in 395 s. The scenario took 20 s mapped and 36 s remote, and `rename-steps` 154 and 116 s |
| Eight runs of the label's variants at once on two CPUs, three times | 24 of 24 passed, in 33 to 217 s |
| The fillers disabled | The coverage condition fails |

The summary now has a line for refused calls, which shows the slow refusal on loopback too. With 48 remote
hosts at `--load 0.25`, at 05ffd75, p50 / p99 / maximum in ms:

| Run | A refused call | A whole successful publish |
|---|---|---|
| `exhaust-data` | 123 / 357 / 576 | 24 / 152 / 490 |
| `full-pool-faults`, beside a mapped run throughout | 127 / 835 / 858 | 35 / 210 / 623 |
| `full-pool-faults`, last in `check-promises` | 14 / 82 / 304 | 8.6 / 63 / 299 |

## The repeats after the change of the full pool's path

[The change](../core/full-pool.md) was checked on eight machines, each time by a model that had not written it. Each check
has the general run, now with `poolfs fence`, and the full pool with twice the faults and two sizes of appends.

| Commit | Violations | Longest write on the full pool | Other findings |
|---|---|---|---|
| 6d9055c | 0 | 471 ms | `status` showed a claimed record under its previous owner's name |
| 5395ce3 | 0 | 1,515 ms | A daemon grows while it is fenced again and again |
| b7c68a0 | 0 | 785 ms | `full-pool-faults` missed its coverage condition (see below) |

The longest writes of the last two came just after a truncation of 47 MiB and before any fault. Their cause is not
established. A daemon that was fenced 700 times, about three times a second, levelled off at 37 MB. Above four
fences a second, incarnations queue up for destruction: 300 more took it to 188 MB, which the allocator kept.

The 30-minute runs at 5395ce3 had a longest job of 166 ms if mapped, against 2,947 ms before the
[scheduling policy](../mount/fuse-scheduling.md) got its steps. The other load on their CPUs was not the same.

## Cache trees, HTTP, locks and timeouts

| Source | Promise | Check |
|---|---|---|
| Cache trees | Cached content and prefetched lookups are never stale | The key registers, with `--cache-tree` |
| Cache trees | A leased directory can be replaced | One key's directory is exchanged, and the old one keeps its file. Another's is removed and recreated |
| HTTP | `GET`, `PUT` and `DELETE` are atomic, and agree with the mounts | They are operations on the same registers |
| HTTP | An interrupted `PUT` leaves nothing | `check_reads`, `check_listings` and `fsck` |
| Outages | Calls fail only after the timeout, and the mount resumes | `check_errors`, and the `outage` scenario |
| Outages | A change that timed out precedes its host's next successful call, or never happens | An optional write with that deadline. The search is compared with an exhaustive one |
| Locks | One holder at a time; a broken lock gives EIO; no waiter is lost | A counter is a register whose increment is a compare-and-swap |
| Striping, coalescing, listings, announcements | P1 to P5 are unchanged | The existing checks |

In a cache tree all tokens are files. Each rename of a leased directory renews the suspension of all leases in the pool,
so a token that is a directory could turn off what the run is meant to test. `check_progress` allows the documented
1.5 s on the host that changes a leased directory, since its kernel holds the parent's lock meanwhile.

| Defect, inserted on purpose | Scenario | Violations |
|---|---|---|
| No wait for leases, as if every kernel's clock had stopped | `leased-directories` | None, as designed: the epoch check suffices |
| No wait and no epoch check | `leased-directories` | 35 of P1, 2 of P2 |
| An interrupted `PUT` is published | `leased-directories` | 8 of P2, 22 of P4 |
| A write through a broken lock succeeds | `lock-faults` | 1 of P1, 1 of P2 |
| A `PUT` that timed out is retried in the background | `outage` | 125 of P1, 22 of P2 |
| The connection of a call that timed out is not closed | `outage` | **Missed.** Loopback delays no bytes. `TimedOutCommitTest` covers it |

`outage` found one bug. A server without a token searched `/proc/net/tcp` for each queued connection that its client
had reset. With 100,000 sockets in TIME_WAIT, a search took about as long as the interval between six hosts' probes, so the
accept queue did not drain. In six runs, no host resumed within 60 s of a pause of 2 s. The test's own HTTP clients, which
reconnect after each 503, kept the table full. In two network namespaces with 102,000 sockets each, the scenario took
54 s without the fix and 5 s with it.

## Runs on separate machines

### Three servers

Both runs had the set-up and the schedule in [the record of runs](fault-test-runs.md#separate-machines), with random faults of hosts.

| Commit | Calls | Violations | Publish and hit, p99 in ms |
|---|---|---|---|
| 2adc66d | 1,045,669 | None | 145, 55 |
| 38ae4fb | 1,080,047 | One of P1, two of P3 | 193, 62 |

The one of P1 is a `PUT` of 1.3 MB that got 404 after its host had expired. By the code, other hosts free the upload's unnamed file,
its next use gives ESTALE, and the listener maps that to 404 for every method. The two of P3 are a mistake of the run's script. It took the index
for `poolfs fence` from the mount's first log line, but a fenced host can rejoin in another record, so it fenced a healthy host. The run was not repeated.

In 3 s, the hosts counted 34,844 batches and member 0 12,629 requests, so they did coalesce. The last daemons of the first run had
made 1,765 announcements. Not covered: a kernel whose clock stops, a member that loses memory, the bound of 0.27 s, and the order of lock waiters.

### One server, before automatic coalescing

One server and eight hosts on virtual machines with a round trip of at least 4 ms, a 1 GiB pool, a 6 s lease and six
clients on each host. Four hosts used io_uring and four `/dev/fuse`; two of each mounted with `--coalesce`.

| Target | Faults in 465 s |
|---|---|
| Hosts | 24 kills, 16 pauses of 1.5 s, 8 of 9 s, and 160 runs of `poolfs fence` |
| Server | Two kills, with restarts after 3 and 9 s, and a pause of 7 s |
| Network | Five partitions of 3 to 78 s. Two were one-way, and the longest got four hosts fenced, one of each kind |

The record has 768,972 calls and no violation. The survivors' p99 was 158 ms for a publish and 101 ms for a
hit, and their maximum 416 ms. The network is a tunnel in user space, and the machines' speeds differ by up
to a factor of 2.

### Appends, mappings and locks on separate machines

Eight hosts on four virtual machines, with Linux 7.3 and 6.18, a round trip of at least 2 ms, a 2 GiB pool and a
6 s lease. Beside its six clients, each host appended to one shared file, published files through a mapping, and
incremented a counter under `flock`. Those three loops are not part of `poolfs_fault`: their results were compared
with the final state, as read on four hosts.

| Target | Faults in 335 s |
|---|---|
| Hosts | 36 kills, 35 pauses of 1.5 s, and 25 of 9 s, of which 12 included a `poolfs fence` |
| Server | Two kills, with restarts after 3 and 9 s, and a pause of 7 s |
| Network | Two partitions of 9 s, one of them one-way, and 15 s with 2% loss of the server's packets |

The clients' record has 768,813 calls and no violation. None of the 36,258 appends, 5,275 mapped files and 8,441
increments that returned success was lost, duplicated or damaged. The survivors' p99 was 166 ms for a publish and
77 ms for a hit, and their maximum 981 ms. The network and the machines' speeds vary as above.

## Mistakes in the test itself

- The clock server could not restart on its port, and one run recorded nothing.
- The HTTP client called `setfsuid`, after which `poolfs run` serves no call. The coverage condition reported that.
- The fillers of `full-pool-faults` replace large files with small ones. In a longer run, 47,000 files filled the
  table while the data heap emptied; under 100 were orphans. The table now holds a file for each block.
- It took only ENOTCONN and ECONNABORTED as signs of a dead daemon. Over io_uring the kernel also returns
  ECANCELED, and rarely EINTR. Both are now accepted, only during a recorded kill of the caller's host.
- The first exhaustion scenario stopped filling at its first refusal. Reclamation then freed enough that
  the workload saw 3 refusals in 11 s. The fillers now take whatever becomes free.
- One pass over a rename's steps did not always stop a remote host after its commit, since retries change
  the number of sends. Passes now repeat until both outcomes have occurred.
- Clients outlived a test that was killed.
- It restarted a host while it had the server down, and a new mount rightly fails then.
- The tracer missed the threads that a remote mount starts for a request, and never stopped. The
  scenario's own coverage condition (some renames completed, some disappeared) reported that.
