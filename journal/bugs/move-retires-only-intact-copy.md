# A move retired the only intact copy of a page

**Who found it.** Independent testing of the memory servers, which tried to break [the repair of a running primary](damage-of-running-primary-overwrites-intact-copy.md).

**How it showed.** A data bit flipped in a running primary, and its backup was moved to a new machine. The new machine got the damaged page, and `fsck --repair` removed the file.

**Cause.** The primary asked only the catch-up's target for a repair, whose file was empty.

**Fix.** If the target cannot repair a page, a primary that has a backup leaves its role to it. If the backup cannot take over, it ends the catch-up.

**Test.** `tests/regressions/servers/move_retires_only_intact_copy.py`.

**Later.** The [page repair](../servers/page-repair.md) replaced this fix. The primary asks its backup too, and the chunk waits for both answers.
