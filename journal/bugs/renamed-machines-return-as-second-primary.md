# Renamed machines that boot again serve as a second primary

**Status.** Open.

**Found by** independent testing of the servers' changes.

**How it shows.** The files of two machines are copied to new ones, and `promote --force` renames them. The old machines later boot while they reach only each other, and resume their common partition.
They keep serving after they have stored the new table: `status` shows two primaries, with the terms 4099 and 5.
When the new pair restarts, a running mount selects the old primary, and every call gives EIO from then on (7 of 8 runs). No wrong content was returned.

**Cause.** A leaving primary never gives up its role for a listed primary with a later term, and `RingMachine::try_remove_replica` removes only an idle replica.
`ReplicaLocator::select_roles` accepts any term while it has no primary.

**Why it stays.** No option was tried, since each changes a rule of the replication, and needs a case in the simulator first.

| Option | Obstacle |
|---|---|
| A leaving replica becomes unassigned once a listed one serves with a later term | The old pair must also not resume afterwards. And an idle file is removed, although after a forced promotion a lower term does not prove that it has no confirmed change of its own |
| A host refuses a term below the highest that it has seen | A new mount has seen none |

**Workaround.** Once the moved pool is redundant, remove the files of each replaced machine before its server starts again.

**Test.** `tests/regressions/machines/renamed_machines_return_as_second_primary.py`, an expected failure.
