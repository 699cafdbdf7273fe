# One flipped bit of the term stopped a catch-up

Found by independent testing of replicas. With one bit of its term flipped, a stopped server's file never caught up, nothing was logged, and `promote` later selected it
although it was older.

The replica record had no checksum, and a primary silently refused a peer with a higher term.

The word with the state, the term and the log ID now has a check code of 21 bits, and a mismatch makes the file damaged. A primary logs each peer that it refuses.
The replica IDs are not covered: they are in a second word, which a kill can separate from the first. A damaged ID matches nothing, so at worst the member waits for `promote`.

Cost: the code takes three bytes that version 1.1 reads as part of the state. That version therefore regards such a file as damaged. Its own records stay valid.

Tests: `tests/regressions/servers/damaged_term_prevents_catch_up.py`, `CatchUpTest` with `Term`, and `ReplicaFileTest`.
`replica_files_of_version_1_1_open_whole.py` serves the six files of a ring that b65b642 wrote.
