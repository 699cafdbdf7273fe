# A fault in a partly written range of `fallocate` raised SIGBUS

**Who found it.** Independent testing of the core.

**How it showed.** After `fallocate`, the pool filled and every second block was written. A load through a new mapping raised SIGBUS. The recorded histories of a full pool showed it as EFAULT.

**Cause.** The writes had turned spare blocks into extent nodes, as intended. A handle's first fault then required the full number of spare blocks again.

**Fix.** A call that reserves no new block replaces missing spare blocks only if the pool has space. A fault in blocks that a write has borrowed now waits for them, as a write does; that twin comes from reading, and has no test.

**Test.** `tests/regressions/core/fault_in_partly_written_reserved_file_raises_sigbus.py`.
