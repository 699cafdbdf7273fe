# A replaced daemon kept the locks of its last container

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Over 90 of 100 locks stayed held while an HTTP connection was idle.

**Cause.** The last unmount drops the queued RELEASE requests, and the daemon closed its handles only at its exit.

**Fix.** It ends its FUSE session, with all handles, before it waits for the HTTP connections.

**Test.** `tests/regressions/operations/replaced_daemon_keeps_locks_of_exited_container.py`.
