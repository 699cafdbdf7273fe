# A tree with a budget refused a file's reserved blocks

**Who found it.** Independent testing of the core.

**How it showed.** On a full pool, the first write into a range of `fallocate` gave EFBIG, and the file lost 265 blocks. `msync` gave EFBIG and discarded the stores.

**Cause.** A write on a full pool borrows the file's blocks, which lowers its block count. The write and the return of the rest raised it again, and the tree's limit, which is low on a full pool, refused that as growth.

**Fix.** During a loan, the limit is not checked.

**Test.** `tests/regressions/core/reservation_is_lost_in_tree_with_budget.py`.
