# One power loss at the end of a move stopped a member until `promote`

**Found by** independent testing of durable pools. The simulator had reached the state, and excused it as two faults.

**How it showed.** The power failed during `machine add`, after the target had caught up. All three files were complete and running, and none became primary, in 5 of 5 runs.

**Cause.** While three replicas have the ticket, one withdrawal proves nothing, so the primary stored a random log ID that matched neither backup.

**Fix.** It stores the XOR of both IDs, since the record has no room for a second one. It resumes once two peers without a role have IDs with that XOR, and joins the one with the higher term, so that the move continues.
A backup that still claims its ticket withdraws when the primary's status says that it awaits both. The released version takes the XOR for a random ID.

**Tests.** `tests/regressions/disks/power_loss_during_move_needs_promote.py`. Each sweep kills all machines at each transition, and the random runs no longer excuse the state. The defect `replication19-move-record-names-no-log` is caught.
