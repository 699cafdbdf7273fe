# An incomplete copy of a grown member was served

Found by independent testing of the operator's tools.

**How it showed.** A preallocated copy of a cleanly stopped durable replica counted as current, and the replacement of the next disk lost 37 of 300 files. A single server also served a truncated member.

**Cause.** The trailer, which exposes such a copy, precedes the added blocks. A durable start trusts the stored sums of file data, and a single server did not load the size word.

**Fix.** A replica that counts as restored verifies its added blocks before it starts. A single server compares the size word with the size of its file. It has no sums, so only `fsck --data` shows a preallocated copy there.

**Cost.** The first start of a copied replica reads its added blocks, which can be seven eighths of the file.

**Test.** `tests/regressions/disks/incomplete_copy_of_grown_replica_counts_as_current.py`, `tests/regressions/disks/single_server_serves_truncated_grown_member.py`, which fail without the fix.
