# A stale replica outranked an accepted file

Found by independent testing of memory servers and partitions.

## Symptom

After the documented steps to one copy and back, no member had a primary. `promote` advised `--force`, which selected the stale `pool.1` and
overwrote everything that was saved with one copy.

## Cause

`fsck --accept` cleared the replica record, so the accepted file had term 0, and any former partner outranked it.

## Fix

Acceptance keeps the term and both replica IDs. The first mount or single server that uses the file raises the term as a promotion does.

| Accepted file | Partner | Result |
|---|---|---|
| Used | Its former partner, with no later term than at the acceptance | It serves without an operator |
| Used | Later, and without a role | `promote` needs `--force` |
| Used | A running primary | The primary overwrites nothing, and logs the remedy |
| Unused | Intact, and not older | The partner wins, and [adopts the acceptance](power-loss-remedy-does-not-restore-service.md) |
| Unused | Older or damaged | `promote --force` selects the accepted file |

Raising the term at the acceptance was the first idea, and was not built. A torn file would then overwrite an intact, later one, and a file that was accepted
without need would never catch up with a running primary.

The first version of this fix had a loss of its own. A copy of a running replica has the current term. Accepted, inspected through a mount and later restored, it superseded its intact
partner without an operator. A file that is torn at its acceptance now forgets its partner (`TwoFailuresTest.AcceptedLiveCopyDoesNotSupersedeItsPartner`).

Servers that are stopped one by one fail over meanwhile, so the second row is the usual one. `documented_procedures_keep_all_files.py` showed that.

A file that version 1.1 accepted has term 0, like an old copy from before replication, and the two cannot be told apart. `promote` needs `--force` for it, and
the changelog has the upgrade step.

## Cost

The record of an accepted file is no longer zero. No speed is affected.

## Tests

`tests/regressions/servers/readding_second_copy_promotes_stale_files.py`, and `TwoFailuresTest.AcceptedFileCatchesUpUnlessItWasUsed`.
