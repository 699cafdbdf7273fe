# An arbiter that passed only small packets prevented every failover

**Found by** independent testing of [the fix for a wrong MTU](machine-without-large-packets-keeps-or-wins-roles.md), which had caused it.

**How it showed.** `status` called the member redundant, since the regular polls of an arbiter are small. After the loss of a replica, its partner never won the ticket.

**Cause.** Each claim needed a padded exchange with the arbiter, which proves nothing about the claimant if the arbiter's link drops it.

**Fix.** The padded exchange with the arbiter is required only for 2 s, which is the healthy replica's lead. The first fix omitted it after a host's answer, which [was wrong](server-without-large-packets-to-peers-wins.md).

**Test.** `tests/regressions/record/arbiter_without_large_packets_prevents_failover.py`.
