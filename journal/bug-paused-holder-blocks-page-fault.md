# A paused holder of the mapping lock blocks page faults

**Who found it.** Independent testing of the [handover of the mapping lock](bug-fault-raises-sigbus-beside-slow-host.md), before its release.

**How it shows.** A fault on another host waits until the holder resumes or its lease ends. If the file's size changes meanwhile, that host's `open` of the file and its lock requests on any file wait too.

**Cause.** Only the holder can save and drop its pages. The waiting READ keeps its page locked, and the kernel needs that page to apply a new size. A lock request first refreshes the size of every open file that may be mapped.

**Open.** Failing the fault after 2 s was the earlier design, and raised SIGBUS beside hosts that were only slow. Taking the lock from a live holder was not built: it would discard that host's stores, or break atomic operations on the mapping.

**Test.** `mount/paused_holder_blocks_page_fault`, an expected failure.
