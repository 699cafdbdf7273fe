# HTTP denied what a mode grants others

**Who found it.** Independent testing of permissions and guards.

**How it showed.** A local user got 403 for a file with mode 0604, which the mount let that user read.

**Cause.** A socket shows its user, but no groups. The listener therefore assumed that the client might be in the denied group.

**Fix.** Only when that decides the answer, the listener searches `/proc` for a process of that user which has the socket open and lacks the group. If it finds none, as for a client in another PID namespace, it still refuses.

**Test.** `tests/regressions/access/http_denies_what_mode_grants_others.py`, which also requires 403 for a process in the group.

**Rejected.** Trusting the user database alone would let a service that was put into a denied group read the file. Taking all groups from the process would cost that search for each connection, and break the documented rule that the groups of the user database apply. A process that has dropped such a group therefore still has it over HTTP, as it would after a new login.
