# `stat` returned before the stores were saved

**Who found it.** Independent testing under load and faults.

**How it showed.** With a server's pause of 2.5 s, another host read zeros in over 40 of 48 MiB after the `stat`.

**Cause.** The GETATTR waited 2 s for the write-back, since it may hold a kernel lock that this needs, and ignored the result.

**Fix.** After the timeout it saves the cached pages itself, which needs no such lock, and returns any outage. The timeout no longer decides the answer.

**Test.** `tests/regressions/load/stat_returns_before_mapped_stores_are_saved.py`.
