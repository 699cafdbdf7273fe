# `fsck` wrote to a replica's file outside the log

Found by independent testing of the operator's tools. `fsck FILE` or `status FILE` ran on the file of a primary that was paused inside a commit. The pool stayed consistent until
the next failover, and was damaged after it.

Both commands complete the transactions that they find, and neither acquires the dirty flag, which is where a replica's file is refused. The server's own CASes then failed, and
only successful ones are logged.

They now refuse a replica's file while its server runs. Otherwise they use a copy-on-write mapping, so they can still complete a transaction for their own view.
Refusing every replica was not possible, since `fsck --accept` checks the file first.

Cost: a script that ran `status` on a served replica's file must use the URL.

Tests: `TwoFailuresTest.InspectionNeverWritesToTheFileOfAReplica`, and the race `tests/regressions/operations/fsck_on_replica_file_corrupts_backup.py`.
