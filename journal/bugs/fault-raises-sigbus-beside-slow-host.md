# A fault raised SIGBUS after a slow host had unmapped the file

**Who found it.** CI, as an intermittent failure of `SlowNetworkTest.AnotherHostMapsAFileRightAfterItWasUnmapped` on Linux 6.12.

**How it showed.** A process stored into a mapping and exited. A fault on another host then raised SIGBUS.

**Cause.** The fault waited a fixed 2 s for the mapping lock, and could not tell a slow holder from one that still used its pages. It also restamped the inode at each poll, which conflicts with the holder's write-back.

**Fix.** The fault waits in the file's lock queue without a timeout, and marks the holder's entry once. The holder always yields: it delays new READs, has the kernel write back and drop every page, and releases the lock. A fault is never refused, and mappings are coherent across hosts.

| Option | Outcome |
|---|---|
| A longer timeout | Not built. A slower host fails in the same way |
| The holder answers "in use", and the fault raises SIGBUS | Not built. It needs the same wait, and leaves two other bugs |
| One invalidation of the whole file | Not built. It waits for the page of a READ that the handover delays. So only served pages are dropped; a timeout, which doubles, restarts a handover that still meets one |
| `pread` to prove that a page is gone | Not built, for the same reason. `readahead` skips locked pages, and each READ is the proof |
| Every READ waits | Not built. Readaheads would take the 16 background slots, which the WRITEs of this host's own handovers need. A READ of several pages fails, and the kernel repeats it for one page without a slot. A congestion threshold of 12 limits those of one page |

The first version seemed to deadlock with nine processes on three hosts: seven had not finished after 90 s. It was thrashing. The refused READs left empty pages, which the kernel then read one at a time, so no turn was long enough for 4 MiB. With those pages evicted, the slowest round took 7.6 s at a load average of 110.

**Test.** `SlowNetworkTest.FaultWaitsForTheMappingLockOfASlowHost`, and in `MappingLockTest`, `AtomicIncrementsOfTwoHostsAreAllCounted` and `HostsThatWaitForEachOthersFilesDoNotDeadlock`. The tests that expected SIGBUS now expect each host to load the other's store.

**Cost.** A fault waits up to a lease for a [paused holder](paused-holder-blocks-page-fault.md), with its page locked. A handover also drops [pinned pages](../mount/pinned-pages.md), as a local `mmap` does. The kernel skips asynchronous readahead from 12 background requests on, not 16. One more thread.
