# Intermittent and weakened tests

A review listed tests that could fail by load, and checks that had become less strict. *Stalls* below are random sleeps of single threads before
socket calls, as in [descheduled-threads.md](descheduled-threads.md), on a machine with 32 cores and a load of 45 to 90.

## Tests that could fail by load

| Test | Cause | Change |
|---|---|---|
| `tests/guest/run-main-job` | The guest that is paused beyond its lease had a shared object open, which another replaced. Its read gave ESTALE, as documented | That guest may report up to two errors, one for each client, if the first is ESTALE on an open shared object |
| `HttpTest.RoundTrips` | Under AddressSanitizer its entries became a second old, so a hit also committed their last use | Each entry is published just before its hit. The limits are the same |
| `ProtectionTest` | It left `fs.protected_*` changed, so other tests saw values that depended on the order | It restores them under a lock, and CTest runs it alone |
| `StoreThatUndoesATimedOutWriteBack...` | [The first connection's timeout](../bugs/short-reconnect-timeout-fails-mount.md). By reading, also a write-back of the kernel before the fault is armed, or in the outage | The fault is armed before the store. The test runs with and without a write-back in the outage, and takes its error before `msync` |
| `ToolOutageTest` | By reading, the same first connection | None. Both tests still fail if the server is not scheduled for 3 s, which is an outage |
| `RoundTripsOfPublishAndFetch` | By reading: the median was of however few of 101 calls had no periodic batch, possibly none, and the periodic threads were listed before all had their names. 8 runs with stalls passed | It continues until it has 101 such calls, and lists the threads then |
| `BatchCoalescerTest.UrgentBatch...` | By reading: it needed real threads to overlap before the window adopted the delay as its base | A manual clock and nested requests. It checks the exact content of each request |
| `TruncationTest` | Not load: 8 runs with stalls took 39 to 77 round trips. The backoff is random. Of about 230 simulated runs the median took about 60, one 160 and one 211, with a limit of 160 | It runs in the simulator, with 32 seeds and the same sizes and limit. The run of 211 was [a bug](../bugs/helper-takes-a-round-trip-for-each-intent.md). Trimming one leaf at a time fails it with 274 |
| P3 in `random-faults` and `full-pool-faults` | By reading: the wait for the survivors ended after 30 s of wall clock. No run failed at the lowest priority on two shared cores | None. Counting only the sleeps of the wait [weakened P3](review-of-changed-tests.md), and was reverted |
| `WriteThatFailsWithEnospcTruncatesNothing` | Once, with a remote daemon under ThreadSanitizer, writes succeeded after `fill_pool()`. ENOSPC skips the reservation of a worker that the maintenance thread is using. With a sleep there, 88 KiB remained in 1 of 120 runs | `fill_pool()` repeats until no host can append. Nobody else has checked that change |
| `history/mapped`: a stall of `close` or of a save | [A bug](../bugs/page-eviction-delays-saving.md), on an overloaded machine | None. CTest runs the histories alone |
| `history/replicated`: wrong private content | A fence between a store and its saving discards the store. The test expected it after a `stat` or another file's unlock, which report no failure | A missing store is accepted only if the next `msync` gives EIO, and the host may have expired since the `mmap`. Nobody else has checked that change |
| `history/*`: a paused daemon unmounts | The shell that had started the run in the background exited. A probe showed that the kernel then sends SIGHUP and SIGCONT to a stopped process | None. Start such a run with `setsid` |
| `SlowNetworkTest`: locks after a close | They depend on the 2 s for which a request waits for a closing lock. The longest of 116 waits took 575 ms, in a release build at a load of about 120 | None |
| `OutageOfTheMemoryServer...`, `HeartbeatContinuesAfter...`, `SilentListenerLeaves...`, `UnfinishedHandshakeTimesOut` | None. Each short timeout runs only against a peer that never answers | None |

## Failures of whole runs

| Test | Cause | Change |
|---|---|---|
| `RepeatedWaitsAddNoThreads` | [A bug](../bugs/preempted-replies-add-threads.md) | None |
| `full-pool-faults`: unjustified EIO | [A deadlock of the scenario](../bugs/server-restart-waits-for-paused-host.md), and a fault that ended before the hosts had reconnected | Both are corrected. Nobody else has checked that change |
| `tests/history` with one server: `fsck` gives "Connection refused" | The checker was wrong. That `fsck` started while the server was killed, and a command then fails with the cause, as documented. A wait would delay every mistyped address | Accepted only as the sole line of output, beside a kill or termination of an unreplicated server. `falsify.py` checks four cases that must still be reported. Nobody else has checked that change |
| `SignalInterruptsAWaitingRead` over io_uring | Not confirmed. When it failed, the daemon examined a request for a fatal signal only after an interrupt, or if a signal was pending at the first poll. The kernel sends none for the FLUSH of a process that has taken its signal. Two hours later, f0903389 began to poll every waiting request, and to abort it | None. With a daemon under ThreadSanitizer on one or two CPUs of a loaded machine, 30 runs over io_uring and 20 over `/dev/fuse` passed |
| Failovers without a fault | Not reproduced. A cluster with the default timeout of 400 ms shared one CPU with up to 100 busy sessions for a minute, and had none. Its servers were not scheduled for over 200 ms nine times, so starvation remains the likely cause | A replica logs `was stalled` if a tick is late by half of the timeout, with the scheduling delay and the wait for its mutex apart. A stall of only an event loop is not logged |

Each random generator of a fault scenario has its seed in `seeds.log`, which a failure keeps. A seed does not repeat a run, whose schedule depends on timing. `machine_faults.py` has fixed schedules.

Three scripts of `servers/` with `during_repair` or `beside_writer` in their names waited 47 to 92 s for a catch-up that the [page repair](../servers/page-repair.md) no longer starts, and injected their fault after the repair.
Waiting for "has found damage" alone would leave one round trip for the fault. The router therefore drops the backup's large packets until the fault has been injected, and two of the scripts assert that the page is still damaged.
The writer opens its file beforehand, since no reply passes a stalled log. They take 3 to 7 s, and all three fail with version 1.2.0.

## The regression scripts

224 scripts ran once with stalls of up to 640 ms, at a load of 40 to 160. Three exceeded their 110 s, and are unchanged: a longer limit would excuse a wait for the lease.

| Script | Cause | Change |
|---|---|---|
| `flock_on_sealed_file_outlives_close` | [A bug](../bugs/lock-outlives-descheduled-close.md) | None |
| `abandoned_request_overwrites_later_put` | The listener had not read the killed client's request after 0.4 s, which is [a limit of the fix](../bugs/abandoned-request-overwrites-later-put.md) that remains | It waits for `100 Continue`. The documentation now has that limit |
| `prune_removes_entry_after_hit`, and by reading `followed_symlink_counts_as_unused` | `prune --max-age 5s` had to end within 4 s | They compare the order with entries that were stored in between |
| By reading, scripts that pause a host | `kill` returns before the other threads stop | `pause_host` waits for the stop |

The three rewritten scripts still fail with version 1.1.0. A wrong guess was that the periodic refresh could hide an expected failure: six such scripts still showed their bug after a sleep of 4 s.
Several scripts still assume that a daemon runs within a few seconds, or a server within a `--reconnect-timeout` of 1 s.

## What cc686f1 had relaxed

| Change | Now |
|---|---|
| The tests of `prune` wait for closes | They still do, since any wait of `prune` is a duration. That is 3.1 s now, and `RetriesAFileWhoseCloseIsPublishedLate` tests the retry |
| `SimultaneousPrunersEvictWhatOneWould` has smaller reservations | Unchanged. Reservations count as used, as documented, so `prune` can exceed its target by what hosts return later. With the earlier pool, 30 runs ended with at most 50.9% free, for a limit of 52% |
| 180 s for the warning of a full pool | [Fixed](../bugs/slow-sample-delays-space-warning.md), and restored |
| The fixture repeats a first connection | [Fixed](../bugs/short-reconnect-timeout-fails-mount.md), and restored |

## The fault checker

| Error | Accepted before | Accepted now |
|---|---|---|
| ESTALE | Any call, after a pause of half a lease | After such a pause of its own daemon, and only if another call may have removed that key or its directory since the job began |
| EIO | The same | A call under a lock, a `PUT`, or a `GET` of a removed file. Any other call needs a pause that can fence the host, or an outage |
| ENOSPC | Any allocating call of a scenario that fills the pool | Only while the files that may exist take 7/8 of a resource. The lowest measured were 96% of the blocks, and 94% of the records and word lines |

Half a lease stays the threshold for an expiry. One delayed poll adds a quarter of the lease to a heartbeat's age, and the last heartbeat precedes
the pause, so a higher threshold would depend on load. A first bound of 30 names for each listing page was wrong: 160 pages ran out at 1,099 files.
The bound is now one page for each file, so the check is weak in `exhaust-listings`.

The second run of `MachineFaults.server-network` showed a false violation of P2, which `outage` could report too. A rename timed out, and its retry
succeeded. The search took the two for interchangeable, tried only the first, and then had no position for the second. `RetriedWriteTest` has that history.

## The simulator

- **Seed 1000000000594** has many concurrent appends to a file that nobody reads, and each of their orders was another state. The model now omits
  bytes that no later read can return. Seeds change with the code, so the change was applied to 6b9417b too: the search gave up after 33 s of CPU time before, and passes in 1.5 s.
- **The later link count** is [a bug](../bugs/touch-returns-later-link-count.md).
- **The cached read of a freed file** returns the right bytes of an open, immutable file, as a local file system does, and the model compares them.
  It is now accepted only from a remote host, since only that has a copy.
- **Under AddressSanitizer**, the inline seeds and the coverage assertions run again. The slowest of the 13 tests takes 71 s of CPU time.

## Faults of separate machines

The campaigns on virtual machines are in [fault-test-runs.md](fault-test-runs.md#separate-machines),
[black-box-fault-test.md](black-box-fault-test.md#runs-on-separate-machines), [replication-on-machines.md](../speed/replication-on-machines.md) and
[replication-placement.md](../servers/replication-placement.md). Each of their faults now runs on one machine:

| Fault | Test |
|---|---|
| Kills and pauses of hosts and servers, a lost replica file, a full pool with faults | `random-faults`, `server-faults`, `outage`, `full-pool-faults` |
| `poolfs fence`; appends, mappings and locks during faults | `tests/history` |
| One-way partitions of several hosts, a partition until they are fenced, a host's power loss | `MachineFaults.host-network` |
| 2% packet loss, partitions of a member within and beyond the reconnect timeout, member 0's power loss | `MachineFaults.server-network` |
| A replica that is cut off, cannot send, cannot receive or reaches no host; power losses with and without its files | `MachineFaults.replica-network` |
| Every machine is destroyed and replaced under a new name | `MachineFaults.replica-replacement` |

A power loss is a partition followed by SIGKILL, so that no peer gets a reset. The host's clients survive it. The replacements do not overlap.

## A directory that was freed during a set-up

`access/cut_off_unprivileged_daemon_grants_flock` ended with ESTALE in its set-up, in one of three whole runs. By its logs, the mapped host opened the removed directory only after its first `flock` had waited for
the remote hosts to expire. An expired host's hazard slots are ignored, and an `O_PATH` descriptor has none, so the directory could be freed, as documented. The script now opens all directories before the first `flock`. Its assertions are the same.

## A gRPC test failed after it had passed

Under ASan, `GrpcListenerTest.ReloadsTheCertificate` printed `PASSED` and exited with 1, without a report. Run directly, it failed so in 4 of about 50 runs, with "Tracer caught signal 11".
I first suspected gRPC's threads at the exit. It is a known fault of the sanitizer's runtime: its interceptor of `__tls_get_addr` assumes a header of an old glibc before any block at a certain offset in its page.
With `intercept_tls_get_addr=0`, 120 of 120 runs passed. The leak check stays on.

## Delayed RELEASE and FORGET

`KernelRaceTest.EarlierDescriptorWaitsForTheReportOfAProgramsExit` failed once in a whole run. A temporary patch of the dispatcher then delayed a quarter to all of the RELEASE, RELEASEDIR and FORGET
requests by 15 to 200 ms, and let other requests overtake them. A preloaded library also stalled single threads for up to 200 ms at their start, after a wait, and around socket calls.
About 10,000 tests and scripts ran so, confined to 10 cores.

| Test | Cause | Change |
|---|---|---|
| `EarlierDescriptorWaits...`: 8 of 8 runs | The set-up's handle awaited its RELEASE, so `chmod` marked its host as a writer. `execve` retries then, but the test calls `mark_running` directly | It writes the file through the library |
| `HandleOfARemovedFileIsStale` | A file that awaits its RELEASE is not freed | It waits until no file is open |
| `HolesThatWereCachedBefore...` | Beside an unreleased `O_RDWR` handle, loads reserve blocks | The same |
| `ReadAndExecutionUpdateAccessTime...` | A remote host saves the access at the RELEASE | The same |
| `ReplacedStatisticsFile...NearlyFullPool` | Removed files keep their blocks until their RELEASE | It waits for that of the reserve. It still fails if a third of all are delayed, and not with 5% |
| `DirectoryPerEntryKeepsItsCapacity` | By reading, `prune` evicts further entries while removed directories await their RELEASEDIR | None. It too passes with 5% |
| `link_into_root_waits_for_refresh`: 31 of 40 runs | The daemon learns by a FORGET that the kernel has dropped its hidden directory. Before that, the link still waits for 2 s, and succeeds | It waits for the FORGET in the metrics |
| `OutageEndTest` | It read through a second host that had not yet reconnected | It waits for that host |
| `racing_uploads_evict_half_of_full_pool` | Two bugs: [a late upload's copy](../bugs/late-racing-upload-stores-a-copy.md), and [doubled eviction steps](../bugs/missed-probes-double-eviction.md) | None |
| `EmptyServerWithAnotherListRejoins...` | [A bug](../bugs/assumed-replica-exits-after-the-table.md) | None |
| `WrongPeerIsNamed` | [A bug](../bugs/earlier-server-exits-for-a-wrong-peer.md) | None |
| `BrokenCommitTest.ServerCrashInsideTheBatch`, twice | By reading, `RetryTimer` sums the failures of consecutive calls whose cut batches had committed, and reached 15 s. The test took 64 s instead of 2 s. [A bug](../bugs/committed-calls-add-up-to-a-timeout.md) | None |
| `CacheTreeMemberFaultTest.Paused`, once | The sweep ended after 4 of 10 faults, probably by a stall above its timeout of 100 ms | None |
| `WriteIsDelayedWhileItsHostEvicts...`, once | Not confirmed. By reading, the hook was set in the middle of a round. 300 runs of the suite's tests with stalls of 20 ms passed | None |

`RepeatedWaitsAddNoThreads` counted the threads of the patch. The tests of `poolfs run` served no call beside the second preloaded library, and the longest sweeps exceeded their timeouts.

## A port of a killed process

`conda/bazel-grpc` failed once at a load of 100. It restarted a gateway as soon as `kill -KILL` had returned, and the old process still had the port. The script now waits for that process's exit.

## A crash inside ThreadSanitizer

A daemon of `DaemonWaitTest.SigkillEndsAPausedDaemon` crashed once inside the runtime, in the relay thread's `eventfd_read`. The runtime assumes one descriptor table. It keeps an allocated object for each eventfd,
and frees it when a thread with a table of its own opens or closes the same number. The stack fits a read during that free, but I did not reproduce it.

`io_sync=2` would avoid the object, but makes all I/O order all threads, which hides most races. The relay now creates its eventfd by the system call, which the runtime does not intercept. Its data is guarded by a mutex,
so the sanitizer needs no order from the descriptor. Other eventfds, pipes and epoll instances keep their objects, so the same crash remains possible there.

## A refusal that needed a round of the evictor

`GrpcTest.FullPoolIsResourceExhaustedForABlobWithinTheBudget` once stored its blob. It left 24 MiB free for a blob of 18, and so relied on the lower limit that an evictor publishes in the background once the pool is 90% full.
Before that round, success is the right answer. The test now leaves 16 MiB, so the blob is refused in either order, with the same assertions. It passed 150 of 150 runs. The order was inferred from the code, and not forced.
