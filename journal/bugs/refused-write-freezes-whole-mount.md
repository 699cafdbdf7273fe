# Each refused write stopped the mount for 2 s

**Who found it.** Independent checking of records of calls under faults.

**How it showed.** A second program had called `fallocate` on a written file and closed it. On a full pool, each write of the first program then took 2 s, failed, and held up every other request.

**Cause.** The close had [freed the spare blocks](fallocate-of-written-range-reserves-nothing.md). The write took their absence for another host's loan, and slept on the only thread that reads requests.

**Fix.** The spare blocks stay, so the write succeeds at once.

**Test.** `tests/regressions/load/refused_write_freezes_whole_mount.py`.
