# A restart of the new machine reverted a move

**Who found it.** Independent testing of the memory servers.

**How it showed.** The new machine restarted before the retired one was stopped. The retired one took its roles back, and the new one stayed unassigned.

**Cause.** A retired replica is a spare, and rejoins when its partner is alone. Only an incomplete file displaces a working replica, and the new machine's was complete by then.

**Fix.** A retired replica says so in its status. While it is a partner again, any other unassigned replica replaces it. The status has 8 more bytes.

**Rejected.** Letting any complete file displace a working replica: a machine that was replaced as lost would then take its roles back on its return.

**Failed first.** The surviving replica remembered the move, and forgot it in a rolling restart.

**Failed second.** Only the retired server's memory had the flag, so its restart forgot it. One bit of the replica record's state now stores it, under the check code, until the file is removed or accepted. The price: if the new machine is lost and the retired one takes over, the lost one now takes its roles back on its return (run once).

**Test.** `tests/regressions/servers/restart_of_new_machine_reverts_move.py` and `rolling_restart_reverts_move.py`. `restart_of_retired_machine_reverts_move.py` fails without the bit.
