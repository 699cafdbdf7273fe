# Tests under descheduled threads

About one test of 2,986 failed in each run of the suite under load, and rarely the same one. Repeating the suite finds such
failures too slowly, and `SIGSTOP` stops all threads of a process together, which hides the races between them.

So a preloaded library slept for 10 ms to 1 s before or after random calls of `clock_gettime`, `read`, `write`, `send`, `recv`,
`poll` and `close`, independently in each thread. The gap between a thread's sleeps grew with its call count, so that short tests got
some and long tests still ended. A sleeping test needs no processor time. Of about 2,000 runs, 13 failed:

| test | cause | change |
|---|---|---|
| `BudgetTest.Flood...` | **A bug.** The tree's record had 22 files of 97, so eviction stopped on a full pool | see below |
| `PruneTest.KeepsBaseFiles...` | `--max-age 0` removes an emptied directory once it is 1 s old | checks the directory with `--max-age 30m` |
| `CacheTreeMemberFaultTest.Paused` | its stall timeout of 100 ms also applied to the first connection, which is not repeated | the fixture waits for that connection |
| `OutageTest`, `HttpTest.OutageOf...` | stall timeouts of 750 and 250 ms | 3 s, and none |
| `MountMetricsTest` | one sample of 120 ms delays the next by 60 s | waits for the longest interval |
| `MountExhaustionTest` | the baseline included the lock of a directory whose close was pending | waits until no slot holds a lock |
| `PruneRaceTest.SimultaneousPruners...` | other hosts' reservations count as used, up to 1.2% of the pool for each worker | smaller reservations, and the same limit of 52% |

Denser and longer sleeps found three more. Two tests of coalescing stopped threads whose request was still in flight, and `BenchFaultTest` had a stall timeout of 3 s.

Reading found two more. `prune` waits 300 ms for a close that a remote host publishes with its next heartbeat, up to 250 ms later, so
its tests now wait for the count of open files. The tests of `bench` needed each kind of operation within one second. They now run an open
loop with a long `--backlog-timeout`, which executes every scheduled operation.

## The lost writes of a count

A host that had walked a whole tree stored the result and discarded its unreported usage, including what it had written since
the walk began. An overcount corrects itself: it causes a sample, and later a recount. An undercount does not, because the tree then
seems to be below its protected size, and only evictions trigger a recount.

| option | result |
|---|---|
| Store the count only if the host has changed nothing meanwhile | not built: a host that writes continuously would never correct an overcount |
| Subtract the usage that the count covers | not built: `cache create` counts on another thread than the one that reports, so both could subtract it |
| Take all unreported usage, and add back only its growth | chosen. The test over TCP failed 3 of 27 runs before, and 0 of 72 after |

A complete sample still replaces what another host reports during it. A recount allows for those reports.

## Found by repeating the suite

| test | cause | change |
|---|---|---|
| `random-faults/*_preload`, in both runs at a load above 90 | **A bug.** Under `poolfs run`, `futimens` gave EBADF if the daemon died after the open | such calls give the mount's error |
| `LiveFsckTest` | each of 16 short passes had to overlap a write; the test took up to 34 of its 60 s | a larger table; 9 s |
| `NodeOfALateReply...`, once | by reading: the count included a lookup of the daemon's own path repair | those are not counted |
| `StoreThatUndoesATimedOutWriteBack...`, once | by reading: a periodic write-back during the outage fails the second store too | that store follows the outage |
