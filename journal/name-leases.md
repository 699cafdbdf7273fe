# Directories that the kernel caches, and that can still be removed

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
