# A short append omitted a part that it had stored

**Who found it.** Independent testing of clients and connectors.

**How it showed.** Beside `poolfs fence`, `File::append()` of 16 MiB returned 15 MiB and stored 16. On a mount, writes that returned 16 MiB in total stored 17.

**Cause.** The error of a later part became a short count unless it was an outage. A fence leaves a commit's outcome unknown too. On a mount, the kernel makes the short count.

**Fix.** The library returns the error for `ErrorKind::kOutcomeUnknown`. A mount fails the descriptor's next `write`, which is the retry, with EIO.
Finding the outcome after the rejoin would be better, but recovery leaves no record of it, and another host may have appended since.
The mount takes a WRITE for a later part if it starts where one of about 1 MiB has ended. So it misses the smaller parts of a `writev` with many buffers.

**Test.** `tests/regressions/core/short_append_omits_stored_part.py`, with and without `--mount`.

**Cost.** One atomic exchange and one store for each WRITE. If a fence interrupts the second of two adjacent writes of 1 MiB, the third fails too.
