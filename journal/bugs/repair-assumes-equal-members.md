# `fsck` assumed that each member has as many copies as member 0

**Who found it.** Independent testing of the operator's tools.

**How it showed.** If only a data member had two copies, `--repair` removed a file that its backup had intact. If only member 0 had two, it waited for 2 minutes and failed on a healthy pool.

**Cause.** It read the replication bit of member 0 alone, and counted a server without a peer as no copy.

**Fix.** It asks the servers of each member, and skips those without a peer.

**Test.** `tests/regressions/servers/repair_ignores_replica_of_data_member.py` and `repair_fails_for_unreplicated_data_member.py`.
