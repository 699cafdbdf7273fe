# A server's pause gave ENOSPC for a reserved write

**Who found it.** Independent testing of the core.

**How it showed.** Three hosts overwrote a reserved file on a full pool. After the server had paused for 2.5 s, one got ENOSPC.

**Cause.** The 2 s for which a write waits for a borrower included the wait for the server, which had stopped the borrower too.

**Fix.** Each poll counts for at most 64 ms.

**Test.** `tests/regressions/core/server_pause_fails_reserved_write.py`.
