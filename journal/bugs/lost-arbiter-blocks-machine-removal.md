# The removal of a lost machine never ended if it was the only arbiter of an unfinished move

**Who found it.** An independent test of `machine add` on three machines, which lost the third machine while partition 0 moved.

**How it showed.** `machine remove LOST` printed "66.6 MiB of 66.6 MiB" until it was killed, and named no machine. Four of six partitions kept one copy. No data was lost.

**Cause.** A move has sites on three machines, so with four machines it has one arbiter. Its handover and the end of its join both need that arbiter.
The arbiters change only when the lost machine leaves the table, which takes further moves, and the command began none before the first had ended.
A second obstacle followed. Without a fourth machine, the only listed arbiter was the source, which is no arbiter for a pair that it belongs to. So a primary on the source could never hand over.

| Option | Outcome |
|---|---|
| End a join and hand over without a valid ticket | Not built. It changes rules 17 and 19, and an ordinary move could keep a ticket of its target's machine |
| Revert the move | Not built. The target may have no other replica, and would leave the table. A primary would also need a rule that ends the join of a leaving target |
| Always list the sites' machines as further arbiters | Not built. A primary selects among the list without a preference, so ordinary moves would depend on their source or target |
| Run the other moves first, and list all machines once a move has a site on each | Chosen. No rule changes, since a primary already rejects an arbiter in its own process or its partner's. The partitions with one copy also go first |

The command postpones a move only while all its arbiters are both removed and silent. A wrong guess of silence lets two partitions move at once, and each keeps two copies.
The progress line now names silent arbiters.

**A wrong first version** postponed a move only while another could be planned. During the last move of the removal, it polled the blocked one again, and so never finished the last.

**Test.** `LostArbiterMachineTest` moves the primary's and the backup's replica. Both cases never end without the fix.
