# A primary found damage, and still committed the batch

**Who found it.** Independent testing of the memory servers, which tried to break [the repair of a running primary](damage-of-running-primary-overwrites-intact-copy.md).

**How it showed.** One bit of the data bitmap was cleared in a running primary. A new file then took a used block, in both copies, and the old file returned its bytes without an error.

**Cause.** The primary verified the page before the change, but gave up its role only at the next tick. By then it had executed, logged and confirmed the batch.

**Fix.** It gives up its role before it executes the batch, which the host then repeats on the intact backup. If the partner cannot take over at that instant, the damage stays pending and is no longer forgotten.

**What remains.** While the partner has no valid ticket, a batch still runs on the damaged page. Independent testing showed that with a stopped arbiter, and `servers/damaged_bitmap_without_arbiter_overwrites_file` is the expected failure.
Refusing the batch then was not tried. It would stop the member for as long as it has no partner.

**Test.** `tests/regressions/servers/primary_replicates_change_of_damaged_page.py`.

**Later.** The [page repair](../servers/page-repair.md) replaced this fix. The primary refuses the batch and fetches the page, which needs no arbiter, so the expected failure passes. Without a partner, only the calls that need the page fail.
