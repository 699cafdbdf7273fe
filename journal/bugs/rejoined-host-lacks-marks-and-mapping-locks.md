# A rejoined host lacked its program marks and mapping locks

**Who found it.** Independent testing of clients, and of recorded histories.

**How it showed.** Long after a fence and the rejoin, another host could overwrite a running program, and start a half-written one.
Two hosts stored into one mapping without seeing each other, and one store was lost with EIO.

**Cause.** These entries end with their incarnation. A mark was set only at an open or a first change. A mapping lock was confirmed only after a change of the content version, which a rejoin does not cause.

**Fix.** The mount's periodic updates compare the incarnation, and set the marks of an earlier one again. A write does so first. The pages of a lost mapping lock are written back and dropped. The same mistake showed after a mere expiry, so breaking a mapping lock changes the content version. See [What a fence ends](../mount/what-a-fence-ends.md).

**Test.** `tests/regressions/mount/rejoined_host_loses_marks_of_programs.py`, `rejoined_host_keeps_mapping_without_lock.py`, and `rejoined_host_keeps_pages_of_taken_mapping_lock.py` with and without `--expiry`.

**Cost.** Each update of an open file, and each write to a program, runs one empty transaction, without a round trip. A file's first mapping lock is confirmed once more.
