# A paused host lost a member whose machines were both replaced

[The simulation's design](../testing/replication-simulation.md) admitted this, the ring tests waited to avoid it, and a script confirmed it on version 1.1: the mount gave EIO for good.

Replicas announce only the addresses of their own member. But with `--machines`, each machine has replicas of several members. A replica's status now has its file index, from which a host
derives the machine's position in the list, and the addresses of its other replicas. Deriving them from the port alone was rejected, since a replacement can have another port.

A host still loses a member if it misses the replacement of every machine that shares members with it: all machines of a small ring, all data machines or both metadata machines of a
large one, or both servers with `--peer`. One ring test therefore still waits for the first of its four replacements.

Cost: one spare byte of the status.

Test: `tests/regressions/servers/paused_host_misses_two_replacements.py`.
