# One time for all hosts

## Problem

Each host stamped files with its own wall clock. With one daemon 5 s behind, an edited source was older
than its target, and `make` kept the stale target. A host 3 h behind had its hits evicted first.

With that skew, 49 of 50 edits were missed, and with a daemon 3 h ahead `make` warned 50 times in 50.
Both counts are now 0.

## Options

The first four were rejected on paper.

| option | why not |
|---|---|
| A counter word that every change raises | Exact, but every writer of every host lists one word. |
| The maximum of all wall clocks | One host in 2100 moves the pool there for good, and one 5 s ahead makes `make` warn on all others. |
| The memory server's clock | Mapped hosts have no server. |
| The clock word in every commit's read set | It changes four times a second, so it would fail commits, and starve a host with a long round trip. |
| A monotonic clock, raised by what heartbeats publish | Built first; see below. |
| **That, with aligned ticks, and wall clocks that only vote** | Chosen. |

## A published time is only a lower bound

A reader does not know how old the word is. With equal periods the phase between two hosts is fixed,
so the error does not average out. A test with three hosts that exchange in a fixed order every 100 ms
showed it: two stayed exactly 90 ms behind the third for a simulated minute. The first guess was a
defect in the slowing. At the real period that error is up to 250 ms, which is enough for `make`.

So hosts write at the same pool times, each after a random delay of up to 2 ms. A lagging host then
often reads a value that is ahead of its own, and a lag of 0.5 ms makes it poll for the next write.

Largest difference between a reference host and a third host, in ms, sampled every 2 ms. One run for
each backend, at a load average of about 100 on 32 cores. "Later" is the second half of 5 s, or of 20 s
with drift.

| third host | first sample, mapped / TCP | under 2 ms after, s | later |
|---|---|---|---|
| 3 h behind | 0.25 / 0.19 | 0 / 0 | 0.22 / 0.10 |
| 73 years ahead | 3.3 / 0.41 | 0.49 / 0 | 0.35 / 0.12 |
| 5 s behind | 0.52 / 0.26 | 0 / 0 | 0.08 / 0.13 |
| 5 s ahead | 0.43 / 0.22 | 0 / 0 | 0.06 / 0.22 |
| 5 s behind, 100 ppm slow | 1.1 / 2.8 | 0 / 1.5 | 0.46 / 0.62 |
| 5 s behind, 100 ppm fast | 5.8 / 7.0 | 0.48 / 0.25 | 0.64 / 0.77 |
| clocks stood still for 10 s | | 0.23 / 0.22 | 0.05 / 0.07 |
| clocks stood still for 100 ms | | 0.22 / 0.21 | 0.21 / 0.25 |

The pool time was never more than 0.71 ms ahead of the true time. Without the slowing, the fast host
would add 8.6 s a day, and `make` would warn everywhere.

## A pause

A paused virtual machine cannot tell from its own clocks that time has passed. So every timestamp
first loads the clock word: a cached load on a mapped host, and 16 more bytes in each batch of a remote
host. A remote write to an open file needs no batch before its commit, so
[its time is corrected afterwards](../bugs/write-after-pause-carries-old-time.md).

## Stepping back

"Never backwards" and "not in 2100 for good" conflict, and a pool that one host left at time T and
another finds at T - d cannot tell which was wrong. Small excesses are lost by running slower. Only
an excess that would take over ten days to lose, confirmed by two hosts, is stepped back, under a new
generation number. One host alone needs two years. Clocks before 2020 have no vote, so a dead battery
moves nothing.

## Cost

Two small batches for each host and tick, on a thread of their own so that the polling delays no
heartbeat. `journal/cache/last-use.md` has the main job's figures for both changes.

## Rules and bounds in full

The manual had these details at 3dff1cef, and now has a summary. Commit e555df46 recorded the measured bounds.

### Pool time

Each host advances the pool time with its monotonic clock. Four times a second it catches up with one
word in the pool, and writes its own time there. Operations only read that word, of which each partition has a copy. Wall clocks vote:

| situation | the pool time |
|---|---|
| Half or fewer of the live hosts are ahead, behind, or step their clocks | ignores them |
| More than half are ahead of it | steps forward to their clocks |
| More than half are behind it | runs up to 10% slower until they have caught up |
| More than half are behind it by over a day, or a single host by over two years | steps back, with a warning in the log. Nothing else makes it run backwards |
| A host joins a pool without a live host | is that host's clock, unless the pool's last time is later. `mkfs` sets the first |
| A host joins while all others are paused or dead, and not yet expired | continues from their last time |
| A paused or dead host is not yet expired | counts it for a running host's clock if its last heartbeat had the same skew, and otherwise for no change |
| Hosts run one at a time, and each dies within a lease | lags by the idle periods between them, but only by those of the last two leases of running time |
| A clock is before 2020 | ignores it |

So a host in the year 2100 moves the pool there only while it is alone, and the pool returns once
that host has left or is outvoted. Files stamped meanwhile keep their times, and `prune` evicts them
first.

`make` compares timestamps with its own machine's clock. It warns of a time in the future on a host
that is behind the pool time, and still orders the pool's files correctly. Synchronize the clocks if
a build compares files in the pool with local ones.

### Accuracy

Two changes on different hosts can be stamped in the wrong order only if they are closer together
than the hosts' pool times differ. Within that bound, a host still stamps later than every change
time that it has seen by `stat`, and later than the previous change of the same file.

| host | differs by |
|---|---|
| Running, with any skew and 100 ppm of drift | under 1 ms (median 0.2 ms). A network adds its round trip |
| Just joined, with a skewed clock | up to 7 ms, for up to 1.5 s. The join waits up to 250 ms for the next write of the word |
| Just joined, with a skew under 0.3 s | up to that skew, for about a second |
| Resumed from a pause in which its clocks stood still | up to 250 ms, for 250 ms. Through a memory server, up to 500 ms for the host's first request. If that request changes a name, mode or owner, it can carry the time of the pause |
| Paused or delayed within a call | the length of that delay, until the call returns. By then it has stored a new time if the delay was over 1.25 s for a remote write, or over 0.1 s for a directory that another host has changed meanwhile |
| While a majority starts or stops slowing the pool time | up to 25 ms, or 100 ms through a memory server |
| A library host without maintenance threads | up to the interval between its calls of `run_maintenance` |

The first two rows and the duration in the fourth are measured, with three hosts on a 32-core virtual
machine at a load average near 100, mapped and over loopback TCP. The rest follow from the intervals.
