# `fs.protected_regular` applies to a file's other links outside the daemon's PID namespace

**Who found it.** Independent testing of the [fix for the shared thread record](other-pid-namespace-shares-thread-record.md), which caused it.

**How it showed.** Without `--allow-other`, one `stat` of another user's file in a sticky directory made `open(O_WRONLY)` of its link in a plain directory give EACCES.
That stayed after the caller had become the owner and the sticky bit had been removed.

**Cause.** OPEN and READLINK carry no name, and these callers no thread ID, so every recorded name of the inode counts. A record ended only with its name, or with another lookup of that name.

**Fix.** A lookup of an unprotected name evaluates the recorded names again, with the current owners and mode. Doing that in OPEN would let the file's owner evade the check by a rename after the lookup.

**Test.** `tests/regressions/load/other_pid_namespace_keeps_outdated_sticky_protection.py`.

**Cost.** One more read of a recorded name's parent in such a lookup.

**Still open.** While the first name is protected, the other links are refused too: `other_pid_namespace_refuses_link_outside_sticky_directory.py` is an expected failure.
These alternatives were rejected by reasoning, and not built:

| Alternative | Reason |
|---|---|
| The inode's latest lookup decides | A concurrent lookup of the other link would disable the protection |
| ESTALE, and the repetition decides | The record must end first, while another caller's OPEN may still follow the protected name |
| An alias for the protected name | Its readers would have pages and a size of their own |
| A count of the protected name's lookups, which each GETATTR decrements | `fstat` of an `O_PATH` descriptor would decrement it too |
| An alias for the protected name until it is opened | Only `stat` would leave no record. Any read of that name would still make the links give EACCES |
| The record ends after a timeout | The protection would depend on timing: the kernel can wait for a lease between LOOKUP and OPEN |
