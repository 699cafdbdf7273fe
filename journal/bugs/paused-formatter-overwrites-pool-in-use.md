# A paused first machine formatted a pool that was in use

**Who found it.** Independent testing of changes to a running pool.

**How it showed.** The first machine was paused in its scan of `--base`, and was replaced under a new name. The replacement formatted the pool, and a host wrote 200 files. The first machine resumed, logged `has formatted the pool`, and all files were gone without an error.

**Cause.** The formatter checked the level word once, before its scan. Nothing guarded its writes, and its connections reconnected to each new primary.

**Fix.** A formatter stores a random *claim* in the level word, and all its connections register that claim as their incarnation. A successor revokes the incarnation on every member before it replaces the claim. A formatter never connects to a later epoch. See `src/admin/mkfs/served_pool.h`.

| Option | Why not |
|---|---|
| Check the level word again after the scan | The pause can come after any check |
| A comparison of the level word in each batch | The word is in member 0, and a batch has no order across members |
| A revocation alone | The revoked formatter reconnects. A restarted server has also forgotten the revocation |
| One incarnation for all formatters, which each revokes before it connects. This was the first design | A formatter that pauses between its revocation and its connection gets the successor's epoch, and both write |

Two more mistakes of this kind were in the same code. A first machine took its files for zero-filled although a successor might have written to them meanwhile, which the claim now shows. And the final level was raised after the pool had opened, so a failure in between left it at level 0. One swap now does both.

**Test.** `tests/regressions/machines/paused_formatter_overwrites_pool_in_use.py`. `FormattingTest` pauses a formatter before and after its claim, beside an unfinished successor, and across a restart of the servers.
A script that paused the machine in the copy of the base image passed with version 1.3.0 too, which failed with EPIPE on a stale socket, so I dropped it.

**Cost.** A failover during the formatting starts it again. Two running formatters revoke each other, so the delay after a failure doubles, up to 5 minutes.
