# A move back to a retired machine never starts (open)

**Who found it.** Independent testing of the operator's tools.

**How it shows.** A machine was retired by a move and kept its files. Started as the target of a later move, it stays unassigned, and the working machine keeps its roles. Nothing is lost.

**Cause.** Only an incomplete file displaces a working replica. A complete one is a spare, so that [a restart does not revert a move](bug-restart-of-new-machine-reverts-move.md).

**Not fixed.** That restart and this move have the same files and the same command line, so only a new option could tell them apart. Removing the files says the same.

**Test.** Expected to fail: `tests/regressions/servers/move_back_to_retired_files_never_starts.py`.
