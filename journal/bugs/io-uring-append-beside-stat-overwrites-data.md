# An io_uring append beside fstat overwrote data

**Who found it.** Independent testing of the mount.

**How it showed.** `RWF_APPEND` replaced another host's record.

**Cause.** A request of an io_uring worker counted as positioned unless its offset was a bound of the possible sizes. With one `fstat` before the append and one beside it, the offset is between them. By reading, the end of an asynchronous write within the file also cleared the superseded sizes, although it holds no lock.

**Fix.** With an append in the process's rings, each possible size is ambiguous, and gives the documented EAGAIN. A write below every possible size changes no bound.

**Test.** `tests/regressions/mount/io_uring_append_beside_stat_overwrites_data.py`.

**Rejected.** Appending whenever the rings show an append. A submission can be an old one, so that would move a positioned write.

**Limit.** If the program has overwritten the submission by then, an offset between the bounds still counts as positioned.
