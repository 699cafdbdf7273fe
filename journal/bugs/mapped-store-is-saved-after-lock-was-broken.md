# A store was saved after its lock was broken

**Who found it.** Independent testing under load and faults.

**How it showed.** A host held a `flock` and was paused beyond its lease. Another host incremented a counter ten times. The first then stored its old value plus one, and no call failed.

**Cause.** Faults and write-backs use a `File` of the daemon's own, which holds only the mapping lock.

**Fix.** The transaction of a write-back also checks each `O_RDWR` handle of the file that has set a lock, and a fault checks its own handle. The refused pages are dropped.

**Rejected.** Checking the handle that the WRITE names: the kernel picks any handle with a writable mapping, whichever one was stored through.

**Test.** `tests/regressions/load/mapped_store_is_saved_after_lock_was_broken.py`.

**Cost.** While such a handle stays open, the stores of every program of the host into that file fail with EIO.
