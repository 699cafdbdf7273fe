# A hole punch beside stores into its page took 0.3 s

**Who found it.** Independent testing of mapped stores.

**How it showed.** While another process kept storing into a page, each punch of that page took 0.303 s instead of a millisecond. No call failed.

**Cause.** The punch's invalidation writes the page back, which puts data into the hole, and the next store faults.
Since [the fix for zeroed data](resize-beside-fault-zeroes-appended-data.md), a READ of data in a hole waits for the inode's lock. The punch held that lock and waited for the READ's page, until the timer's third interval of 100 ms had ended.

**Fix.**

- `truncate_pagecache_range` zeroes only partial pages, and drops the others. So a READ that is entirely in the hole neither waits nor marks a byte.
- Any other READ stops waiting once the punching thread is blocked in `fallocate` or `ftruncate` of that file. It marks the data, as it did after the timeout.

**Incomplete attempt.** The second measure alone gave 3 ms, but `msync` gave EIO in 1 of 40 runs. Presumably a random store had put a zero into a marked byte.

**Wrong guess.** The sampling of every written page. Without it the delay was the same.

**Test.** `tests/regressions/mount/hole_punch_beside_stores_waits_for_timeouts.py`, with a whole page and half a page.

**Cost.** A READ that waits polls the thread's state in `/proc`. If the daemon may not trace that thread, a punch of a part of a page still takes 0.3 s beside stores into the punched bytes.
