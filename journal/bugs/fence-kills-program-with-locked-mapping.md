# A fence killed a program that mapped a locked file

**Who found it.** Independent testing of the changes to fences. No release has the bug.

**How it showed.** After a fence, an idle SQLite connection in WAL mode died of SIGBUS at its next query, instead of getting an error.

**Cause.** The rejoined host dropped the pages of each mapping whose mapping lock it had lost. The next fault is a READ through the handle with the broken file lock, which fails.

**Fix.** `abandon_lost_mapping()` keeps the pages while an `O_RDWR` handle of the file has a broken lock, as the previous release did. No store is saved meanwhile.
Serving the fault would also have avoided the signal, but would give a program the next holder's data as if its lock were intact.
A fault still raises SIGBUS if the page is absent for another reason, such as a change of the file, or if the lock's descriptor is `O_RDONLY` and another one is `O_RDWR`.

**Test.** `tests/regressions/mount/fence_kills_sqlite_program_with_sigbus.py`.

**Cost.** A few read transactions every 250 ms for such a file, until the handle is closed. Not measured.
