# `machine remove` dropped current replicas while their servers were down

**Who found it.** Independent testing of machine changes.

**How it showed.** One command replaced all three machines of a durable pool, and the servers lost power meanwhile. After the usual start, 4 or 5 of 6 partitions stayed stopped.
The old machines did not serve their current files, and advised to remove them. `promote --force` then lost 2 to 6 confirmed files.

**Cause.** The command finished a move when its source and the replica that stays had each missed one poll, and went on to the next partition. A server started only the files that the table listed.

**Fix.** Two rules, which [the table hides no file](../servers/table-hides-no-file.md) explains. `decide_move_step()` drops a site only after the other sites have reported a primary with every confirmed change.
A server starts each replica that it has a file of, and only rule 24 removes it. No message advises the removal of a replica any more.

**Test.** `tests/regressions/machines/power_loss_during_removal_drops_current_replicas.py`, and `MachineChangeSimulationTest`.

**Cost.** A start tests 255 file names, and a returning machine reads its outdated files before it removes them.
