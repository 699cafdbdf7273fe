# A tree's size stayed wrong after the counting host unmounted

**Who found it.** Independent testing of backups. Version 1.1 had it too.

**How it showed.** A host ran `cache create` beside writers, and was unmounted when they stopped. After 30 s, the count of about 2,950 files was still wrong by 1 to 31.

**Cause.** `Evictor::report_final_usage()` handed over a pending recount, but no pending [verification](cache-create-beside-writers-leaves-wrong-size.md).

**Fix.** A host that leaves with one requests a recount.

**Cost.** Another host walks the tree again after such an exit, as after `import` or `fsck --repair`.

**Test.** `regressions/operations/tree_size_stays_wrong_after_counting_host_unmounts`. It needs a race to show the bug.
