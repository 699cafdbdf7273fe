# `mount --replace` accepted a copy of the pool

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The mount lost saved files, and diverged from the other hosts.

**Cause.** Only the pool IDs were compared, and a copy has the same.

**Fix.** The new pool must also have a live or expired host with the old daemon's process ID. A copy from before that mount has no such record. A later copy is refused as in use, or its hosts have been declared dead.

**Test.** `tests/regressions/operations/replace_accepts_older_copy_of_pool.py`.

**Cost.** A daemon that is fenced, and has not joined again, must be unmounted instead.
