# A tree's size can stay wrong after the counting host unmounts

**Who found it.** Independent testing of backups. Version 1.1 has it too.

**How it shows.** A host runs `cache create` beside writers, and is unmounted when they stop. After 30 s, the count of about 2,950 files is still wrong by 1 to 31.

**Cause.** By reading, `Evictor::report_final_usage()` hands over a pending recount, but no pending [verification](bug-cache-create-beside-writers-leaves-wrong-size.md).

**Open.** No fix was attempted. Repeating `cache create` on the idle tree counts it again.

**Test.** `regressions/operations/tree_size_stays_wrong_after_counting_host_unmounts`, expected to fail.
