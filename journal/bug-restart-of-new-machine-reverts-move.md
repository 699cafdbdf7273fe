# A restart of the new machine reverted a move

**Who found it.** Independent testing of the memory servers.

**How it showed.** The new machine restarted before the retired one was stopped. The retired one took its roles back, and the new one stayed unassigned.

**Cause.** A retired replica is a spare, and rejoins when its partner is alone. Only an incomplete file displaces a working replica, and the new machine's was complete by then.

**Fix.** The surviving replica remembers which replica has replaced which. If its partner is the retired one again, it repeats the move when the replacement returns.

**Rejected.** Letting any complete file displace a working replica: a machine that was replaced as lost would then take its roles back on its return.

**What remains.** A restart of the survivor forgets the move. Stopping the old machine while every member is redundant still completes it.

**Test.** `tests/regressions/servers/restart_of_new_machine_reverts_move.py`.
