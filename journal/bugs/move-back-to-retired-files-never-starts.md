# A move back to a retired machine never starts

**Who found it.** Independent testing of the operator's tools.

**How it shows.** A machine was retired by a move and kept its files. Started as the target of a later move, it stays unassigned, and the working machine keeps its roles. Nothing is lost.

**Cause.** Only an incomplete file displaces a working replica. A complete one is a spare, so that [a restart does not revert a move](restart-of-new-machine-reverts-move.md).

**No fix exists.** That restart and this move have the same files and the same command line, so only a new option could tell them apart. Removing the files says the same.

**Instead.** A retired replica that stays a spare logs that, with the remedy.

**Test.** `tests/regressions/servers/move_back_to_retired_files_names_remedy.py` requires the message, and that the remedy completes the move. It replaces a script that required the move itself, and so contradicted `restart_of_retired_machine_reverts_move.py`.
