# Directories that the kernel caches, and that can still be removed

Name leases were [deleted](#why-they-were-deleted). Commit 72d6f97 is the last release that has them.

## Problem

Even without a round trip, each directory of a path is a request. Only a pin removed it, and a pin was for ever, because no host
can tell another's kernel to forget a name. A cache has 256 or more subdirectories, which tools create and `prune` removes.

## Options

| Option | Verdict |
|---|---|
| Cache for ever, and give ESTALE for a removed directory | A call without a request (`O_PATH`, `realpath`) would find the directory for ever |
| Each host polls a word and invalidates | Before Linux 6.2 an invalidation also detaches mounts and breaks `getcwd` |
| The remover waits for each host's acknowledgement | A paused host blocks it (P3). With a timeout, that is no better than a fixed wait |
| Leases of 1 s; the remover stops new ones and waits 1.5 s (chosen) | Needs no poll and no notification. The wait depends on no other host |

[Leases were rejected before](fuse-interface.md#no-leases), because a pause extends one. The counterexample stands, so the clock only
serves the calls that send no request. Every other call validates the lease's epoch in its own transaction, at the cost of one
comparison. The daemon counts a lease's lifetime in ticks, which stop during a pause.

## Which directories

| Rule | Verdict |
|---|---|
| Every directory of a tree | A tool with a temporary directory for each entry would wait, and suspend the leases of the whole pool |
| Short names | Fits ccache, Bazel and Go, but only by coincidence |
| After 16 lookups and half a second on one mount (chosen) | The flag is in the inode, so one host's use serves all |

The suspension is global and lasts 10 s, so that `rm -rf` of 256 directories waits once and not for six minutes. Pins have the same leases,
which makes `unpin` one transaction: it turns the pin into that flag.

## Late replies

Ticks cover a pause of the whole host, but not of one thread. The kernel starts a lease when the requesting thread processes the reply,
so a reply that was 1.5 s late gave ENOENT for an existing file. Keeping leases in the table for longer would give ESTALE to calls that are
relative to a moved directory. So the ticks now start at the thread's next request, or when `/proc` shows that it has gone on.

The remover's wait also stalled every request of its CPU on a mapped mount. `Caller::prepare_wait` now gets the transport another thread.

## Where a lease does harm

I had assumed that a lease always helps. On 48 machines with small files in 4 directories, a cache tree ran 14,300 operations/s, and a
plain directory 25,200. Without a lease, the directory's own LOOKUP prefetches the last name, before the kernel locks the directory. With
one, that round trip happens under the lock, so a change holds it twice as long, and even a miss takes it for a round trip.

| Rule for withholding a lease | Verdict |
|---|---|
| The round trip is long | Not built. It would also cost a host that only reads |
| Changes have recently held the directory's lock for a tenth of the time (chosen) | 25,100 operations/s in the cache tree (one run each) |

## Why they were deleted

A caller with `SCHED_IDLE` on a busy CPU processed its reply after another host had renamed the directory and created a new one. The kernel
moved its entry back to the old name, with a fresh timeout. The host then read old files, and a successful publish was missing from that path.
The daemon's copy of the kernel's tree had the new name, so the epoch check passed.

I had believed that ticks and epochs made the clock irrelevant. But the daemon cannot observe when a thread applies a reply, and a call that
sends no request cannot be checked at all. The gain did not justify a third repair: none over pins, and none on 48 machines. A removal also held
its parent's kernel lock for the 1.5 s, which stalled every lookup there.

## An exact `unpin`

A pin now has no timeout, so removing one needs proof that no kernel has the name.

| Hazard | Option | Verdict |
|---|---|---|
| Another host's kernel | Keep the directory fixed until every host has mounted again | Allows a rolling change, but needs a generation for each host in the format |
| | No other host record may be live, expired or fenced (chosen) | An expired host may only be paused |
| A host joins after that check | List the host records in the transaction | A mark in a host record counts as damage |
| | A mount restamps the pin word after it has claimed its record (chosen) | One CAS for each mount. `PinRaceTest` joins at every access of an unpin |
| A fenced remote host rejoins with its kernel's cache | The pin word counts unpins, and a host that has missed one stops | The same as for a replaced pool |
| The own kernel | `unpin POOL PATH`, with no mount at all | The least code, but breaks the released command |
| | Invalidate or expire the entry | A late reply restores the timeout |
| | Give the directory a new node | Exact, but ends `getcwd` there for good |
| | Invalidate, and wait for FORGET (chosen) | A lookup is counted before its reply, so FORGET also covers late replies. A directory in use is refused |

A relative of the lease fault needed no lease: a late reply for an old name moves the entry, and a late reply for the new, pinned name then gives it
an unlimited timeout. So a node that has had two names is never cached, and a late lookup never gets a cached node.
