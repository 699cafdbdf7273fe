# The fault test's server restart waited for a paused host

**How it showed.** `FaultScenario.full-pool-faults/tcp_pin` under ThreadSanitizer once had 373 unjustified EIOs beside about 18,000 accepted ones. That needs a server outage of 14 s, and the scenario plans one of at most 1 s.

**Wrong guesses.** ThreadSanitizer was not the cause, since the release build reproduces it. A busy port makes the server exit, and does not delay it. The dirty flag has no wait. The restart mutex is taken before the fault begins.

**Cause.** It was a deadlock of the test, which only the hosts' reconnect timeout ended:

1. The scenario's fillers are threads of the test process, and have files open on every host.
2. One injector kills the server, and spawns `poolfs cluster restart`. The child closes its copies of those descriptors. Each close sends a FLUSH, which waits if the other injector has paused that host.
3. The other injector resumes its host only after the survivors have made progress, and they wait for the server.
4. After 15 s their calls fail, which counts as progress. The pause lasts up to 8 s more, in which the checker accepts every EIO.

Two unchanged runs of 240 s had nine children that waited in `close_range` and `fuse_flush`, for up to 5.5 s. The deadlock also needs the pause to begin with the outage, so an experiment restarted the server after every fault of its injector:

| Runs of 200 s | Restarts | Longest outages, s | Violations |
|---|--:|---|--:|
| Before | 38 | 22.6, 15.9, 1.9 | 6,204 |
| After | 44 | 1.0, 1.0, 1.0 | 0 |

In both long outages, the survivors' progress took 15 s, and the server was up within 40 ms of the end of the pause.

**Fix.** `RestartLauncher` spawns the commands from a thread that got its own descriptor table before the first fault. A server can now also restart while any host is paused, which the test rarely reached before.
Unsharing the table only at the time of the spawn was rejected by reading: `close_range` copies the first 64 descriptors in any case, and then closes them.

## The unjustified errors

The fault ended when the server listened. A host whose outage has timed out fails calls until its next probe, up to 250 ms later.

| Option | Assessment |
|---|---|
| A failing call waits for a probe that starts after it | Exact, but in a partition each call waits for seconds, and `--reconnect-timeout` exists to prevent that |
| The same, only after a refused connection | Not built. Each failing call sends a SYN and a DNS query (that run had over 146,000 failing calls), and the interval remains for a paused or cut-off server |
| The fault lasts until the hosts have reconnected | Built, and reverted |

A host cannot know without a round trip that its server is back, and the manual now names that interval. With a sleep of 16 s in each of four restarts, a run had 9,384 violations without the longer fault, and none with it.
But it accepted EIO on all hosts until the slowest had reconnected, so the review rejected it. The checker is as before: no scenario plans such an outage, and one that happens should fail the run.

**Test.** `PartsTest.ServerRestartDoesNotWaitForAFileOnAPausedHost`, which hangs without the launcher. Under ThreadSanitizer, that test, three runs of the failed scenario and both variants of `server-faults` passed.
