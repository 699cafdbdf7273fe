# A primary that no host reached won the ticket after a reset of its log

**Found by** independent testing with recorded histories.

**How it showed.** A firewall rejected one machine's packets to its partner and to the hosts. It won the ticket in 7 of 7 runs, and all hosts got EIO beside a complete copy. A silent cut in one direction did the same in 2 of 6.

**Cause.** Only a claim after a *timeout* waited for a host, and any request of a host ended that wait, also one whose reply was lost.

**Fix.** Every claim waits for a second request on a connection that has received the claim's status (rule 4). A candidate that can still win no longer withdraws, which would have bypassed that wait.
[The design](../servers/evidence-for-a-claim.md) has the cost.

**Tests.** `tests/regressions/record/reset_log_lets_unreachable_primary_win.py`, `ReplicaCutTest` with resets, and `CandidateThatAwaitsAHostDoesNotWithdraw`.
