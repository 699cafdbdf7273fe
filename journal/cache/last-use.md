# Reads as use, without a commit for each read

## Problem

A read changed no time. lld's ThinLTO cache deleted the entries that it had just used, and `prune`
evicted by creation time for tools that do not touch. It also trusted times that users set, so
`touch -d 2100-01-01` made a file immortal.

## Options

After a touch all three times are equal, so by the rule of `relatime` every hit of the main job would
need a second commit. Only the last option was built.

| option | why not |
|---|---|
| Commit at the open or the read | One more commit for each hit, and a read can then wait for a writer or starve. |
| The same, at most once a minute | Still one more for each cold hit, and too coarse to order a busy cache. |
| One CAS in the batch of the open | A remote host's first open does not know the word that it would have to expect. |
| Commit in the background | A conditional unlink on another host wins against a use that has already happened. |
| **A pending entry on the host, saved at the close; the unlink also reads the hazard slots** | Chosen. |

A touch restamps the access time word, which voids the pending entry. The close sees that in the mapping
or in its hints, and sends nothing. Comparing the whole word, and not its value, also keeps an access
time that a program restores after reading. ccache touches before it reads, so a read within a second of
a touch is not recorded.

The kernel sends RELEASE after `close` has returned, so the entry is saved at FLUSH. For the same reason
a file can look open for a moment after its close, and a single `prune` tries such a file again.

Doing that on a remote host too was wrong. A child closes its inherited descriptors before `exec`, and so could not start
while the server was down: the fault test hung while it restarted the server. A remote host saves at RELEASE.

## Cost

A fetch that touches has the same commits and batches as one with `O_NOATIME`, on both backends
(`FetchThatTouchesGainsNoCommitAndNoBatch`). A write, touch or rename lists one more word of a line that it
already lists: a hit has 9 CAS in place of 7. A fetch that does not touch commits at its close, at most
once a second for each file. The library benchmark's `costs` counts 22 batches for a hit in place of 17,
because its observed pool offers neither a mapping nor hints, so the close has to load the times.

`poolfs bench --sizes small`, 4 mounts, 3 s, alternating, in operations per second. "After" has the pool
time too. The load average was 105 to 152 on 32 cores, and the runs vary more than the versions do.

| | before | after |
|---|---|---|
| mapped | 38,746, 35,397, 40,486 | 38,964, 40,257, 36,660 |
| loopback TCP | 8,583, 8,018, 7,412 | 7,327, 7,645, 8,189 |

The guess was that reading the hazard slots would slow `prune`. Its scan now makes one request for each
file in place of two, which outweighs that. Three alternating runs, in ms, at a load average of 85 to 107:

| | scan before | after | scan and remove before | after |
|---|---|---|---|---|
| mapped, 60,000 files | 636 to 785 | 272 to 389 | 1,390 to 1,596 | 900 to 944 |
| loopback TCP, 10,000 files | 583 to 825 | 528 to 664 | 1,654 to 1,935 | 1,452 to 1,751 |

That was with one host. The host table and the slots grow with the number of hosts, which was not measured.
