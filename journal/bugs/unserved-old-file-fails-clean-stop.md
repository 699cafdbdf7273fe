# Old files that were neither served nor removed failed each clean stop

**Found by** independent testing with random operator procedures.

**How it showed.** A machine of a new durable ring was killed, removed, started, and added again.
Two of its four old files stayed, and SIGTERM exited with 1: "the stop was not clean" (6 of 6 runs). Version 1.3.0 exits with 0.

**Cause.** A server runs an unlisted file only if its superblock has the replication feature, and read that superblock without the log.
A file that `mkfs` formatted gets the feature as a logged change, so until the first checkpoint only the log has it.
Nothing replayed the log of an unserved file, and the stop checks every file.

**Fix.** Once its servers answer, a machine replays the log of each unserved file of its pool, and scans its files again. The old files are then served and removed like the others.

| Other option | Why not |
|---|---|
| Check only the served files at the stop | The old files would keep their space for good |
| Serve each file that needs its log | A file that `fsck --accept` made a pool of its own also needs its log after a kill |
| Replay in the first scan | That precedes the opening of the ports, so `promote` would take the starting server for a stopped one |

**Test.** `tests/regressions/machines/unserved_old_file_fails_clean_stop.py` failed in 2 of 2 runs before the fix, and passed in 3 of 3 after it.

**Cost.** One replay at the start for each such file. It was not measured.
