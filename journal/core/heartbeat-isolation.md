# The heartbeat waits for nothing but member 0

## Problem

A data member was paused beyond the lease while a host wrote to it. That host was healthy and could reach member 0, but it expired, and
another host broke its `flock`. An idle host kept its lock through the same outage.

The write had timed out, so it was *abandoned*. No batch of the process may precede the settling of such a write (R11), and settling
needs the paused member. The heartbeat was such a batch.

A relative had no reproduction. One thread sent the heartbeat and recovered dead hosts, and a recovery waits for every member.

## Options

| Option | Verdict |
|---|---|
| Settle each member separately | Calls could then use member 0 during the outage, but an abandoned batch would have to be ordered against them by its ranges. Not built |
| Let observers ignore the time of an outage | An observer that does not write never notices the outage |
| Exempt the heartbeat, and give it a thread of its own (chosen) | The rule orders an abandoned commit before later *calls*. A heartbeat returns nothing to a caller |

The heartbeat's batch also clears released hazard slots. An abandoned store could set one again, so it clears none while a write is unsettled.

`MemberOutageTest` reads the heartbeat during such an outage.
