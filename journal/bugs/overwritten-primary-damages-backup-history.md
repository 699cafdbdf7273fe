# An overwritten primary damaged its backup's history

Found by independent testing of memory servers and partitions. When the first page of a primary's file was overwritten during a batch, all mounts failed for good with
"member 1 is an older copy".

The effects for the run's word and for each `kRaise` pointed into the file, and were copied to the log after the batch's data. By then the check of the history had passed, so the
overwritten word reached the backup.

No effect refers to the file any more. The run's word comes from the process's own counters. A raised word is loaded before the history is checked, and gets the operation's
tag and at least its value. A join does read chunks from the file, but each later step checks the dirty flag before the target can get a ticket.

The cost is one copied word for each such effect, and is unmeasured.

Test: `tests/regressions/servers/overwritten_primary_damages_backup_history.py`.
