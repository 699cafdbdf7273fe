# A waiting fault stopped the periodic update of all files

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it showed.** A fault waited for a paused holder, and a third host appended to that file. A mapping of another file then stayed stale for over 20 s.

**Cause.** The kernel applies a new size with `truncate_pagecache`, which waits for the locked page of the READ. The only update thread waited in that lookup.

**Fix.** The update of a file with a waiting READ runs on its own thread. Skipping that update was not built: a contended file has a waiting READ most of the time, so its size could stay stale without a bound.

**Test.** `mount/waiting_fault_blocks_other_files`. The original script also read the first file, which [waited too](waiting-fault-blocks-open-and-locks.md).

**Cost.** A thread for each such update. A READ that begins to wait between the check and the lookup of one update still blocks the update thread, for at most the 60 s of a refresh.
