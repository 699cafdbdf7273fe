# A joining host moved the pool time

**Who found it.** Independent testing of the core and the library.

**How it showed.** One host of three mounted with a clock 12 h ahead while the other two were paused. The pool time followed it.

**Cause.** After 2 s without a tick, a joining host took its peers for dead and used its own wall clock.

**Fix.** With peers that are live and not proved to be gone, it continues the last time in the pool. The usual vote moves the time once they have resumed or expired.

**Cost.** If all hosts on other machines died at once, the first new host's timestamps lag by the downtime until those hosts expire or are outvoted.

**Test.** `tests/regressions/core/joining_host_moves_pool_time.py`.
