# `machine add` missed a port in use, and an earlier level

**Who found it.** Independent testing of machine changes found the port, and a review the level.

**How it showed.** Another program had the ports of the new machine's replicas. The command recorded a move, and waited. The new server exited at each start.

**Cause.** Nothing checked the ports, and a failed bind ended the server. The command also required only level 1 of a new server, which exits if the pool's active level is higher.

**Fix.** A machine request can name a port, and the server then tries to bind it. The command does that for each planned move, and requires the active level of each remaining server.
A connection from the command would need no new field, but misses a program that listens on another address of the machine. If the port of a moved replica is taken later, the server logs that, retries each second, and serves its other replicas.

**Test.** `tests/regressions/machines/machine_add_misses_port_in_use.py`, `taken_port_of_moved_replica_stops_server.py` beside it, and `MachineTest.WaitingMachineWithoutTheActiveLevelIsRefused`.

**Cost.** One request for each planned move. A server of level 1 is not asked.
