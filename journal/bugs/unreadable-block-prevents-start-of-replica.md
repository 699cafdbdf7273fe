# One unreadable block kept a whole machine out

Found by independent testing of durable pools.

**How it showed.** With an unreadable block in the log, the sums file or the first page of one replica, the process exited or died of SIGBUS at each start, and its intact replicas stayed out too.

**Cause.** The start read through mappings before their SIGBUS guards existed, and any error of one replica ended the process.

**Fix.** Each part has its own answer, since "treat EIO as damage" would let one transient write error truncate a copy of several terabytes.

| What fails | Answer |
|---|---|
| A read of the first page, the trailer, the size word or the level word | They are read with `pread` first. The file is replaced once its partner serves, and is tried again every 10 s until then |
| A read of other metadata | The page has zeros in memory, its sum marks it as damaged, and the catch-up copies its chunk. A file without sums still fails |
| A read of the sums | The block is overwritten with zeros, and the sums are computed again |
| Anything else with EIO, ENOSPC, EDQUOT or EROFS | The server runs without the file, so that its port still answers as an arbiter. It tries again every 10 s, and never replaces that file |

**Cost.** A start reads the sums file once more, which is 0.2% of the image, and twice more after a crash.

**Test.** `tests/regressions/disks/unreadable_block_prevents_start_of_replica.py`, `tests/regressions/disks/unreadable_metadata_prevents_start_of_replica.py`, `tests/regressions/disks/failed_system_call_stops_other_replicas.py`, which fail without the fix.
