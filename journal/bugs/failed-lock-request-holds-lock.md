# A failed lock request held its lock

**Who found it.** Independent testing under load and faults.

**How it showed.** `flock` gave ESTALE during a server's pause, and other hosts then found the file locked.

**Cause.** The daemon sets the lock, and then refreshes sizes and pages, which can fail.

**Fix.** After such a failure it unlocks the parts of the range that the owner did not hold before. A failed conversion keeps its new type.

**Rejected.** Unlocking the whole range: a program whose upgrade fails still relies on its shared lock. Reading the owner's locks first: a round trip for each request. The daemon keeps the confirmed ranges in memory instead.

**Test.** `FailedLockTest`.
