# How well the simulator searches

## Problem

The first version passed 3,000 seeds on the library's first commit, and 150,000 with one bug. Either
the library was nearly right or the search was weak. Counters could not tell: helping, rollback and
expiry were all reached thousands of times.

## Method

I wrote 37 one-line mutants of the library, each removing one step of a protocol, and counted the
seeds that fail. The first version missed 11 of them in 20,000 seeds.

Failing seeds per 20,000. A run stopped at 8 failures, so larger figures are extrapolated. Counts
this small are noisy: a difference of 2 means nothing.

| Mutant | First version | A: related operations, stalls | B: with stepped runs and larger heaps | Scripted race |
|---|---|---|---|---|
| Copy validated before the read | 15 | 65 | not measured | caught |
| Marked slot not resolved | 30 | 120 | not measured | none |
| `rmdir` does not list the lanes | 0 | 10 | 29 | caught |
| `rmdir` does not list the lane table | 11 | 56 | 75 | caught |
| No fence after the hazard store | 3 | 12 | 7 | caught |
| Directory move only compared | 0 | 1 | 1 | caught |
| Conditional unlink only compares | 0 | 0 | 2 | caught |
| Write only compares its lock | 0 | 0 | 2 | caught |
| `chmod` does not restamp | 0 | 0 | 2 | caught |
| Restamping skips the lane table | 0 | 0 | 0 | caught |
| No revalidation after a rejoin | 0 | 0 | 0 | caught |
| Listing ignores the rings | 14 | 10 | 3 | caught |
| Listing does not recheck the tails | 1 | 0 | 0 | caught |
| Helper does not recheck the status word | 4 | 0 | 0 | none |

## What I tried

**A. Operations that hit.** Most random operations failed with ENOENT or ENOTDIR. The workload now
tracks the tree, and usually picks an inode that another call in flight depends on. At the same time
the scheduler got a policy that stalls a fiber where its kind of access changes. I did not measure
the two apart. Together they found the frequent mutants about 4 times as often, and almost none of
the missed ones.

**Wrong guess: more contention finds more.** A missing entry in a transaction's list matters only if
the paused transaction survives. Under contention it loses some other word and retries, which hides
the defect. It also takes an observer between the conflicting operation and the late commit.

**Stepped runs.** Odd seeds now run one host at a time, pause it inside a call, make a few related
calls, read the tree and resume. By itself this gained little: 2 more mutants, once each in 10,000.

**Wrong guess: the smallest pool is the best pool.** In a heap of 64 units a worker reserves one
unit at a time, so each operation starts with several refill transactions, and a pause "before the
first write" stopped one of those. A third of the seeds now use heaps of 1,024, and a pause can wait
for the first write after a comparison. That is column B. The price is that half of the seeds no
longer have true concurrency, and the listing and helping mutants became rarer. Both kinds stay.

**Scripted races.** A rate of 1 in 20,000 suits a run of a million seeds, but not CI. For each such
mutant, `race_test.cc` pauses one operation at every access and runs the one sequence that
invalidates it. These take a second or two each and do not depend on luck.

## The last six mutants

These survived the final version's 20,000 seeds and the first races, although earlier versions had
caught the first three at 1 to 4 in 20,000. Each is now a defect patch with a test of its own.

| Mutant | What the test needed |
|---|---|
| A helper does not recheck the status word | Three pauses: the owner in its commit, the helper after its first check, the owner in its next commit. Two workers that alternate at random accesses find it |
| An owner does not rewrite its descriptor after a reconnection | The same test, with broken connections |
| A listing does not copy a slot again that was only restamped | A rollback takes a third host, so the test restamps the slots directly |
| A listing of a removed base directory does not reload the inode | Two pauses. My first test had one and passed with the mutant: a first scan restarts at any change, and only the second relies on the rings |
| Breaking a lock does not list the owner's host record | An assertion outside the model, which lets any lock break whose host was once expired |
| A remote host trusts a prefetched word whose two loads differ | A `utimens` between the loads of two times |

One scripted race did depend on luck. The test of the hazard fence ran once, and after unrelated changes the
simulated store buffer happened to drain in that run, so the defect patch passed. It now runs 32 times.

## Cost

