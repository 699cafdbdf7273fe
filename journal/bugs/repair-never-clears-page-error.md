# `fsck --repair` kept failing for a free block

**Who found it.** Independent testing of the memory servers, which tried to break [the repair of a running primary](damage-of-running-primary-overwrites-intact-copy.md).

**How it showed.** After a page that neither copy could repair, `fsck --repair` removed the file. Each later run still exited with 1, and started a catch-up.

**Cause.** Both copies had the damaged page, and the primary kept the sum of its undamaged content.

**Fix.** A sole primary that copies such a page takes its content as it is. The block's own checksum still shows the damage.

**Test.** `tests/regressions/servers/repair_never_clears_page_error.py`.

**Later.** With the [page repair](../servers/page-repair.md), a join accepts nothing. `fsck --repair` accepts such a page, and only if hosts have checksums for all of its bytes.
