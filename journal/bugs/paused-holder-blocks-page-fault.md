# A paused holder of the mapping lock blocks page faults (open)

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it shows.** A fault on another host waits until the holder resumes or its lease ends. If the file shrinks, that wait [spreads](waiting-fault-blocks-open-and-locks.md) to `open` and to lock requests.

**Cause.** The latest content of a mapped page is only in the holder's memory, and only its daemon can save and drop that page.

**Why the wait stays.** Take a counter in a mapping that both hosts increment atomically. A store into a present page sends no request (`fuse_page_mkwrite`), so the pool is the same
whether or not the holder's program has incremented it before the pause. The fault can therefore do one of three things: wait, fail, or return a value that may be outdated.
Nor can the holder's stores be undone afterwards: its programs have acted on them, and go on if only the daemon is stopped.

| Option | Outcome |
|---|---|
| Fail the fault after 2 s | The earlier design. It raised SIGBUS beside hosts that were only slow |
| Take the lock from a holder that has been silent for 2 s | Run, with `--lease 2s`. The fault returned after 1.9 s, both increments returned 0, the counter ended at 1, and the holder's `msync` gave EIO |
| Likewise, and merge the holder's changed bytes when it resumes | Not built. Both hosts change the byte from 0 to 1, so the increment is lost as well, and no error shows it |
| Have the holder drop its pages whenever it is idle | Not built. Its daemon cannot see whether it is, and a pause can follow any store |
| One lock for each page | Not built. It changes the format, and the fault of the same page still waits |

So the mapping lock ends as every file lock does, with the lease. A shorter `--lease` trades the wait for the second row.

**Test.** `mount/paused_holder_blocks_page_fault`, an expected failure.