A seed takes about 19,000 steps and 3 ms. Formatting a fresh pool of under 1 MiB for each seed is
cheap enough that I dropped the planned snapshots. The checker orders an accepted query at once, and
computes a state's hash only after its first backtrack.

## The simulator in version 1.3

| Part | Directory in `tests/simulation` | Job |
|---|---|---|
| Backend | `backend` | A `Pool` and an `Environment` on Boost.Context fibers, and the seeded scheduler |
| Model | `model` | The sequential file system and the linearizability checker |
| Cluster | `cluster` | Hosts, clients, workloads, faults and the final checks |

The backend produces what `src/pool/pool.h` allows. Plain copies are split at a random byte. Small
stores wait in an x86-TSO store buffer until a fence or CAS. A remote batch stops after any prefix,
and its remainder can arrive late, until the host reconnects or is revoked.

A real mapped host loads words and commits without a batch. Seeds from 10¹² on run that code, on a protected mapping
whose page faults are the scheduler's steps.

A seed selects:

| Choice | Values |
|---|---|
| Backend | Mapped, or remote with a metadata cache, broken connections and outages that time out. A third of the remote pools are partitioned, and their servers restart, pause and are cut off |
| Geometry | From 2 buckets, 32 units per heap, removal logs of 2 entries, 1-bit fingerprints and extent nodes of 4 |
| Base image | Empty, or with files, a hard link, a symbolic link and a sealed directory |
| Operations | A random subset, or a mix that targets one protocol. Most act on what another host's call in flight depends on. A fifth of the seeds add cache trees, unnamed files and publication. Every second block of 10,000 seeds adds whole paths, deferred releases, pins and unpinning |
| Even seeds | 2 to 5 hosts run at once, with 1 or 2 clients and a maintenance thread each. The schedule is uniform, PCT, or stalls fibers between two kinds of access |
| Odd seeds | 3 hosts run in turn. One pauses inside a call while the others make a few calls and read the tree |
| Faults | Kill, power loss, restart, a pause shorter or longer than the lease, a stalled thread, `fence` by an operator that itself stalls or dies, clock skew, interrupted calls |

The model does not cover `fcntl` byte ranges, `lseek`, set-ID bits, supplementary groups or the
change time, and it treats all clock times as equal. `tests/library` covers those without faults. A
load of more than 128 words advances 128 words per step. Power loss keeps the host's stores: lost
cache lines are not simulated.

`RandomSimulationTest` fails unless it reaches each of the library's counters, and each event of `cluster/coverage.cc`.
A million seeds take about five minutes on 12 cores.

A failure prints its seed. A linearizability failure also prints the model's state after the longest
valid order, and the calls that cannot follow it. In the trace, each line has the step, the fiber and
the event. A word is shown as `value/tag`.

```
   3403 host3.2        CALL #16 host3 unlink 400000000000001b/n1
   3436 host3.2          read    record 32+0, 49 bytes
   3437 host3.2          read    record 32+49, 15 bytes
   3438 host3.2          compare slot 18 == 200300000020/6c
```

`CrashPointTest` stops a host before every pool access of an operation, on both backends, in three ways:

1. The host is killed.
2. It pauses beyond its lease, and resumes after another host has reused every free block.
3. It pauses, and the other host also repeats its operation and deletes every name.

In the first and third, the other host must first repeat the operation and read the whole tree with
the clock frozen, in at most 2,000 accesses per call. The operations include reclamation,
recovery, leaving and joining.

`RaceTest` pauses an operation before each of its accesses, and runs the one sequence that can
invalidate it: a `chmod` during a create, two directories moved into each other, a reclaimer against
a host that returns from expiry. `PathRaceTest` and `PinRaceTest` do that for dependent reads and unpinning.
`ContentionTest` and `PriorityRequestTest` first make the operation lose to an appender.

`DistributedRaceTest` has the races of [distributed directories](../../docs/internals/design.md#distributed-directories), and `DirectoryPlacementTest` counts the partitions that each operation uses.
With `POOLFS_SIMULATION_PARTITIONS=distributed` or `=random`, the remote scenarios of the other tests have three partitions, with distributed directories or with inodes placed at random.
`CrashPointTest` then stops at every eleventh access. `EvictionCrashPointTest` and the limits of `SimulatedListingTest` assume one partition.

The sanitizer build runs every seventh seed and crash point, and then further seeds until each rare path is covered.
