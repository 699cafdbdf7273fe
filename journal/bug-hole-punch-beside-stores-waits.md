# A hole punch beside stores into its page takes 0.3 s (open)

**Who found it.** Independent testing of mapped stores.

**How it shows.** While another process keeps storing into a page, a punch of that page takes 0.3 to 0.9 s instead of a millisecond. No call fails.

**Cause, not confirmed.** Since [the fix for zeroed data](bug-lookup-beside-first-fault-zeroes-appended-data.md), a fault in a punched range waits up to 200 ms for the inode's lock, whose holder can be waiting for that fault's page.

**Wrong guess.** The sampling of every written page. Without it the delay is the same.

**Test.** `tests/regressions/mount/hole_punch_beside_stores_waits_for_timeouts.py`, an expected failure.
