# go-cache crashes with home on pool

**Who found it.** Independent testing of the clients.

**How it showed.** `go-cache` died when several hosts shared its local directory in the pool.

**Cause.** Each process stored into a shared mapping of the usage counter, which gives SIGBUS when hosts conflict.

**Fix.** The counter is read and written once for each command, under `flock`. A command that does not get the lock leaves its directory behind, like a killed one, and the next trim counts the files again.

**Wrong guess.** Concurrent commands on three hosts did not show it in five rounds, nor did an idle command beside them. A paused host does.

**Test.** `tests/regressions/connectors/go_cache_crashes_with_home_on_pool.py`.
