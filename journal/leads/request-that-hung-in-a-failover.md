# A request that had not returned 13 s after a silent failover

**The lead.** [One run on separate machines](../speed/plans-on-separate-machines.md) had such a request, without a stack. It preceded the change that makes a write release its writer while a partition stalls.

**The attempt.** Three machines and two gateways ran in network namespaces, with 12 clients that put and got small objects. One machine at a time lost all packets for 1.5 to 12 s. A watcher was ready to take the gateway's stacks of any request above 3 s.
The machine's load was about 60 on 32 cores.

| Failovers | Requests during the cuts | Failed | Longest during a cut | Longest after its end |
|--:|--:|--:|--:|--:|
| 83 | 152,905 | 0 | 1.05 s | 1.53 s |

**Keepalives** were the planned remedy, and I left them off, since by reading they cannot shorten such a wait. A request's socket has a timeout of 5 s, and the poll that finds the new primary shuts it down earlier.
A keepalive detects only a dead peer of a connection without unacknowledged bytes, which that poll covers too.

The cause stays unknown.
