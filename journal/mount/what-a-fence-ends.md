# What a fence ends

A fence ends an incarnation, and with it each of its entries in the lock records. The host rejoins, and its programs go on. Independent testing found four wrong results of that, with one missing rule:
**what a host holds at a fence is taken again, or its use fails. Nothing else fails.**

| Held at the fence | Afterwards |
|---|---|
| A file lock | The handle's reads and writes fail, since another host may have had the lock |
| A mapping lock | The pages are written back and dropped, and the next fault takes the lock. The stores are saved if the file is unchanged |
| The mark of a program, a writer or a mount | Is set again, with retries while another host has a conflicting one |

## Which handles hold a lock

The pool cannot answer that, since any host removes the entries of a dead incarnation. The options were compared by reading, not by measurement:

| Option | Result |
|---|---|
| Clear `lock_incarnation` at an unlock | Wrong. It is set before the grant's commit, so a concurrent unlock could clear it for a lock that is then held |
| A flag in the handle, set after the commit | Misses an `fcntl` unlock through another handle of the owner, as at each `close` |
| Track the ranges on the host | Repeats the rules for splitting and converting them |
| **A table of holders for each host, updated from each committed lock set** | Chosen. A counter of grants keeps an older transaction from removing a later holder |

A request that fails makes no holder, since its caller relies on no lock. An unlock that an outage defers leaves its handle in the table until the host's next request for that file, which errs towards EIO.

## When the rest is taken again

A callback at the rejoin would miss an entry whose commit precedes the fence, but whose handle is registered after the callback. So the periodic updates compare each entry's incarnation with the host's, as for mounts.
That leaves 250 ms for a mapping and 500 ms for a mark, or more with thousands of open files. The time before the rejoin is unprotected in any case.

The first fix only took the mapping lock again, and kept the pages. An existing test failed: a store from before the fence stayed unsaved, and later overwrote another host's write. So the host now writes back at once, as in a handover.
That test expected `msync` to fail after a write that follows the rejoin, but by then the store is saved. Its write now precedes the rejoin, and `store_before_fence_overwrites_write_after_rejoin.py` has the other order.

## Corrections

Independent testing of the first version found four gaps:
[an owner's other descriptors](../bugs/second-descriptor-ignores-broken-lock.md), [SIGBUS after the pages were dropped](../bugs/fence-kills-program-with-locked-mapping.md), [the time before the revocation](../bugs/fenced-holder-writes-before-revocation.md), and [the pause of the updates](../bugs/outage-delays-marks-after-rejoin.md).

## A mapping lock that another host has taken

We expected stale pages whenever another host had taken a mapping lock during the pause. With a sparse or a written file, three attempts on the old code showed none, probably because that host's fault reserves blocks, which changes the version.
After `fallocate` they showed, also if the host had only expired. Its incarnation is then the same, so breaking a mapping lock now changes the content version, as a request for it does.
That discards the paused host's unsaved stores, with EIO, even if the other host has only loaded. Loading every mapping's lock at each poll would keep some of them, but takes round trips for each mapped file every 250 ms.
