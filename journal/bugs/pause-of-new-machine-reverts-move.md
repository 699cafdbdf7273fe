# A pause of the new machine reverted a move

**Who found it.** Independent testing of maintenance procedures.

**How it showed.** The new machine was paused beyond the failover timeout while the retired one still ran. The retired one took its roles back and kept them. The new replicas stayed `candidate` and `suspended`.

**Cause.** [A retired partner yields](restart-of-new-machine-reverts-move.md) only to an unassigned replica. A replica that resumes after a pause has lost its ticket, but keeps its state.

**Fix.** A retired partner yields to every replica that can accept a log, which is the condition under which a sole primary begins a join.

**Cost.** None is known.

**Test.** `tests/regressions/servers/pause_of_new_machine_reverts_move.py`.
